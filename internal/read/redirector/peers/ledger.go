package peers

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
)

// A Key stands for a client. Zero is none.
type Key uint64

// A ballot orders the attempts to change one visit.
type ballot struct {
	Count uint64 `json:"count"`
	Node  uint64 `json:"node"` // random at each start
}

func (b ballot) after(other ballot) bool {
	return cmp.Or(cmp.Compare(b.Count, other.Count), cmp.Compare(b.Node, other.Node)) > 0
}

// A slot is what one redirector has of one visit.
type slot struct {
	// No ballot before promised is taken. accepted is the one that wrote the visit.
	promised, accepted ballot
	visit              visit.Visit
	// writers has, for each of the last few redirectors to change the visit, the ballot of its latest change.
	writers []ballot
}

// withWriter returns the writers after a change under a ballot.
func (s slot) withWriter(b ballot) []ballot {
	const most = 8
	others := slices.DeleteFunc(slices.Clone(s.writers), func(w ballot) bool { return w.Node == b.Node })
	return append(others[max(len(others)-most+1, 0):], b)
}

// A ledger is one redirector's copy of the visits. In Paxos's terms it is an acceptor.
type ledger struct {
	mu    sync.Mutex
	slots *slotTable
	count uint64 // the highest of any ballot seen
}

func newLedger() *ledger { return &ledger{slots: newSlotTable()} }

// nextCount returns a count above all that have been seen. The clock only makes it likelier to be above the unseen ones too.
func (l *ledger) nextCount(above uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count = max(l.count+1, above+1, uint64(max(time.Now().UnixMicro(), 0)))
	return l.count
}

// promise returns a key's slot, and reports whether it will now refuse ballots before b.
func (l *ledger) promise(key Key, b ballot) (slot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count = max(l.count, b.Count)
	s, _ := l.slots.get(key)
	if s.promised.after(b) {
		return s, false
	}
	s.promised = b
	l.slots.promise(key, b)
	return s, true
}

// accept writes a visit, unless a later ballot has been promised.
func (l *ledger) accept(key Key, b ballot, value slot) (slot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count = max(l.count, b.Count)
	if promised := l.slots.promised(key); promised.after(b) {
		return slot{promised: promised}, false
	}
	value.promised, value.accepted = b, b
	l.slots.put(key, value)
	return value, true
}

// merge takes in another redirector's slot.
func (l *ledger) merge(key Key, theirs slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, _ := l.slots.get(key)
	if theirs.accepted.after(s.accepted) {
		s.accepted, s.visit, s.writers = theirs.accepted, theirs.visit, theirs.writers
	}
	if theirs.promised.after(s.promised) {
		s.promised = theirs.promised
	}
	l.count = max(l.count, s.promised.Count)
	l.slots.put(key, s)
}

func (l *ledger) peek(key Key) (slot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots.get(key)
}

func (l *ledger) glance(key Key) visit.Glance {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots.glance(key)
}

func (l *ledger) lingering() []Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots.lingering()
}

// records returns the slots whose keys are above one, in order, until they have taken some room, unless that is 0.
func (l *ledger) records(after Key, room int) (all []record, more bool) {
	l.mu.Lock()
	sizes := l.slots.sizesAfter(after)
	l.mu.Unlock()
	slices.SortFunc(sizes, func(a, b keySize) int { return cmp.Compare(a.key, b.key) })
	taken := 0
	for _, next := range sizes {
		if room > 0 && taken >= room {
			return all, true
		}
		if s, found := l.peek(next.key); found {
			all, taken = append(all, recordOf(next.key, s)), taken+next.bytes
		}
	}
	return all, false
}

// A record is a slot as it travels. It has ages in place of times, so the redirectors' clocks needn't agree.
type record struct {
	Key      Key           `json:"key"`
	Promised ballot        `json:"promised,omitzero"`
	Accepted ballot        `json:"accepted,omitzero"`
	Writers  []ballot      `json:"writers,omitempty"`
	Version  uint64        `json:"version,omitempty"`
	Quiet    time.Duration `json:"quiet,omitempty"`
	// Stale repeats the trail's, since it is the one part that 0.8.0 keeps. Redirectors of both releases then agree on [visit.MaxStale].
	Stale time.Duration `json:"stale,omitempty"`
	// Trail is missing from a visit that 0.8.0 wrote.
	Trail *visit.Trail `json:"trail,omitempty"`
}

func recordOf(key Key, s slot) record {
	r := record{Key: key, Promised: s.promised, Accepted: s.accepted, Writers: s.writers, Version: s.visit.Version}
	if r.Version != 0 {
		r.Quiet, r.Trail = time.Since(s.visit.Last), &s.visit.Trail
		if s.visit.Stale > 0 {
			r.Stale = s.visit.Stale + r.Quiet
		}
	}
	return r
}

func (r record) slot() slot {
	s := slot{promised: r.Promised, accepted: r.Accepted, writers: r.Writers}
	if r.Version != 0 {
		s.visit = visit.Visit{Version: r.Version, Last: time.Now().Add(-r.Quiet), Trail: *cmp.Or(r.Trail, new(visit.Unknown()))}
		if r.Trail == nil {
			s.visit.Stale = max(r.Stale-r.Quiet, 0)
		}
	}
	return s
}
