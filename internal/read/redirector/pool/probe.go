package pool

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/read/session/hedge"
)

const (
	// A mirror in use is probed at most every leastGap, or less often if the whole fleet would take over probesASecond.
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

	mu     sync.Mutex
	proofs map[uint64]*proof // by version
	// roundTrip is the recent average, and quickest the least.
	roundTrip, quickest time.Duration
	failed              time.Time // when a probe last did
}

// A proof is what the probes have shown of one version.
type proof struct {
	// asked and heard are when the latest probe to succeed began and ended.
	asked, heard time.Time
	refusedUntil time.Time
	// lacked says that the refusal was for want of the version. earlier is then the one before it that the mirror holds, once that has been asked.
	lacked  bool
	earlier *state
	// pending is the latest probe, until it ends. Nobody waits for it once an earlier one is overdue.
	pending *probe
	overdue time.Time
}

type probe struct {
	began, due time.Time
	ended      chan struct{}
}

// reset forgets an earlier run of the mirror, but for the fact that it ended.
func (p *prober) reset(roundTrip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.proofs != nil {
		p.failed = time.Now()
	}
	p.proofs, p.roundTrip, p.quickest = map[uint64]*proof{}, roundTrip, roundTrip
}

// alive reports whether the mirror has answered for a version lately enough for a request. It waits for a probe if it must.
func (p *prober) alive(ctx context.Context, version uint64, want need) bool {
	proven, pending, overdue := p.check(version, want)
	if proven || pending == nil {
		return proven
	}
	patience := time.NewTimer(time.Until(overdue))
	defer patience.Stop()
	select {
	case <-pending.ended:
	case <-patience.C:
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.proofOf(version)
	return !known.asked.Before(pending.began) && !time.Now().Before(known.refusedUntil)
}

// check begins a probe if one is due. Unless the last answer will do, it returns any probe that is worth waiting for.
func (p *prober) check(version uint64, want need) (proven bool, pending *probe, overdue time.Time) {
	gap := max(leastGap, time.Duration(len(p.mirror.pool.members.Load().all))*time.Second/probesASecond)
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.proofOf(version)
	if now.Before(known.refusedUntil) {
		return false, nil, overdue
	}
	var since time.Time // no probe that began earlier will do
	switch want.Recency {
	case AfterRequest:
		since = want.requested
	case WithinRoundTrip:
		since, gap = want.requested.Add(-2*p.quickest), max(gap, p.quickest)
		if want.after.After(since) {
			since = want.after
		}
	}
	age := now.Sub(known.heard)
	proven = age <= 2*gap && !known.asked.Before(since)
	switch {
	case known.pending == nil:
		// The next answer is asked for in time to come before this one is too old.
		if !proven || age > max(gap, 2*gap-2*p.roundTrip-leastGap) || want.Recency == WithinRoundTrip {
			p.begin(version, known, now)
		}
	case proven:
	case now.After(known.overdue):
		p.failed = now
		return false, nil, overdue
	case known.pending.began.Before(since):
		p.begin(version, known, now)
	}
	return proven, known.pending, known.overdue
}

// proofOf needs the lock.
func (p *prober) proofOf(version uint64) *proof {
	known := p.proofs[version]
	if known == nil {
		if len(p.proofs) >= maxProofs {
			clear(p.proofs)
		}
		known = &proof{}
		p.proofs[version] = known
	}
	return known
}

// begin needs the lock.
func (p *prober) begin(version uint64, known *proof, now time.Time) {
	next := &probe{began: now, due: now.Add(min(4*p.roundTrip+spareWait, longestWait)), ended: make(chan struct{})}
	if known.pending == nil {
		known.overdue = next.due
	}
	known.pending = next
	go p.run(p.mirror.pool.running, version, known, next)
}

// run also extends the mirror's hold on the version, as a read would.
func (p *prober) run(ctx context.Context, version uint64, known *proof, this *probe) {
	ctx, cancel := context.WithTimeout(ctx, pollFor)
	defer cancel()
	err := p.mirror.remote.Hold(ctx, version)
	now := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	switch took := now.Sub(this.began); {
	case this.began.Before(known.asked): // a later one has answered
	case err == nil:
		known.asked, known.heard, known.lacked = this.began, now, false
		p.roundTrip += (min(took, longestWait) - p.roundTrip) / 4
		p.quickest = min(p.quickest, took)
	case hedge.LacksVersion(err):
		known.refusedUntil, known.lacked, known.earlier = now.Add(absenceStands), true, nil
	default:
		known.refusedUntil, known.lacked, p.failed = now.Add(failureStands), false, now
	}
	close(this.ended)
	if known.pending == this {
		known.pending = nil
	} else if known.pending != nil {
		known.overdue = known.pending.due
	}
}

// before returns the version that a mirror holds in place of one that it has said it lacks, or nil.
func (p *prober) before(ctx context.Context, version uint64) *state {
	p.mu.Lock()
	known := p.proofOf(version)
	lacked, earlier := known.lacked, known.earlier
	p.mu.Unlock()
	if !lacked {
		return nil
	}
	if earlier == nil {
		ctx, cancel := context.WithTimeout(ctx, lookupWithin)
		defer cancel()
		root, _ := p.mirror.remote.RootBefore(ctx, version) // a failure stands for as long as the absence does
		earlier = &state{root: root}
		p.mu.Lock()
		known.earlier = earlier
		p.mu.Unlock()
	}
	if earlier.root.Version == 0 {
		return nil
	}
	return earlier
}

func (p *prober) failedSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.failed.Before(t)
}
