// Package peers lets the redirectors under one name agree on each visit's version, with no leader.
//
// Each visit is a register that a majority holds in memory, and a change to it is one round of Paxos: read it under
// a new ballot, and write it back. Every write also raises the majority's [Floor], and every read returns it.
// A redirector with no peers is its own majority. See journal/redirector-peers.md.
//
// Invariants:
//   - A visit that begins has a version at least as high as any that was given before, by any of them.
//   - A redirector may have lost visits when it starts, and its floor may be old, so it votes only once it has copied the others'.
package peers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/read/redirector/visit"
)

// agreeWithin is how long a change waits for a majority. It is below what any package manager waits.
const agreeWithin = 4 * time.Second

var (
	errNoMajority = errors.New("this redirector is out of touch with most of its peers")
	errStarting   = errors.New("this redirector has yet to hear from its peers")
)

// Config describes a redirector's place in its group.
type Config struct {
	// URLs are the other redirectors. This one's own may be among them.
	URLs []string
	// Repository tells groups apart.
	Repository string
	// Secrets, if there are any, are those of which a peer must know one. Anybody knows an empty one.
	Secrets [][]byte
	Floor   *Floor
	// VisitsFile is where recent visits are kept.
	VisitsFile string
	HTTPClient *http.Client
}

// A Group is one redirector's view of all. Its methods are safe for concurrent use.
type Group struct {
	floor  *Floor
	ledger *ledger
	log    *visitLog
	node   uint64
	links  *links
	// caughtUp is closed once this redirector may vote.
	caughtUp chan struct{}

	mu sync.Mutex
	// waiting has the changes that will make a key's next round. A key is present while it has a round under way.
	waiting map[Key][]*change
}

// A Change returns what a visit becomes, given the newest version on offer. It may be called again, but takes effect once.
type Change func(_ visit.Visit, newest uint64) visit.Visit

type change struct {
	apply Change
	after visit.Visit
	done  chan error
}

// New returns a group. It answers nothing until [Group.Run] has begun.
func New(c Config) *Group {
	g := &Group{
		floor: c.Floor, ledger: newLedger(), log: newVisitLog(c.VisitsFile), node: rand.Uint64(), links: newLinks(c),
		caughtUp: make(chan struct{}), waiting: map[Key][]*change{},
	}
	g.log.replay(g.ledger)
	return g
}

// Peek returns this redirector's copy of a visit, which may be behind.
func (g *Group) Peek(key Key) visit.Glance { return g.ledger.glance(key) }

// Update changes a visit on a majority, and returns it as the change left it. Changes that wait for the same visit share a round.
func (g *Group) Update(ctx context.Context, key Key, apply Change) (visit.Visit, error) {
	c := g.enqueue(key, apply)
	select {
	case err := <-c.done:
		return c.after, err
	case <-ctx.Done():
		return visit.Visit{}, ctx.Err()
	}
}

// Post is Update for a caller that doesn't wait.
func (g *Group) Post(key Key, apply Change) { g.enqueue(key, apply) }

func (g *Group) enqueue(key Key, apply Change) *change {
	c := &change{apply: apply, done: make(chan error, 1)}
	g.mu.Lock()
	defer g.mu.Unlock()
	queue, running := g.waiting[key]
	g.waiting[key] = append(queue, c)
	if !running {
		go g.runRounds(key)
	}
	return c
}

// isChanging reports whether any round is under way.
func (g *Group) isChanging() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.waiting) > 0
}

// Newest returns a version that is no lower than any given before the call, and below which none is given after it.
func (g *Group) Newest(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, agreeWithin)
	defer cancel()
	if err := g.awaitCaughtUp(ctx); err != nil {
		return 0, err
	}
	asked := g.floor.Version()
	found, err := g.poll(ctx, message{Step: stepRaise, Floor: asked})
	if err == nil && found.floor > asked {
		_, err = g.poll(ctx, message{Step: stepRaise, Floor: found.floor})
	}
	return found.floor, err
}

func (g *Group) runRounds(key Key) {
	for {
		g.mu.Lock()
		batch := g.waiting[key]
		if len(batch) == 0 {
			delete(g.waiting, key)
			g.mu.Unlock()
			return
		}
		g.waiting[key] = nil
		g.mu.Unlock()
		err := g.decide(key, batch)
		for _, c := range batch {
			c.done <- err
		}
	}
}

