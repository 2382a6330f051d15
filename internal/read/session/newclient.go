package session

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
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

// mirrorsOffer returns the best offer of the listed mirrors, and those that made it, if it may stand in for the newest.
// That is so if only origin nodes hold the newest, and the mirrors' version was superseded within [staleAfter].
func (r *Reader) mirrorsOffer(ctx context.Context, set serverset.Set, replies []hedge.Reply[offer], newest offer, holders []*wire.Client) (offer, []*wire.Client) {
	unlisted := func(reply hedge.Reply[offer]) bool { return !slices.Contains(set.Mirrors, reply.From) }
	best, mirrors := r.bestOffer(slices.DeleteFunc(slices.Clone(replies), unlisted))
	if len(mirrors) == 0 || best.root.Version == newest.root.Version {
		return offer{}, nil
	}
	// A recovery may have given up a version from before it.
	if trust.Epoch(best.root.Version) != trust.Epoch(newest.root.Version) {
		return offer{}, nil
	}
	if best.fresh() {
		return best, mirrors
	}
	// A mirror that knows of a later version has no heartbeat for its own. The next version's stamp tells instead.
	ctx, cancel := context.WithTimeout(ctx, 2*originWait)
	defer cancel()
	next := newest.root
	if next.Version > best.root.Version+1 {
		next, _, _ = hedge.First(ctx, hedge.Waves(holders, 1), r.askRoot(best.root.Version+1)) // the zero root is not fresh
	}
	if !(offer{root: next}).fresh() && !r.isRecentDespiteStamp(ctx, next, holders) {
		return offer{}, nil
	}
	return best, mirrors
}

// isRecentDespiteStamp reports whether a root that a burst has stamped far ahead was published within [staleAfter].
// Only the checkpoint tells, which is large, but less so than the packages that would otherwise come from the origin.
func (r *Reader) isRecentDespiteStamp(ctx context.Context, root trust.SignedRoot, holders []*wire.Client) bool {
	if time.Until(time.Unix(root.Stamp, 0)) < staleAfter {
		return false
	}
	signed, err := r.fetchCheckpoint(ctx, holders[0])
	if err != nil {
		return false
	}
	date, found := signed.Date(root.Version)
	return found && time.Since(time.Unix(date.Unix, 0)).Abs() < staleAfter
}

// shunsOrigin reports whether the client may ask the origin but can name none of its nodes to a stock tool.
// A version that only they have is then of no use to it.
func (r *Reader) shunsOrigin(set serverset.Set) bool {
	return !set.Named() && !slices.ContainsFunc(set.Origins, func(c *wire.Client) bool { return r.chooser.Allows(c.String()) })
}
