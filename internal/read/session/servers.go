package session

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

// chooseServers is known, after fetching the mirror list if the client has none.
func (r *Reader) chooseServers(ctx context.Context) serverset.Set {
	set := r.known()
	if _, have := r.mirrorList(); have || set.Named() {
		return set
	}
	ctx, cancel := context.WithTimeout(ctx, r.silenceLimit()/2) // the spares may do without a list
	defer cancel()
	_ = r.refreshList(ctx, set.ListWaves())
	return r.known()
}

// known draws a set of servers from what the client has on disk.
func (r *Reader) known() serverset.Set {
	list, _ := r.mirrorList()
	return r.chooser.Draw(list.MirrorList)
}

// IsOrigin reports whether a server is an origin node.
func (r *Reader) IsOrigin(url string) bool { return slices.Contains(r.known().OriginURLs, url) }

// servers returns a client for each distinct URL.
func (r *Reader) servers(urls []string) (servers []*wire.Client) {
	list, _ := r.mirrorList()
	for _, url := range urls {
		hc := cmp.Or(r.named[strings.TrimRight(url, "/")], r.confined)
		if slices.Contains(list.Origins, url) {
			hc = r.opts.HTTPClient
		}
		if !slices.ContainsFunc(servers, func(c *wire.Client) bool { return c.String() == strings.TrimRight(url, "/") }) {
			servers = append(servers, wire.NewClient(url, hc))
		}
	}
	return servers
}
