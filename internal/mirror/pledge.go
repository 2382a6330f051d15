package mirror

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// A mirror pledges once it has been behind for pledgeAfter, or expects to be.
	pledgeAfter = 30 * time.Second
	// renewPledgeEvery bounds how long a new leader is without the pledge.
	renewPledgeEvery = time.Minute
	pledgeTick       = 250 * time.Millisecond
)

// A pledge is a mirror's word to the origin that /latest names nothing above a version
// until the origin has ended the pledge. So one that still stands after a reboot
// shows that the disk hasn't gone back, and a slow mirror needn't catch up first. See [floor].
type pledge struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"`
}

// A pledger keeps a pledge while the mirror is far behind.
type pledger struct {
	*Mirror
	asked   chan struct{}       // closed once the origin has been asked about a pledge on the disk, or is late
	calling *semaphore.Weighted // held by whoever may change what follows

	mu   sync.RWMutex
	held pledge
	// unproven says that held is from a disk that may be older than its end.
	unproven bool
}

// openPledger reads the pledge of an earlier run. A mirror that needs none, or couldn't end it, forgets it.
func openPledger(m *Mirror) (*pledger, error) {
	p := &pledger{Mirror: m, asked: make(chan struct{}), calling: semaphore.NewWeighted(1)}
	if !m.pledges() && m.floor.pledged != 0 {
		m.floor.notePledge(0) // or the mark would uphold the pledge of a restored disk
	}
	if err := loadMeta(m.store, pledgeKey, &p.held); err != nil || p.held.ID == "" {
		return p, err
	}
	if !m.pledges() {
		p.held = pledge{}
		return p, m.store.SetMeta(pledgeKey, nil)
	}
	p.unproven = !m.mayOffer(p.held.Version) && m.floor.pledged != p.held.Version
	return p, nil
}

func (m *Mirror) pledges() bool { return m.fleet != nil && !m.config.TrustOwnDisk }

// mayOffer reports whether the mirror is sure that it has offered nothing above that version.
func (m *Mirror) mayOffer(version uint64) bool {
	return m.floor.whyInDoubt(version) == nil && version >= m.floor.version.Load()
}

// latest returns the version that /latest names.
func (p *pledger) latest() (uint64, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	version, err := p.offer()
	switch {
	case err != nil:
		return 0, err
	case p.held.ID == "" || p.held.Version == version:
		return version, p.floor.whyInDoubt(version)
	case p.unproven:
		return 0, fail.As(fail.ErrUnavailable, "this mirror withholds /latest and unpinned URLs until it has told the origin that it has left version %d", p.held.Version)
	}
	return p.held.Version, nil
}

// whyLatestIsNot returns nil if /latest names that version or a later one.
func (p *pledger) whyLatestIsNot(version uint64) error {
	latest, err := p.latest()
	if err == nil && latest < version {
		return fmt.Errorf("/latest stays on version %d until the origin answers", latest)
	}
	return err
}

func (p *pledger) current() pledge {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.held
}

// run makes, renews and ends pledges until ctx ends.
func (p *pledger) run(ctx context.Context) {
	asked := sync.OnceFunc(func() { close(p.asked) })
	defer asked()
	defer time.AfterFunc(firstAdviceWait, asked).Stop()
	if p.current().ID == "" {
		asked()
	}
	behind := func(s *bulletin.State) bool { return s.Whole > 0 && s.Newest.Version > s.Whole }
	var renewed, behindSince time.Time
	var behindOn uint64
	for retry := (backoff{longest: 10 * time.Second}); ctx.Err() == nil; delay.For(ctx, pledgeTick) {
		held := p.current()
		if held.ID == "" {
			state, err := p.board.Wait(ctx, behind)
			if err != nil {
				return
			}
			if state.Whole != behindOn {
				behindOn, behindSince, renewed = state.Whole, time.Now(), time.Time{}
			}
			if time.Since(behindSince)+p.timeToCatchUp() < pledgeAfter || !p.mayOffer(state.Whole) {
				continue
			}
		}
		wanted := held.ID == "" || held.Version == p.version()
		if wanted && time.Since(renewed) < renewPledgeEvery {
			continue
		}
		err := p.update(ctx, wanted)
		asked()
		if err != nil {
			retry.pause(ctx)
			continue
		}
		retry.reset()
		renewed = time.Now()
	}
}

// timeToCatchUp is an estimate, of up to pledgeAfter.
func (p *pledger) timeToCatchUp() time.Duration {
	switch status := p.health.status(); {
	case status.DiskFull:
		return pledgeAfter
	case status.Progress != nil:
		return time.Duration(min(status.Progress.SecondsLeft, pledgeAfter.Seconds())) * time.Second
	}
	return 0
}

// end has the origin end any pledge, before a switch. Failing that, /latest stays behind until run succeeds.
func (p *pledger) end(ctx context.Context) {
	if p.current().ID != "" {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		_ = p.update(ctx, false)
	}
}

// update asks the origin for a pledge or for its end, and takes the one that then stands.
func (p *pledger) update(ctx context.Context, wanted bool) error {
	if err := p.calling.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.calling.Release(1)
	before := p.current()
	reply, err := control.Pledge.Do(ctx, p.fleet.origin, control.PledgeRequest{Held: before.ID, Wanted: wanted})
	if err != nil {
		return err
	}
	if after := p.take(reply.ID); after != before {
		_ = saveMeta(p.store, pledgeKey, after) // the one on the disk has ended, and so proves nothing
	}
	return nil
}

// take makes the pledge that stands the mirror's own, if it can keep it.
func (p *pledger) take(id string) pledge {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unproven = false
	version, err := p.offer()
	switch {
	case id != "" && id == p.held.ID:
		p.floor.trustDisk()
	case id != "" && err == nil && p.mayOffer(version):
		p.held = pledge{id, version}
	default:
		p.held = pledge{}
	}
	p.floor.notePledge(p.held.Version)
	return p.held
}
