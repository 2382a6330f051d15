package wire

import (
	"context"
	"net/url"
	"strconv"

	"github.com/harborline/slipway/internal/base/fail"
)

// HeaderRationed marks the refusal that is [ErrRationed].
const HeaderRationed = "Slipway-Rationed"

// ErrRationed is an origin node's refusal to send a mirror yet another copy of some objects.
// It Is [ErrBusy].
var ErrRationed = fail.As(ErrBusy, "the origin has sent enough copies, and other mirrors will pass them on")

// The values of [QueryRelay]. Release 0.4.0 gives none.
const (
	relayShare   = "share"
	relayStarved = "starved"
	relayLeaf    = "leaf"
	relayUnfed   = "unfed" // a leaf too
	relayAlone   = "alone"
)

// Claim is what a mirror says of its need for some objects. See fleet.Claim.
type Claim struct {
	Mirror                            uint64
	Share, Leaf, Alone, Unfed, Pushed bool
}

type claimKey struct{}

// Refusable returns a context in which a mirror's requests for objects say that it has peers,
// so that the origin may refuse them unless it is Alone. The claim's Mirror isn't 0.
func Refusable(ctx context.Context, claim Claim) context.Context {
	return context.WithValue(ctx, claimKey{}, claim)
}

// claimQuery gives a mirror's claim.
func (c *Client) claimQuery(ctx context.Context) url.Values {
	claim, hasPeers := ctx.Value(claimKey{}).(Claim)
	switch {
	case !c.mirror:
		return url.Values{}
	case !hasPeers:
		return url.Values{QueryRelay: {relayAlone}}
	}
	need := relayStarved
	switch {
	case claim.Alone:
		need = relayAlone
	case claim.Share:
		need = relayShare
	case claim.Leaf && claim.Unfed:
		need = relayUnfed
	case claim.Leaf:
		need = relayLeaf
	}
	query := url.Values{QueryRelay: {need}, "mirror": {strconv.FormatUint(claim.Mirror, 10)}}
	if claim.Pushed {
		query.Set("pushed", "1")
	}
	return query
}

// ParseClaim reads the claim of a mirror's request for objects.
func ParseClaim(q url.Values) Claim {
	mirror, _ := strconv.ParseUint(q.Get("mirror"), 10, 64) // 0 if there is none
	need := q.Get(QueryRelay)
	return Claim{
		Mirror: mirror,
		Share:  need == relayShare,
		Leaf:   need == relayLeaf || need == relayUnfed,
		Alone:  need == relayAlone,
		Unfed:  need == relayUnfed,
		Pushed: q.Has("pushed"),
	}
}
