package origin

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// checkInCache serves [control.CheckInCache].
func (r *registrar) checkInCache(ctx context.Context, from control.Caller, report fleet.Report) (fleet.Advice, error) {
	leader, grant, err := r.gateway.admit(ctx, from, control.MayCheckIn)
	if err != nil {
		return fleet.Advice{}, err
	}
	if err := r.markKey(leader, from, grant, true); err != nil {
		return fleet.Advice{}, err
	}
	advice, err := leader.register.CheckInCache(grant.Name, report, time.Now())
	advice.Takedowns = r.replica.board.State().Takedowns.Serial
	return advice, err
}

// markKey has the log note that a key has passed from a mirror to a cache, or back.
func (r *registrar) markKey(leader *leaderState, from control.Caller, grant control.Grant, cache bool) error {
	if grant.Cache == cache {
		return nil
	}
	if leader.register.Running(grant.Name, time.Now()) {
		return fail.As(fail.ErrConflict, `a mirror and a cache can't both use the key of %q: stop the other, or run "slipway grant mirror" for a second key`, grant.Name)
	}
	return r.gateway.propose(state.Command{By: from.Identity, MarkCache: &cache}).Err
}

// A cacheLister signs the cache list, each time that the mirror list is. A redirector hears of that from any server,
// and then asks the origin for this. It lasts for one term as leader.
type cacheLister struct {
	replica  *replica
	register *fleet.Register
	// note goes with the last mirror list. It is nil while this leader has yet to hear from the caches.
	note atomic.Pointer[[]byte]

	// These are under the announcer's lock.
	signed   []trust.Cache
	signedAt time.Time
}

// next returns the list as it should be, unless a running cache may have yet to check in.
func (l *cacheLister) next(now time.Time) (list []trust.Cache, known bool) {
	granted := view(l.replica, (*state.State).Caches)
	list = slices.DeleteFunc(l.register.Caches(now), func(c trust.Cache) bool { return !granted[c.Name] })
	return list, len(list) == len(granted) || l.note.Load() != nil || l.register.Settled(now)
}

// due reports whether the list has changed enough to sign both again.
func (l *cacheLister) due(now time.Time) bool {
	list, known := l.next(now)
	sameAddress := func(a, b trust.Cache) bool { return a.Name == b.Name && a.URL == b.URL }
	switch {
	case !known:
		return false
	case !slices.EqualFunc(list, l.signed, sameAddress), l.note.Load() == nil && !l.signedAt.IsZero():
		return true
	}
	return !slices.Equal(list, l.signed) && now.Sub(l.signedAt) > weightsEvery
}

// sign makes the list that goes with a mirror list.
func (l *cacheLister) sign(signer trust.Signer, with trust.MirrorList, now time.Time) error {
	l.signedAt = now
	list, known := l.next(now)
	if !known {
		return nil
	}
	note, err := signer.SignCaches(trust.CacheList{Repository: with.Repository, Time: with.Time, Caches: list})
	if err != nil {
		return err
	}
	l.signed = list
	l.note.Store(&note)
	return nil
}

// current returns the signed list, or nil.
func (l *cacheLister) current() []byte {
	if note := l.note.Load(); note != nil {
		return *note
	}
	return nil
}
