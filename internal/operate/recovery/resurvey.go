package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
)

// A node that was given up may be back for a moment while a recovery fetches, and make a
// majority with a survivor. So the servers are asked again just before the key list is signed,
// and the survivors once more when it has stopped them.

// progress is how far the origin is known to have come, in what a recovery keeps.
type progress struct {
	keyList, version, takedowns uint64
	checkpoint                  checkpoint.Position
}

// progress leaves out what the operator has given up, since a thief could add to that for ever.
func (s *survey) progress() progress {
	p := progress{keyList: s.chain.Seq(), version: min(s.newest(), s.Limit())}
	for _, account := range s.accounts {
		if !s.Stolen || !slices.Contains(s.DropOrders, plan.OtherOrders) {
			p.takedowns = max(p.takedowns, account.Takedowns.Serial)
		}
		if !s.Stolen && account.After(p.checkpoint) {
			p.checkpoint = checkpoint.Position{KeySeq: account.KeySeq, Seq: account.Seq}
		}
	}
	return p
}

// refuseIfMoved fails if a server that answered has since got something new. The logs
// come last, since any other server may be slow, and only repeats what they have.
func (s *survey) refuseIfMoved(ctx context.Context) error {
	before := s.progress()
	eachOf(s.all(), func(asked *server) {
		if asked.answered() {
			again := *asked
			_ = s.query(ctx, &again)
		}
	})
	s.findWorking(ctx, s.originNodes())
	if err := s.CheckServers(s.report()); err != nil {
		return err
	}
	moved, unread := s.rereadLogs(ctx)
	if len(moved) > 0 || s.progress() != before {
		return fail.As(fail.ErrUnavailable, "nothing has changed, because the old origin has gone on since its servers were asked: "+
			"keep the nodes that you gave up stopped, and run this again, which keeps what has been fetched")
	}
	return cmp.Or(ctx.Err(), s.CheckServers(unread))
}

// rereadLogs returns the survivors whose logs have changed since they were first read.
// A log may have an acknowledged change before any server announces it.
func (s *survey) rereadLogs(ctx context.Context) (moved []string, unread []plan.Server) {
	var mu sync.Mutex
	eachOf(s.originNodes(), func(node *server) {
		if node.log == nil {
			return
		}
		log, err := s.nodes.copyLog(ctx, node.address)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			unread = append(unread, plan.Server{Name: node.address, Origin: true, Err: fmt.Errorf("it was asked again at the end: %w", err)})
		} else if !log.EndsAs(*node.log) {
			moved = append(moved, node.address)
		}
	})
	return moved, unread
}
