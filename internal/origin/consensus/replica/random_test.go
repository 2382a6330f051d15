package replica

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many random histories to run for each size of cluster")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	traced    = flag.Bool("events", false, "print every message and fault")
)

// forSeeds plays a script in many worlds, and returns the problems by seed and
// the sum of what happened.
func forSeeds(count uint64, size int, script func(*world)) (problems []string, total history) {
	var mu sync.Mutex
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= count; i = next.Add(1) {
				seed := *firstSeed + i - 1
				w := newWorld(seed, size)
				if *traced {
					w.trace = func(format string, args ...any) { fmt.Printf(format+"\n", args...) }
				}
				problem := w.play(script)
				mu.Lock()
				if problem != "" {
					problems = append(problems, fmt.Sprintf("seed %d %s", seed, problem))
				}
				total.acknowledged += w.acknowledged
				total.reads += w.reads
				total.snapshots += w.snapshots
				total.faults += w.faults
				total.replacements += w.replacements
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return problems, total
}

func report(t *testing.T, problems []string) {
	t.Helper()
	if len(problems) > 0 {
		t.Errorf("%d seeds failed:\n%s", len(problems), strings.Join(problems[:min(len(problems), 6)], "\n"))
	}
}

func TestRandomHistories(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			problems, total := forSeeds(*seeds, size, chaos)
			report(t, problems)
			t.Logf("%d seeds: %d faults, %d acknowledged entries, %d reads, %d snapshots sent, %d members replaced",
				*seeds, total.faults, total.acknowledged, total.reads, total.snapshots, total.replacements)
		})
	}
}

// A false proof does harm only while the cluster has a bare majority, and the
// general histories seldom stay there long enough.
func TestRandomHistoriesAtABareMajority(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			problems, total := forSeeds(*seeds, size, plannedStops)
			report(t, problems)
			t.Logf("%d seeds: %d faults, %d acknowledged entries", *seeds, total.faults, total.acknowledged)
		})
	}
}

// plannedStops keeps changing which bare majority is in touch. In each it stops
// one node on purpose, or puts back the disk with which a node last stopped.
func plannedStops(w *world) {
	nodes := w.found()
	minority := (len(nodes) - 1) / 2
	busy := true
	w.load(time.Second, &busy)
	lastStop := map[*node]backup{}
	n := pick(w, nodes...)
	for range 12 {
		w.faults++
		if w.chance(0.2) {
			n = pick(w, nodes...)
		}
		others := slices.DeleteFunc(slices.Clone(nodes), func(o *node) bool { return o == n })
		w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		rolledBack := slices.DeleteFunc(slices.Clone(others), func(o *node) bool { return !o.rolledBack })
		if saved, ok := lastStop[n]; ok && len(rolledBack) < minority && w.chance(0.4) {
			n.reboot()
			n.rollBack(saved)
		} else if w.chance(0.3) {
			n.reboot()
		}
		clear(w.cut)
		if w.chance(0.8) {
			w.isolate(others[:minority]...)
		}
		n.start()
		w.wait(w.upTo(6 * time.Second))
		if w.chance(0.5) {
			n.stop()
			lastStop[n] = n.backups[len(n.backups)-1]
		}
	}
	busy = false
	w.heal(20 * time.Second)
}

// The simulator is worth little unless it catches Raft without the rule.
func TestRandomHistoriesBreakStockRaft(t *testing.T) {
	problems, _ := forSeeds(max(*seeds, 100), 3, func(w *world) {
		w.stock = true
		chaos(w)
	})
	lost := slices.DeleteFunc(slices.Clone(problems), func(p string) bool { return !strings.Contains(p, "lost:") })
	t.Logf("%d seeds failed, %d of them by losing a committed entry", len(problems), len(lost))
	if len(lost) == 0 {
		t.Error("no committed entry was lost")
	}
}

func TestSeedDecidesEverything(t *testing.T) {
	var traces [2]strings.Builder
	for i := range traces {
		w := newWorld(*firstSeed, 5)
		w.trace = func(format string, args ...any) { fmt.Fprintf(&traces[i], format, args...) }
		w.play(chaos)
	}
	if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
		t.Error("two runs of one seed differ")
	}
}

const chaosFaults = 25

// chaos runs faults under load, and then sees that no stall outlives them.
func chaos(w *world) {
	minority := (len(w.nodes) - 1) / 2
	w.retained = pick(w, 3, 20, 1000)
	for _, n := range w.nodes {
		n.start()
	}
	if w.chance(0.9) { // otherwise the faults hit the founding too
		w.commit(10 * time.Second)
	}
	busy := true
	w.load(pick(w, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second), &busy)
	replaced := func() bool { return true }
	if w.chance(0.4) {
		replaced = w.replaceMembers(&busy)
	}
	gap := pick(w, 100*time.Millisecond, 500*time.Millisecond, 2*time.Second)
	for range chaosFaults {
		w.fault(minority)
		w.wait(w.upTo(pick(w, gap, gap, gap, 10*time.Millisecond)))
	}
	busy = false

	// Work that began under a fault may be slow for a few seconds more.
	const limit = 20 * time.Second
	w.calm()
	if w.provenMajorityIsUp() {
		w.commit(limit)
	}
	for _, n := range w.members() {
		n.start()
	}
	w.commit(limit)
	w.await(2*limit, "the operator to finish", replaced)
	w.heal(limit)
}

