package wire

import (
	"context"
	"net/url"
	"strconv"
)

// QueryStage marks a request for a stage's objects, which goes behind readers'.
const QueryStage = "stage"

// Spread is what a mirror says when it asks for objects that the server may still be receiving.
type Spread struct {
	// Version, unless 0, is the objects'. A server that has got past it waits for none.
	Version uint64
	// Stage says that they are a stage's.
	Stage bool
	// Place, unless empty, is the mirror's own as a relay. See fleet.Place.
	Place string
}

type spreadKey struct{}

// Spreading returns a context in which requests for objects say so.
func Spreading(ctx context.Context, s Spread) context.Context {
	return context.WithValue(ctx, spreadKey{}, s)
}

// relayQuery begins the query of a request for objects.
func (c *Client) relayQuery(ctx context.Context) url.Values {
	q := c.claimQuery(ctx)
	s, _ := ctx.Value(spreadKey{}).(Spread)
	if s.Version > 0 {
		q.Set("version", strconv.FormatUint(s.Version, 10))
	}
	if s.Stage {
		q.Set(QueryStage, "")
	}
	if s.Place != "" {
		q.Set("place", s.Place)
	}
	return q
}

// ParseSpread reads a Spread from a request's query.
func ParseSpread(q url.Values) (Spread, error) {
	version, err := ParseNumber(q, "version")
	return Spread{Version: version, Stage: q.Has(QueryStage), Place: q.Get("place")}, err
}
