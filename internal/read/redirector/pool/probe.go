package pool

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/read/session/hedge"
)

const (
	// A mirror in use is probed every leastGap, or less often if the whole fleet would take over probesASecond.
	// An answer counts for twice that gap.
	leastGap      = 100 * time.Millisecond
	probesASecond = 2000
	// A reader waits for a probe for four of the mirror's round trips and spareWait, up to longestWait.
	spareWait   = 200 * time.Millisecond
	longestWait = time.Second
	// A probe's failure stands for failureStands, and the word that a version is missing for absenceStands.
	failureStands = 500 * time.Millisecond
	absenceStands = 10 * time.Second
	maxProofs     = 64
)

// A prober finds out whether a mirror gives a version now. Readers share its probes.
type prober struct {
	mirror *Mirror

	mu        sync.Mutex
	proofs    map[uint64]*proof // by version
	roundTrip time.Duration
	failed    time.Time // when a probe last did
}

type proof struct {
	heard        time.Time // when the last good answer came
	refusedUntil time.Time
	// pending is closed when the probe under way ends, and nobody waits for that after due.
	pending chan struct{}
	due     time.Time
}

// reset forgets an earlier run of the mirror, but for the fact that it ended.
func (p *prober) reset(roundTrip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.proofs != nil {
		p.failed = time.Now()
	}
	p.proofs, p.roundTrip = map[uint64]*proof{}, roundTrip
}

// alive reports whether the mirror has just answered for a version. It waits for a probe if it must.
func (p *prober) alive(ctx context.Context, version uint64) bool {
	fresh, pending, due := p.check(version)
	if fresh || pending == nil {
		return fresh
	}
	patience := time.NewTimer(time.Until(due))
	defer patience.Stop()
	select {
	case <-pending:
		fresh, _, _ = p.check(version)
	case <-patience.C:
	case <-ctx.Done():
	}
	return fresh
}

// check begins a probe if one is due. Unless the last answer is fresh, it returns any probe that is worth waiting for.
func (p *prober) check(version uint64) (fresh bool, pending <-chan struct{}, due time.Time) {
	pool := p.mirror.pool
	gap := max(leastGap, time.Duration(len(pool.members.Load().all))*time.Second/probesASecond)
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.proofs[version]
	if known == nil {
		if len(p.proofs) >= maxProofs {
			clear(p.proofs)
		}
		known = &proof{}
		p.proofs[version] = known
	}
	if now.Before(known.refusedUntil) {
		return false, nil, due
	}
	age := now.Sub(known.heard)
	if age > gap && known.pending == nil {
		known.pending, known.due = make(chan struct{}), now.Add(min(4*p.roundTrip+spareWait, longestWait))
		go p.probe(pool.running, version, known)
	}
	if age <= 2*gap {
		return true, nil, due
	}
	if now.After(known.due) {
		p.failed = now
		return false, nil, due
	}
	return false, known.pending, known.due
}

// probe also extends the mirror's hold on the version, as a read would.
func (p *prober) probe(ctx context.Context, version uint64, known *proof) {
	ctx, cancel := context.WithTimeout(ctx, pollFor)
	defer cancel()
	began := time.Now()
	err := p.mirror.remote.Hold(ctx, version)
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case err == nil:
		known.heard = now
		p.roundTrip += (min(now.Sub(began), longestWait) - p.roundTrip) / 4
	case hedge.LacksVersion(err):
		known.refusedUntil = now.Add(absenceStands)
	default:
		known.refusedUntil, p.failed = now.Add(failureStands), now
	}
	close(known.pending)
	known.pending = nil
}

func (p *prober) failedSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.failed.Before(t)
}
