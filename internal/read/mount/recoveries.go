package mount

import (
	"context"
	"sync"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

// recoveries remembers when each epoch began. The zero value is ready to use.
type recoveries struct {
	asking  sync.Mutex
	byEpoch sync.Map
	// unanswered has the versions for which no server said, since the kernel keeps the times that it was given.
	unanswered sync.Map
}

// before returns the time of the last recovery before a version, or 0. If that can't be learned it
// returns one that is no earlier, so a reader may fetch a file in vain but never keeps a lost one.
func (r *recoveries) before(ctx context.Context, s *session.Session) int64 {
	root := s.Root()
	if stamp, known := r.lookUp(root); known {
		return stamp
	}
	r.asking.Lock()
	defer r.asking.Unlock()
	if stamp, known := r.lookUp(root); known {
		return stamp
	}
	stamp := s.RecoveredAt(ctx)
	if stamp == 0 {
		r.unanswered.Store(root.Version, true)
		return session.RecoveredBy(root)
	}
	r.byEpoch.Store(trust.Epoch(root.Version), stamp)
	return stamp
}

func (r *recoveries) lookUp(root trust.SignedRoot) (stamp int64, known bool) {
	epoch := trust.Epoch(root.Version)
	if epoch == 0 {
		return 0, true
	}
	if _, unanswered := r.unanswered.Load(root.Version); unanswered {
		return session.RecoveredBy(root), true
	}
	value, _ := r.byEpoch.Load(epoch)
	stamp, known = value.(int64)
	return stamp, known
}
