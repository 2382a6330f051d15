package mirror

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// retractFor is how long a mirror tries to reach a witness that it has left. One that stays away so long is gone.
	retractFor     = 30 * 24 * time.Hour
	maxFormerNames = 32
)

// retraction is a watermark that no other replaces, and that vouches for no disk.
var retraction = wire.Watermark{Version: anyVersion, Rising: true}

// A formerName is one under which the mirror no longer reports.
type formerName struct {
	ID string `json:"id"`
	// Untold are the witnesses that have yet to hear so. Any in Peers chose their own URLs.
	Untold []string  `json:"untold"`
	Peers  []string  `json:"peers,omitempty"`
	Since  time.Time `json:"since"`
}

// leave has a name retracted at the witnesses that were told it.
func (s *savedWitnesses) leave(id string, told, peers []string) {
	s.Former = append(slices.Clone(s.Former[max(0, len(s.Former)+1-maxFormerNames):]), formerName{id, told, peers, time.Now()})
}

// keepRetracting tells the witnesses of every former name, until ctx ends.
func (w *witnesses) keepRetracting(ctx context.Context) {
	for retry := (backoff{longest: remindEvery, last: time.Second}); ctx.Err() == nil; retry.pause(ctx) {
		w.retract(ctx)
	}
}

// retract tries once.
func (w *witnesses) retract(ctx context.Context) {
	var carrying sync.WaitGroup
	defer carrying.Wait()
	for _, former := range w.state().Former {
		if w.sources.fixed != nil || len(former.Peers) == 0 { // or the origin's nodes are among the witnesses, then and now
			carrying.Go(func() { w.carry(ctx, []string{former.ID}, retraction) })
		}
		answers := report(ctx, w.sources.clientsOf(former.Untold, former.Peers), []string{former.ID}, retraction)
		untold := slices.DeleteFunc(slices.Clone(former.Untold), func(url string) bool {
			_, told := answers[url]
			return told || time.Since(former.Since) > retractFor
		})
		if len(untold) == len(former.Untold) {
			continue
		}
		_ = w.save(func(saved *savedWitnesses) { // or they are told again
			saved.Former = slices.DeleteFunc(slices.Clone(saved.Former), func(f formerName) bool { return f.ID == former.ID })
			if len(untold) > 0 {
				saved.Former = append(saved.Former, formerName{former.ID, untold, former.Peers, former.Since})
			}
		})
	}
}

// clientsOf returns clients for servers that have been the mirror's witnesses, whether or not they still are.
func (s *sources) clientsOf(urls, peers []string) map[string]*wire.Client {
	clients := map[string]*wire.Client{}
	for _, url := range urls {
		via := s.originHTTP
		if slices.Contains(peers, url) {
			via = s.relayHTTP
		}
		clients[url] = wire.NewClient(url, via)
	}
	return clients
}
