package mirror

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

// detourAfter is how long a witness may leave a new watermark unanswered before a relay is asked to pass it on.
const detourAfter = time.Second

// deliver returns once the witness has the report, or else with the error of the direct way. A mirror that is
// cut off from a witness still gets versions through its relays, so the watermarks go back the same way.
func (r *reporter) deliver(ctx context.Context, report wire.Watermark) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	last, patience := r.messenger, detourAfter
	if last != nil {
		patience = 0
	}
	passedOn := make(chan *wire.Client, 1)
	detour := func() {
		messenger := r.detour(ctx, last, report)
		if messenger != nil {
			cancel()
		}
		passedOn <- messenger
	}
	timer := time.AfterFunc(patience, detour)
	err := r.tell(ctx, report)
	r.messenger = nil
	if timer.Stop() && err != nil {
		detour()
	}
	if err == nil {
		return nil
	}
	if r.messenger = <-passedOn; r.messenger != nil {
		return nil
	}
	return err
}

// detour asks the last messenger, the announcer and one relay at random, in turn.
// It returns the one that passed the report on, or nil.
func (r *reporter) detour(ctx context.Context, last *wire.Client, report wire.Watermark) *wire.Client {
	sources := r.sources
	relays := sources.relays()
	if len(relays) == 0 {
		return nil
	}
	sources.mu.Lock()
	announcer := sources.announcer()
	sources.mu.Unlock()
	asked := []string{r.witness.String()}
	for _, relay := range []*wire.Client{last, announcer, relays[rand.N(len(relays))]} {
		if relay == nil || slices.Contains(asked, relay.String()) || sources.isOrigin(relay.String()) {
			continue
		}
		asked = append(asked, relay.String())
		if relay.PassOnWatermark(ctx, r.witness.String(), r.names, report) == nil {
			return relay
		}
	}
	return nil
}

var _ serve.Messenger = node{}

func (n node) Witness(url string) *wire.Client {
	origins := n.sources.origins()
	if i := slices.IndexFunc(origins, named(url)); i >= 0 {
		return origins[i]
	}
	if slices.ContainsFunc(n.otherRelays(), func(relay trust.Mirror) bool { return relay.URL == url }) {
		return wire.NewClient(url, n.sources.relayHTTP)
	}
	return nil
}
