package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
)

// A node that was given up may be back for a moment while a recovery fetches, and make a
// majority with a survivor. So the servers are asked again just before the key list is signed.

// progress is how far the origin is known to have come, in what a recovery keeps.
type progress struct{ keyList, version, takedowns uint64 }

// progress leaves out what the operator has given up, since a thief could add to that for ever.
func (s *survey) progress(decisions origin.Decisions) progress {
	p := progress{keyList: s.chain.Seq(), version: min(s.newest(), cmp.Or(decisions.UpTo, s.newest()))}
	if decisions.UpTo == 0 || !slices.Contains(decisions.DropOrders, origin.OtherOrders) {
		for _, orders := range s.orders {
			p.takedowns = max(p.takedowns, orders.Serial)
		}
	}
	return p
}

// refuseIfMoved fails if a server that answered has since got something new. A survivor's
// log may have an acknowledged change before any server announces it, so each must be read.
func (s *survey) refuseIfMoved(ctx context.Context, decisions origin.Decisions) error {
	before := s.progress(decisions)
	var mu sync.Mutex
	var logsMoved bool
	var missing []origin.Missing
	eachOf(s.all(), func(asked *server) {
		if asked.news.KeySeq > 0 {
			again := *asked
			_ = s.query(ctx, &again) // a mirror only repeats what the logs have
		}
		if asked.log == nil || mayBeThiefs(asked, decisions) {
			return
		}
		log, err := s.nodes.copyLog(ctx, asked.address)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			missing = append(missing, origin.Missing{Name: asked.address, Why: fmt.Sprintf("origin node %s may have got later versions since it was first asked: %v", asked.address, err)})
		} else if !log.EndsAs(*asked.log) {
			logsMoved = true
		}
	})
	if logsMoved || s.progress(decisions) != before {
		return fail.As(fail.ErrUnavailable, "nothing has changed, because the old origin has gone on since its servers were asked: "+
			"keep the nodes that you gave up stopped, and run this again, which keeps what has been fetched")
	}
	return cmp.Or(ctx.Err(), decisions.Refuse(missing))
}
