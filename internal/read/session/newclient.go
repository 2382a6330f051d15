package session

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

// originWait is how long a client with no floor waits for the origin's number.
const originWait = time.Second

// askOriginsVersion begins to ask the origin's nodes for their newest version. The function that it returns waits
// for a majority of them, since a few may be cut off, or for [originWait]. It gives 0 if none has answered.
//
// If all of 80,000 clients an hour were new, each node would get 22 of these requests a second, of about 1 kB.
func (r *Reader) askOriginsVersion(ctx context.Context, origins []*wire.Client) func() uint64 {
	var best offer
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(ctx, originWait)
		defer cancel()
		ask := func(ctx context.Context, c *wire.Client) (offer, error) { return r.askHead(ctx, c, false) }
		answers := 0
		majority := func(offer) bool {
			answers++
			return answers > len(origins)/2
		}
		best, _ = r.bestOffer(hedge.Ask(ctx, [][]*wire.Client{origins}, ask, majority, 0))
	}()
	return func() uint64 {
		<-done
		return best.root.Version
	}
}

// shunsOrigin reports whether the client may ask the origin but can name none of its nodes to a stock tool.
// A version that only they have is then of no use to it.
func (r *Reader) shunsOrigin(set serverset.Set) bool {
	return !set.Named() && !slices.ContainsFunc(set.Origins, func(c *wire.Client) bool { return r.chooser.Allows(c.String()) })
}