// decide runs rounds until one isn't outvoted.
func (g *Group) decide(key Key, batch []*change) error {
	ctx, cancel := context.WithTimeout(g.links.open, agreeWithin)
	defer cancel()
	if err := g.awaitCaughtUp(ctx); err != nil {
		return err
	}
	var lost outvoted
	tried := map[ballot][]visit.Visit{}
	for {
		began := time.Now()
		err := g.round(ctx, key, ballot{g.ledger.nextCount(lost.by.Count), g.node}, batch, tried)
		if !errors.As(err, &lost) {
			return err
		}
		// The winner needs about twice as long as this took.
		if !delay.For(ctx, rand.N(3*time.Since(began)+2*time.Millisecond)) {
			return err
		}
	}
}

// round reads a visit and writes it back. A round that was outvoted may yet have been built on, so tried has each one's results.
func (g *Group) round(ctx context.Context, key Key, b ballot, batch []*change, tried map[ballot][]visit.Visit) error {
	found, err := g.poll(ctx, message{Step: stepRead, Record: record{Key: key, Promised: b}})
	if err != nil {
		return err
	}
	next, applied := found.latest, b
	if i := slices.IndexFunc(next.writers, func(w ballot) bool { return tried[w] != nil }); i >= 0 {
		applied = next.writers[i]
	} else {
		for _, c := range batch {
			next.visit = c.apply(next.visit, found.floor)
			tried[b] = append(tried[b], next.visit)
		}
		next.writers = next.withWriter(b)
	}
	for i, c := range batch {
		c.after = tried[applied][i]
	}
	next.promised = b
	_, err = g.poll(ctx, message{Step: stepWrite, Floor: next.visit.Version, Record: recordOf(key, next)})
	if len(g.links.others()) == 0 && next.visit.MustOutlast(found.latest.visit) { // so only the disk can give it back after a power cut
		g.log.sync()
	}
	return err
}

func (g *Group) awaitCaughtUp(ctx context.Context) error {
	select {
	case <-g.caughtUp:
		return nil
	case <-ctx.Done():
		return errStarting
	}
}

// outvoted says that another redirector is changing the same visit.
type outvoted struct{ by ballot }

func (outvoted) Error() string { return "the redirectors are contending for this client's visit" }

// A tally is what a majority has said.
type tally struct {
	floor  uint64
	latest slot
}

// poll gives a message to this redirector first, and then to all the others, and returns once a majority has agreed.
func (g *Group) poll(ctx context.Context, m message) (t tally, _ error) {
	count := func(a answer) error {
		if a.Refused {
			return outvoted{a.Record.Promised}
		}
		t.floor = max(t.floor, a.Floor)
		if a.Record.Accepted.after(t.latest.accepted) {
			t.latest = a.Record.slot()
		}
		return nil
	}
	own, err := g.vote(m)
	if err == nil {
		err = count(own)
	}
	others := g.links.others()
	needed := (len(others) + 1) / 2
	if err != nil || needed == 0 {
		return t, err
	}
	replies := g.links.ask(others, m)
	agreed := map[identity]bool{} // two URLs may lead to one redirector
	for range others {
		select {
		case r := <-replies:
			if err = r.err; err != nil {
				continue
			}
			// The rest may be frozen, so a refusal ends the round.
			if err := count(r.answer); err != nil {
				return t, err
			}
			if agreed[r.from] = true; len(agreed) == needed {
				return t, nil
			}
		case <-ctx.Done():
			return t, errNoMajority
		}
	}
	return t, errors.Join(errNoMajority, err)
}

// carryOver logs again the visits that may outlast their last write by more than the log does.
func (g *Group) carryOver() {
	for _, key := range g.ledger.lingering() {
		if s, found := g.ledger.peek(key); found {
			g.log.append(recordOf(key, s))
		}
	}
}

// vote answers a message from any redirector of the group, this one included.
func (g *Group) vote(m message) (answer, error) {
	if m.Step == stepCopy {
		all, more := g.ledger.records(m.After, m.Room)
		return answer{Floor: g.floor.Version(), All: all, More: more}, nil
	}
	select {
	case <-g.caughtUp:
	default:
		return answer{}, errStarting
	}
	if err := g.floor.Raise(m.Floor); err != nil {
		return answer{}, err
	}
	var s slot
	taken := true
	switch m.Step {
	case stepRead:
		s, taken = g.ledger.promise(m.Record.Key, m.Record.Promised)
	case stepWrite:
		if s, taken = g.ledger.accept(m.Record.Key, m.Record.Promised, m.Record.slot()); taken {
			if turned := g.log.append(recordOf(m.Record.Key, s)); turned {
				go g.carryOver()
			}
			s = slot{} // the sender has it
		}
	case stepRaise:
	default:
		return answer{}, fmt.Errorf("no such step as %q", m.Step)
	}
	return answer{Floor: g.floor.Version(), Refused: !taken, Record: recordOf(m.Record.Key, s)}, nil
}
