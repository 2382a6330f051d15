package replica

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const tick = 100 * time.Millisecond

// A world is a simulated cluster: real replicas on real raft, with the network,
// the disks, the state machines and time made up. A seed decides everything.
type world struct {
	random *rand.Rand
	now    time.Duration
	events events
	serial uint64
	trace  func(format string, args ...any) // may be nil

	nodes  []*node  // by ID, from 1
	listed []Member // the operator's list
	// stock takes every disk to be current, as Raft without the rule does.
	stock    bool
	retained int // how many entries' objects the state machine retains
	padding  int // of each snapshot

	loss, repeats float64
	delay         time.Duration                    // the most that an ordinary envelope takes
	cut           map[[2]uint64]bool               // from, to
	intercept     func(to uint64, e Envelope) bool // true takes the envelope off the wire

	history
}

// A violation is a broken promise. The checks panic with one, as raft does.
type violation string

func violated(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// play runs a script, and returns what went wrong if anything did.
func (w *world) play(script func(*world)) (problem string) {
	defer func() {
		if p := recover(); p != nil {
			problem = fmt.Sprintf("at %v: %v", w.now, p)
			if _, ours := p.(violation); !ours {
				problem = "panic " + problem
			}
		}
	}()
	script(w)
	return ""
}

func newWorld(seed uint64, size int) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, uint64(size))), delay: 2 * time.Millisecond, retained: 1000,
		cut: map[[2]uint64]bool{}, history: newHistory(),
	}
	for range size {
		w.addNode()
	}
	return w
}

func (w *world) addNode() *node {
	id := uint64(len(w.nodes) + 1)
	n := &node{world: w, Member: Member{ID: id, Addr: fmt.Sprint("node", id)}, objects: map[uint64]bool{}}
	w.nodes, w.listed = append(w.nodes, n), append(slices.Clip(w.listed), n.Member)
	return n
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		w.trace("%9v "+format, append([]any{w.now.Round(time.Millisecond)}, args...)...)
	}
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d) + 1))
}

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, run func()) {
	w.serial++
	heap.Push(&w.events, &event{w.now + d, w.serial, run})
}

// until runs the world until done, or for limit, and reports which.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		next := heap.Pop(&w.events).(*event)
		w.now = next.at
		next.run()
	}
	return true
}

func (w *world) wait(d time.Duration) { w.until(d, func() bool { return false }) }

// await is until for what must happen.
func (w *world) await(limit time.Duration, what string, done func() bool) {
	if !w.until(limit, done) {
		var states string
		for _, n := range w.nodes {
			if r := n.replica; r != nil {
				states += fmt.Sprintf("\n  %d: %v of %d, %+v, last %d, applied %d, proven %t, voters %v: %s",
					n.ID, r.role, r.leader, r.hard, r.lastIndex(), r.machine.applied, r.proven(), r.membership.confState().Voters, r.Status().Waiting)
			}
		}
		violated("stall: waited %v for %s%s", limit, what, states)
	}
}

// carry takes an envelope across the network, which treats it as it likes.
func (w *world) carry(to uint64, e Envelope) {
	if w.cut[[2]uint64{e.From, to}] || w.intercept != nil && w.intercept(to, e) || w.chance(w.loss) {
		return
	}
	w.after(w.upTo(w.delay), func() { w.deliver(to, e) })
	if w.chance(w.repeats) {
		w.after(w.upTo(pick(w, w.delay, 10*time.Second)), func() { w.deliver(to, e) })
	}
}

func (w *world) deliver(to uint64, e Envelope) {
	n := w.nodes[to-1]
	if w.trace != nil && e.Message != nil {
		m := e.Message
		w.logf("%d>%d %v term %d index %d+%d commit %d reject %t proven %t",
			e.From, to, m.GetType(), m.GetTerm(), m.GetIndex(), len(m.Entries), m.GetCommit(), m.GetReject(), e.Proven)
	}
	n.call(n.replica, func() { n.replica.Receive(e) })
}

// isolate cuts nodes off from all the others, both ways.
func (w *world) isolate(side ...*node) {
	for _, a := range side {
		for _, b := range w.nodes {
			if !slices.Contains(side, b) {
				w.cut[[2]uint64{a.ID, b.ID}], w.cut[[2]uint64{b.ID, a.ID}] = true, true
			}
		}
	}
}

// calm ends every fault but a node's being down.
func (w *world) calm() {
	w.logf("calm")
	clear(w.cut)
	w.loss, w.repeats, w.delay, w.intercept = 0, 0, 2*time.Millisecond, nil
	for _, n := range w.nodes {
		n.troubles = troubles{}
		n.resume()
	}
}

// members returns the nodes on the operator's list.
func (w *world) members() (nodes []*node) {
	for _, m := range w.listed {
		nodes = append(nodes, w.nodes[m.ID-1])
	}
	return nodes
}

// leader returns the running node that takes proposals in the highest term.
func (w *world) leader() (best *node) {
	for _, n := range w.nodes {
		if r := n.replica; r != nil && !n.paused && r.leading() && (best == nil || r.hard.Term > best.replica.hard.Term) {
			best = n
		}
	}
	return best
}

// commit proposes, again and again, until a new entry is acknowledged.
func (w *world) commit(limit time.Duration) {
	first, next := w.proposed+1, w.now
	w.await(limit, "a commit", func() bool {
		if n := w.leader(); n != nil && w.now >= next {
			next = w.now + tick
			n.propose()
		}
		return w.newestAcknowledged >= first
	})
}

// heal ends every fault and sees that the cluster comes whole, with nothing lost.
func (w *world) heal(limit time.Duration) {
	w.calm()
	for _, n := range w.members() {
		n.start()
	}
	w.commit(limit)
	for _, n := range w.members() {
		passed := n.read()
		w.await(limit, "a read on "+n.Addr, func() bool { return *passed })
	}
}
