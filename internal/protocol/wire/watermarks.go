package wire

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
)

// PathWatermark takes a mirror's [Watermark], and gives the highest that the server has heard from it, in JSON.
const PathWatermark = "/watermark"

// A mirror reports under one or two names, which others can't guess.
const (
	maxWatermarkIDs    = 2
	maxWatermarkIDSize = 64
)

// MaxWatermarkHops is how many servers may pass a watermark on towards the origin's nodes.
const MaxWatermarkHops = 4

// A Watermark is the highest version that a mirror has offered, or is about to.
// Other servers remember it, so that the mirror can tell a reboot from a restored disk.
type Watermark struct {
	Version uint64 `json:"version"`
	// Rising says that the mirror may offer later versions before it reports again.
	Rising bool `json:"rising,omitempty"`
}

// Later returns whichever of two reports a mirror sends last. They may arrive in any order.
func (w Watermark) Later(other Watermark) Watermark {
	if other.Version > w.Version || (other.Version == w.Version && !other.Rising) {
		return other
	}
	return w
}

// IsFinal reports whether w says that the mirror has offered nothing higher.
func (w Watermark) IsFinal() bool { return w.Version > 0 && !w.Rising }

// ParseWatermark reads the query of a request for [PathWatermark].
func ParseWatermark(query url.Values) (ids []string, w Watermark, err error) {
	ids = query["id"]
	invalid := func(id string) bool { return id == "" || len(id) > maxWatermarkIDSize }
	if len(ids) == 0 || len(ids) > maxWatermarkIDs || slices.ContainsFunc(ids, invalid) {
		return nil, w, fmt.Errorf("give 1 to %d ids, each of 1 to %d bytes", maxWatermarkIDs, maxWatermarkIDSize)
	}
	if w.Version, err = strconv.ParseUint(query.Get("version"), 10, 64); err != nil {
		return nil, w, fmt.Errorf("version: %w", err)
	}
	w.Rising = query.Has("rising")
	return ids, w, nil
}

// A WatermarkReply has the latest report under any of the names, and the zero Watermark if there has been none.
type WatermarkReply struct {
	Watermark
	// Head is the origin's newest version, if a question was carried that far and a quorum confirmed it. Otherwise it is 0.
	Head uint64 `json:"head,omitempty"`
}

// Merge adds what another server knows.
func (r WatermarkReply) Merge(other WatermarkReply) WatermarkReply {
	return WatermarkReply{r.Later(other.Watermark), max(r.Head, other.Head)}
}

// ReportWatermark tells the server a mirror's watermark, and returns the highest that it has heard under any of those names.
// The zero Watermark only asks, and is the answer of a server that has heard none.
func (c *Client) ReportWatermark(ctx context.Context, ids []string, w Watermark) (highest Watermark, err error) {
	reply, err := c.postWatermark(ctx, url.Values{"id": ids}, w)
	return reply.Watermark, err
}

// PassOnWatermark has a mirror report a watermark to another server, which the caller can't reach.
// It returns once that one has it.
func (c *Client) PassOnWatermark(ctx context.Context, to string, ids []string, w Watermark) error {
	_, err := c.postWatermark(ctx, url.Values{"id": ids, "to": {to}}, w)
	return err
}

// A Trip is one watermark's way towards the origin.
type Trip struct {
	// ID is random. A server that has seen it doesn't pass the watermark on again, since sources may name each other.
	ID uint64
	// Hops is how many more servers may pass it on.
	Hops int
}

// NewTrip returns a Trip that may go as far as any.
func NewTrip() Trip { return Trip{rand.Uint64(), MaxWatermarkHops} }

// ParseTrip reads the query of a request for [PathWatermark]. Most have no hops.
func ParseTrip(query url.Values) Trip {
	id, _ := strconv.ParseUint(query.Get("trip"), 10, 64)
	hops, _ := strconv.Atoi(query.Get("hops"))
	return Trip{id, min(hops, MaxWatermarkHops)}
}

// CarryWatermark reports to some servers at once, each of which passes that on to its own sources.
// It merges the replies that come before ctx ends, or until one has the origin's word, since that node has asked the others.
func CarryWatermark(ctx context.Context, to []*Client, trip Trip, ids []string, w Watermark) (merged WatermarkReply) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	replies := make(chan WatermarkReply, len(to))
	for _, c := range to {
		go func() {
			query := url.Values{"id": ids, "trip": {strconv.FormatUint(trip.ID, 10)}, "hops": {strconv.Itoa(trip.Hops)}}
			reply, _ := c.postWatermark(ctx, query, w) // silence shows nothing
			replies <- reply
		}()
	}
	for range to {
		if merged = merged.Merge(<-replies); merged.Head > 0 {
			break
		}
	}
	return merged
}

func (c *Client) postWatermark(ctx context.Context, query url.Values, w Watermark) (reply WatermarkReply, err error) {
	query.Set("version", strconv.FormatUint(w.Version, 10))
	if w.Rising {
		query.Set("rising", "")
	}
	err = c.do(ctx, request{path: PathWatermark, query: query, body: []byte{}, versioned: true}, decodeJSON(&reply, MaxDocument))
	return reply, err
}
