package serve

import (
	"fmt"
	"net/http"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// route is one kind of request.
type route struct {
	// path is matched whole, or as a prefix if it ends in a slash.
	path   string
	name   string // in metrics
	method string // GET implies HEAD
	class  uplink.Class
	// handle gets what follows path, percent-decoded once. To stream, it writes and
	// calls [reply.flush].
	handle func(w *reply, r *http.Request, rest string) error
}

// handlers answer the API's requests.
type handlers struct {
	files   *fileHandler
	objects *objectHandler
	shreds  *shredHandler
	notes   *noteHandler
	status  *statusHandler
	metrics *metrics

	watermarks *watermarkHandler
}

func (h handlers) routes() []route {
	return []route{
		{"/v/", "read", http.MethodGet, uplink.Reading, h.files.read},
		{pathFiles, "read", http.MethodGet, uplink.Reading, h.files.readByHash},
		{wire.PathObjects, "objects", http.MethodPost, uplink.Reading, h.objects.objects},
		{wire.PathParts, "parts", http.MethodGet, uplink.Reading, h.objects.parts},
		{wire.PathOffers, "offers", http.MethodGet, uplink.Announcing, h.notes.offers},
		{wire.PathShreds, "shreds", http.MethodGet, uplink.Relaying, h.shreds.lane},
		{wire.PathMoreShreds, "more-shreds", http.MethodPost, uplink.Relaying, h.shreds.more},
		{wire.PathLookup, "lookup", http.MethodPost, uplink.Reading, h.objects.lookup},
		{wire.PathWatch, "watch", http.MethodGet, uplink.Announcing, h.notes.watch},
		{wire.PathPatches, "patches", http.MethodGet, uplink.Announcing, h.notes.patches},
		{wire.PathSlowPatches, "patches", http.MethodGet, uplink.Announcing, h.notes.slowPatches},
		{wire.PathHead, "head", http.MethodGet, uplink.Reading, h.notes.head},
		{wire.PathObject, "object", http.MethodGet, uplink.Reading, h.objects.object},
		{wire.PathRootsBefore, "root", http.MethodGet, uplink.Announcing, h.notes.rootsBefore},
		{wire.PathRoot, "root", http.MethodGet, uplink.Reading, h.notes.root},
		{wire.PathFence, "keys", http.MethodPost, uplink.Announcing, h.notes.takeFence},
		{wire.PathWarrants, "keys", http.MethodPost, uplink.Reading, h.notes.takeWarrants},
		{wire.PathKeyList, "keys", http.MethodGet, uplink.Reading, h.notes.keyList},
		{wire.PathHeartbeat, "heartbeat", http.MethodGet, uplink.Reading, h.notes.heartbeat},
		{wire.PathMirrors, "mirrors", http.MethodGet, uplink.Reading, h.notes.mirrors},
		{wire.PathTakedowns, "takedowns", http.MethodGet, uplink.Announcing, h.notes.takedowns},
		{wire.PathCheckpointNote, "checkpoint", http.MethodGet, uplink.Announcing, h.notes.checkpointNote},
		{wire.PathCheckpoint, "checkpoint", http.MethodGet, uplink.Reading, h.notes.checkpointAfter},
		{wire.PathTag, "checkpoint", http.MethodGet, uplink.Reading, h.notes.tagProof},
		{wire.PathGaps, "gaps", http.MethodGet, uplink.Reading, h.notes.gaps},
		{wire.PathDisplacedNote, "checkpoint", http.MethodGet, uplink.Announcing, h.notes.displacedNote},
		{wire.PathDisplaced, "checkpoint", http.MethodGet, uplink.Reading, h.notes.displaced},
		{wire.PathWatermark, "watermark", http.MethodPost, uplink.Announcing, h.watermarks.report},
		{"/latest", "latest", http.MethodGet, uplink.Reading, h.notes.latest},
		{"/latest/", "latest", http.MethodGet, uplink.Reading, h.files.latestPath},
		{"/robots.txt", "robots", http.MethodGet, uplink.Reading, robots},
		{wire.PathStatus, "status", http.MethodGet, uplink.Monitoring, h.status.statusJSON},
		{wire.PathFleet, "fleet", http.MethodGet, uplink.Reading, h.status.fleetJSON},
		{wire.PathCaches, "mirrors", http.MethodGet, uplink.Reading, h.status.cacheList},
		{"/healthz", "healthz", http.MethodGet, uplink.Monitoring, h.status.healthz},
		{"/metrics", "metrics", http.MethodGet, uplink.Monitoring, h.metrics.scrape},
		{"/", "page", http.MethodGet, uplink.Reading, h.status.homePage},
		{"/sponsors", "page", http.MethodGet, uplink.Reading, h.status.sponsorsPage},
		{"/versions", "page", http.MethodGet, uplink.Reading, h.status.versionsPage},
		{"/changes/", "page", http.MethodGet, uplink.Reading, h.status.changesPage},
	}
}

// pathsByHash are the routes that give a file's bytes whatever [Node.Ready] says.
var pathsByHash = []string{wire.PathObject, wire.PathObjects, wire.PathParts, wire.PathShreds, wire.PathLookup, wire.PathPatches}

var noRoute = route{name: "other"}

var knownMethods = strings.Fields("GET HEAD POST PUT DELETE CONNECT OPTIONS TRACE PATCH")

// findRoute is used in place of http.ServeMux, which redirects any path with
// "//" or "/./" in it to one that has lost a proxy's prefix. apt sends both.
func findRoute(routes []route, path string) (*route, string) {
	for i := range routes {
		rt := &routes[i]
		isPrefix := len(rt.path) > 1 && strings.HasSuffix(rt.path, "/")
		if rest, ok := strings.CutPrefix(path, rt.path); ok && (rest == "" || isPrefix) {
			return rt, rest
		}
	}
	return &noRoute, ""
}

// The router gives each path one meaning.
type router struct {
	urls *urlLayout
	api  []route
	// alias serves [Settings.Unpinned]. Its handler gets a path in the tree.
	alias route
	// twoMeanings refuses the paths for which [router.routeAlias] can't choose.
	twoMeanings route
}

func newRouter(urls *urlLayout, api handlers, unpinned *unpinnedHandler) *router {
	ro := &router{urls: urls, api: api.routes()}
	ro.alias = route{name: "unpinned", method: http.MethodGet, handle: unpinned.readUnpinned}
	ro.twoMeanings = route{name: "unpinned", method: http.MethodGet, handle: ro.refuseTwoMeanings}
	return ro
}

// route returns what answers a URL's path. The API's paths come before aliases.
func (ro *router) route(path string) (*route, string) {
	// A proxy in front may or may not have taken the public prefix off.
	unprefixed := strings.TrimPrefix(path, ro.urls.prefix)
	for _, path := range [...]string{path, unprefixed} {
		if rt, rest := findRoute(ro.api, path); rt != &noRoute {
			return rt, rest
		}
	}
	return ro.routeAlias(path, unprefixed)
}

// routeAlias routes a URL's path, which is also given without the public prefix. If both spellings
// have an alias, the right one depends on whether a proxy has taken the prefix off already.
// Nothing in a request tells that, so only an alias that spells the prefix out settles it.
func (ro *router) routeAlias(urlPath, unprefixed string) (*route, string) {
	alias, found := ro.urls.findAlias(urlPath)
	if other, ok := ro.urls.findAlias(unprefixed); ok && unprefixed != urlPath {
		if !found {
			return ro.routeWithin(other, unprefixed)
		}
		if !strings.HasPrefix(alias.urlPath, ro.urls.prefix+"/") {
			return &ro.twoMeanings, ""
		}
	}
	if !found {
		return &noRoute, ""
	}
	return ro.routeWithin(alias, urlPath)
}

func (ro *router) refuseTwoMeanings(*reply, *http.Request, string) error {
	return refusal{http.StatusConflict, fmt.Sprintf("%[1]s may be this server's public prefix or a folder. Use /v/VERSION/, or have the operator "+
		"add --unpinned %[1]s=TREEPATH: %[1]s=/ for the whole tree if requests arrive with the prefix, or %[1]s=%[2]s if a proxy takes it off",
		ro.urls.prefix, ro.urls.prefix[1:])}
}

// routeWithin returns the route and the path in the tree, for a URL's path that begins with the alias.
func (ro *router) routeWithin(a Alias, urlPath string) (*route, string) {
	// Dots are taken as in a URL, so that they can't lead out of the alias's folder.
	rest := urlPath[len(a.urlPath)-1:]
	if strings.Contains(rest+"/", "/../") {
		inside := path.Clean("." + rest)
		if strings.HasPrefix(inside+"/", "../") {
			return &noRoute, ""
		}
		if strings.HasSuffix(rest, "/") {
			inside += "/"
		}
		rest = "/" + inside
	}
	return &ro.alias, strings.TrimPrefix(a.treePath+rest, "/")
}

// classFor says how urgent a request claims to be. Clients and mirrors both ask for
// objects. A mirror says that it is one, or is ready to wait for them.
func (rt *route) classFor(r *http.Request) uplink.Class {
	if rt.path != wire.PathObjects && rt.path != wire.PathParts {
		return rt.class
	}
	switch query := r.URL.Query(); {
	case query.Has(wire.QueryStage):
		return uplink.Staging
	case query.Has(wire.QueryRelay) || query.Has("wait"):
		return uplink.Relaying
	}
	return rt.class
}
