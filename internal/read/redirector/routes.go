package redirector

import (
	"net/http"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// ownPaths are the paths of the tree that routes hide. One that ends in a slash hides only a folder, and the others only a file.
var ownPaths = []string{"v/", "at/", "-/", "status", "healthz", "metrics"}

// route lists what goes ahead of the tree's paths. Anything new belongs under /-/.
func (r *Redirector) route(tree *treeHandler, pinned *pinnedHandler, status *statusHandler) {
	get := func(path, name string, class uplink.Class, handle serve.Handler) serve.Route {
		return serve.Route{Path: path, Name: name, Method: http.MethodGet, Class: class, Handle: handle}
	}
	r.server.Reroute([]serve.Route{
		get("/v/", "read", uplink.Reading, pinned.byName),
		get("/at/", "read", uplink.Reading, pinned.byTime),
		get(wire.PathStatus, "status", uplink.Monitoring, status.status),
		get("/healthz", "healthz", uplink.Monitoring, status.status),
		get("/-/latest", "latest", uplink.Reading, tree.latest),
		get("/-/downloads", "downloads", uplink.Reading, r.downloads.report),
		get("/-/downloads/", "downloads", uplink.Reading, r.downloads.report),
		get(peers.PathIdentity, "peer", uplink.Announcing, plain(r.group.ServeIdentity)),
		{Path: peers.PathMessage, Name: "peer", Method: http.MethodPost, Class: uplink.Announcing, Handle: plain(r.group.ServeMessage)},
		get("/-/", "other", uplink.Reading, func(serve.Exchange, string) error { return serve.Refusal(http.StatusNotFound, "no such page") }),
	}, tree.read)
}

func plain(handle http.HandlerFunc) serve.Handler {
	return func(x serve.Exchange, _ string) error {
		handle(x.Reply(), x.Request)
		return nil
	}
}