// provenMajorityIsUp judges by the newest membership.
func (w *world) provenMajorityIsUp() bool {
	var up int
	for _, s := range w.newestMembers {
		if r := w.nodes[s.ID-1].replica; s.Voter && r != nil && r.proven() {
			up++
		}
	}
	return up > len(w.newestMembers)/2
}

// load proposes on whoever thinks that it leads, reads anywhere, and takes backups.
func (w *world) load(gap time.Duration, busy *bool) {
	if !*busy {
		return
	}
	for _, n := range w.nodes {
		if n.replica != nil && n.replica.leaderState != nil {
			n.propose()
		}
	}
	pick(w, w.nodes...).read()
	if w.chance(0.1) {
		pick(w, w.nodes...).backUp()
	}
	w.after(w.upTo(2*gap), func() { w.load(gap, busy) })
}

// replaceMembers is an operator who adds a node, waits for its vote, removes
// another, and perhaps switches that off as soon as told that it is out.
func (w *world) replaceMembers(busy *bool) (finished func() bool) {
	var joiner, leaver *node
	var act func()
	act = func() {
		if !*busy && joiner == nil {
			return
		}
		w.after(w.upTo(3*tick), act)
		n := w.leader()
		if n == nil {
			return
		}
		if joiner == nil {
			joiner, leaver = w.addNode(), nil
		}
		n.call(n.replica, func() {
			if !n.replica.isVoter(joiner.ID) || n.replica.machine.applied < w.newestCommit {
				if _, isMember := n.replica.member(joiner.ID); !isMember {
					_ = n.replica.AddMember(joiner.Member, nil)
				}
				joiner.start()
				return
			}
			if leaver == nil {
				leaver = pick(w, w.members()[:len(w.listed)-1]...)
			}
			gone := leaver
			_ = n.replica.RemoveMember(gone.ID, func(_ any, err error) {
				if err != nil || gone != leaver {
					return
				}
				w.logf("removed %d", gone.ID)
				w.listed = slices.DeleteFunc(slices.Clone(w.listed), func(m Member) bool { return m == gone.Member })
				joiner, leaver = nil, nil
				w.replacements++
				if w.chance(0.5) {
					w.after(0, gone.crash)
				}
			})
		})
	}
	act()
	return func() bool { return joiner == nil }
}

// fault does one random thing. It never has more than a minority rolled back.
func (w *world) fault(minority int) {
	w.faults++
	n := pick(w, w.members()...)
	if leader := w.leader(); leader != nil && w.chance(0.3) {
		n = leader
	}
	others := slices.DeleteFunc(w.members(), func(o *node) bool { return o == n || !o.rolledBack })
	restart := func(n *node) {
		if w.chance(0.8) {
			w.after(w.upTo(pick(w, tick, time.Second)), n.start)
		}
		for _, o := range w.nodes {
			if w.chance(0.3) {
				o.soon(w.delay, func() { o.replica.Disconnected(n.ID) })
			}
		}
	}
	switch roll := w.random.IntN(116); {
	case roll >= 112:
		n.vouch()
	case roll >= 100:
		n.stop()
		if w.chance(0.6) {
			n.reboot()
		}
		restart(n)
	case roll < 8:
		n.crash()
		restart(n)
	case roll < 14:
		n.reboot()
		restart(n)
	case roll < 16:
		for _, n := range w.members() {
			pick(w, n.crash, n.reboot, n.reboot)()
			restart(n)
		}
	case roll < 38 && len(others) < minority:
		switch {
		case w.chance(0.1): // only the objects
			pick(w, n.crash, n.reboot)()
			n.rollBack(backup{disk: n.disk})
		case len(n.backups) > 0 && w.chance(0.6):
			n.rollBack(pick(w, pick(w, n.backups...), n.backups[len(n.backups)-1]))
		default:
			n.wipe()
		}
		if w.chance(0.3) {
			n.mark = nil
		}
		restart(n)
	case roll < 46:
		w.logf("isolate %d and perhaps another", n.ID)
		w.isolate(n, pick(w, n, pick(w, w.nodes...)))
	case roll < 54:
		for _, o := range w.nodes {
			if link := pick(w, [2]uint64{n.ID, o.ID}, [2]uint64{o.ID, n.ID}); w.chance(0.7) {
				w.logf("cut %d>%d", link[0], link[1])
				w.cut[link] = true
			}
		}
	case roll < 60:
		w.loss, w.repeats = pick(w, 0, 0.05, 0.3), pick(w, 0, 0.05, 0.3)
		w.delay = pick(w, 2*time.Millisecond, 50*time.Millisecond, 500*time.Millisecond)
	case roll < 64:
		w.logf("pause %d", n.ID)
		n.paused = n.replica != nil
		w.after(w.upTo(5*time.Second), n.resume)
	case roll < 70:
		n.slowDisk, n.slowFetch = pick(w, 0, tick, time.Second), pick(w, 0, tick, 5*time.Second)
	case roll < 74:
		w.logf("break %d's disk", n.ID)
		*pick(w, &n.diskFails, &n.diskFails, &n.applyFails) = true
	case roll < 82:
		w.logf("mend the network")
		clear(w.cut)
	case roll < 90:
		w.calm()
	default:
		for _, n := range w.members() {
			n.start()
		}
	}
}
