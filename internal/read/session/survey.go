package session

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
)

// surveyPatience is how long the servers have to answer a survey.
const surveyPatience = 2 * time.Second

// A Survey says where a stock tool can read a version now.
type Survey struct {
	// Mirrors are those of the signed list that hold the version, and have all of Takedowns.
	Mirrors []trust.Mirror
	// Origins are the origin nodes of which the same is true.
	Origins []trust.Mirror
	// Behind are the listed mirrors that answered, but lack the version or an order.
	Behind    []trust.Mirror
	Takedowns trust.Takedowns
	// Newest is the highest version that any server proved.
	Newest uint64
}

// Survey asks every listed mirror and origin node whether it holds a version, which keeps that held.
func (r *Reader) Survey(ctx context.Context, root trust.SignedRoot) (found Survey) {
	set := r.known()
	var urls []string
	for _, m := range set.Listed {
		urls = append(urls, m.URL)
	}
	var newest atomic.Uint64
	ask := func(ctx context.Context, c *wire.Client) (offer, error) {
		o, err := r.askHead(ctx, c, false)
		if err != nil {
			return o, err
		}
		for seen := newest.Load(); seen < o.root.Version; seen = newest.Load() {
			newest.CompareAndSwap(seen, o.root.Version)
		}
		if o.root.Version > root.Version {
			if o.root, err = r.askRoot(root.Version)(ctx, c); err != nil {
				return o, err
			}
		}
		if o.root.Root != root.Root {
			return o, wire.ErrNotHeld
		}
		return o, nil
	}
	asking, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	replies := hedge.Ask(asking, [][]*wire.Client{append(r.servers(urls), set.Origins...)}, ask, func(offer) bool { return false }, 0)

	// A stock tool checks nothing, so a mirror must drop out as soon as it has left the list.
	if sources := r.listSources(listOffers(replies), set); sources != nil {
		refreshing, cancel := context.WithTimeout(ctx, surveyPatience)
		defer cancel()
		_ = r.refreshList(refreshing, sources, listOffers(replies)...) // the next survey tries again
	}
	found.Newest = newest.Load()
	listed := r.known().Listed
	found.Takedowns = r.Takedowns(ctx)
	for _, reply := range replies {
		url := reply.From.String()
		current := reply.Err == nil && reply.Value.takedowns >= found.Takedowns.Serial
		i := slices.IndexFunc(listed, func(m trust.Mirror) bool { return strings.TrimRight(m.URL, "/") == url })
		switch {
		case i >= 0 && current:
			found.Mirrors = append(found.Mirrors, listed[i])
		case i >= 0 && (reply.Err == nil || hedge.LacksVersion(reply.Err)):
			found.Behind = append(found.Behind, listed[i])
		case current && set.IsOrigin(reply.From) && r.chooser.Allows(url):
			found.Origins = append(found.Origins, trust.Mirror{URL: url})
		}
	}
	return found
}
