// Package serve is the HTTP reader that mirrors, origin nodes and caches share: pinned
// files and listings for stock tools, package wire's protocol for Slipway's own
// programs, the status pages and the metrics. docs/http-api.md is the reference.
//
// Invariants:
//   - No URL gives a file without naming its version or its hash, but for [Settings.Unpinned].
//   - Stored bytes are checked for each response, just before they are sent. One that can't be
//     finished is cut off, never completed.
//   - A response holds its version until it ends, so expiry can't cut it short.
//   - Only a verified manifest gives a 404, and no error may be cached.
//   - Memory is bounded whatever clients do, and only a transfer that has
//     stopped moving, or whose host has more than its share, is cut.
//   - On a full link replication goes first, then relaying, then readers, then stages.
//
// Package conns runs the port, package uplink paces it, and package pages writes the HTML.
package serve

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/schedule"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/copies"
	"github.com/harborline/slipway/internal/serve/uplink"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

// Node is the mirror, origin node or cache that a Server speaks for.
type Node interface {
	// Ready says why the node must not offer versions now, which gives a 503.
	// Objects and signed documents, which receivers verify, are served anyway.
	Ready() error
	// Latest returns the newest version on offer, or 0. With fresh it must be
	// the newest acknowledged anywhere, which only an origin node can tell.
	Latest(ctx context.Context, fresh bool) (uint64, error)
	// Hold notes a read of a version. It is cheap and never blocks.
	Hold(version uint64)
	// Status fills in the part of the status that only the node knows.
	Status() wire.Status
}

// Store is the part of a *store.Store that a Server reads.
type Store interface {
	object.Getter
	Record(id object.ID, buf []byte) (object.Record, error)
	NewCursor(size uint64) store.Cursor
	NewSharedCursor(limit int, keep time.Duration) store.Cursor
	Needed(id object.ID) bool
	MayBeWithdrawn(id object.ID) bool
	Contained(file object.ID) bool
	Sealed(node object.ID) bool
	Await(ctx context.Context, id object.ID) error
	Nodes() manifest.Loader
	AcquireWhole(version uint64) (root trust.SignedRoot, release func(), err error)
	VersionsBefore(number uint64, limit int) []trust.SignedRoot
	VersionNumbers() []uint64
	Kept() store.Kept
	Stats() store.Stats
	Room() int64
}

// Config describes a Server. Store, Board and Node are required.
type Config struct {
	Store Store
	Board *bulletin.Board
	Node  Node
	// Fetcher is set on a cache, whose Store has only what has been asked for.
	Fetcher Fetcher
	// Informed, if set, is closed once the node has asked for the takedowns that were
	// ordered while it was stopped. Requests for objects and patches wait for that.
	Informed <-chan struct{}
	// Silenced, if set, says why the node must tell nobody of its roots and orders, or returns nil.
	Silenced func() error
	// Withholds, if set, says why the node gives no objects or patches for now, or returns nil.
	Withholds func() error
	// IsPublic, if set, says which objects may be given to whoever asks by hash. The others are as if absent.
	IsPublic func(object.ID) bool
	// Fence, if set, returns the key list of a recovery that has left the node behind, or nil.
	Fence func() []byte
	// Fleet is set on an origin node. It returns the leader's view of the
	// mirrors, or says why it can't, and is called at most once a second.
	Fleet  func(context.Context) (fleet.View, error)
	Logger *slog.Logger
	// Registry is what /metrics shows. The Server adds its own metrics, the
	// store's, the process's and those that follow from the status.
	Registry *prometheus.Registry
	// PublicURL is the address that clients use, path prefix included.
	PublicURL string
	// ScratchDir is a folder on the store's disk, for package copies. Without one, text is decompressed for each response.
	ScratchDir string
	// Memory is what the whole process may use, of which the Server takes its part.
	// The default is [DefaultMemory] on a mirror, and four times that on an origin node.
	Memory units.Bytes
	// MaxConnections defaults to what fits the memory and the limit on open files.
	MaxConnections int
	Tuning
	Settings
}

// Server is the HTTP reader. Run adds the limits on connections and time.
type Server struct {
	Config
	prefix      string // PublicURL's path
	cache       *cache
	copies      *copies.Cache
	limits      *limits
	port        *conns.Port
	metrics     *metrics
	fleet       fleetCache
	ration      fleet.Ration
	deals       deals
	pushCursor  store.Cursor
	knownRelays atomic.Int64 // see [Server.workingRelays]
	visits      *lru.Cache[object.ID, visit]
	bans        atomic.Pointer[bans]
	// verdicts has the results of [Server.cutOff].
	verdicts *lru.Cache[verdictKey, bool]
	// public is set on a server for other origin nodes, and shares its link.
	public    *Server
	accessLog *os.File     // or nil
	drain     atomic.Int64 // a time.Duration
	// stopping ends long polls when Run is told to stop.
	stopping context.Context
	stop     context.CancelFunc
}

// New returns a Server.
func New(c Config) *Server {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Registry = cmp.Or(c.Registry, prometheus.NewRegistry())
	c.PublicURL = strings.TrimRight(c.PublicURL, "/")
	size := sizeFor(c)
	c.MaxConnections = size.connections
	link := uplink.Options{Unsent: size.unsent}
	if c.Fleet != nil {
		link.Received = func() uint64 { return c.Node.Status().FetchedBytes }
	}
	s := &Server{Config: c, limits: newLimits(size)}
	s.port = conns.NewPort(conns.Options{Connections: size.connections, HeadMemory: size.scale * 4 << 20, Certificate: c.Certificate, Link: link, Logger: c.Logger})
	s.Tune(c.Tuning)
	s.pushCursor = c.Store.NewSharedCursor(schedule.MaxPush, pushSettles)
	s.copies = copies.New(c.ScratchDir, size.copies, func() int64 { return c.Store.Room() })
	s.cache = newCache(func() int { return size.cacheRoom(s.port.Open()) })
	s.visits, _ = lru.New[object.ID, visit](maxVisits) // fails only for a size below 1
	s.verdicts, _ = lru.New[verdictKey, bool](maxVerdicts)
	if public, err := url.Parse(c.PublicURL); err == nil {
		s.prefix = public.Path
	}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.metrics = newMetrics(s)
	return s
}

// ForPeers returns a handler for the other origin nodes. It has memory of its
// own, which the public can't take, and what it sends goes before all that s does.
func (s *Server) ForPeers() *Server {
	peers := New(Config{Store: s.Store, Board: s.Board, Node: s.Node, Logger: s.Logger})
	peers.public = s
	return peers
}

// MakeRoom is told of bytes that are pushed to another origin node, which go before all that s sends.
func (s *Server) MakeRoom(bytes int) { s.port.Link.Count(uplink.Replicating, bytes) }

// route is one kind of request.
type route struct {
	// path is matched whole, or as a prefix if it ends in a slash.
	path   string
	name   string // in metrics
	method string // GET implies HEAD
	class  uplink.Class
	// handle gets what follows path, percent-decoded once. To stream, it writes and
	// calls [reply.flush].
	handle func(s *Server, w *reply, r *http.Request, rest string) error
}

var routes = []route{
	{"/v/", "read", http.MethodGet, uplink.Reading, (*Server).read},
	{pathFiles, "read", http.MethodGet, uplink.Reading, (*Server).readByHash},
	{wire.PathObjects, "objects", http.MethodPost, uplink.Reading, (*Server).objects},
	{wire.PathParts, "parts", http.MethodGet, uplink.Reading, (*Server).parts},
	{wire.PathOffers, "offers", http.MethodGet, uplink.Announcing, (*Server).offers},
	{wire.PathPush, "push", http.MethodGet, uplink.Relaying, (*Server).push},
	{wire.PathLookup, "lookup", http.MethodPost, uplink.Reading, (*Server).lookup},
	{wire.PathWatch, "watch", http.MethodGet, uplink.Announcing, (*Server).watch},
	{wire.PathPatches, "patches", http.MethodGet, uplink.Announcing, (*Server).patches},
	{wire.PathHead, "head", http.MethodGet, uplink.Reading, (*Server).head},
	{wire.PathObject, "object", http.MethodGet, uplink.Reading, (*Server).object},
	{wire.PathRoot, "root", http.MethodGet, uplink.Reading, (*Server).root},
	{wire.PathKeyList, "keys", http.MethodGet, uplink.Reading, (*Server).keyList},
	{wire.PathHeartbeat, "heartbeat", http.MethodGet, uplink.Reading, (*Server).heartbeat},
	{wire.PathMirrors, "mirrors", http.MethodGet, uplink.Reading, (*Server).mirrors},
	{wire.PathTakedowns, "takedowns", http.MethodGet, uplink.Announcing, (*Server).takedowns},
	{wire.PathCheckpointNote, "checkpoint", http.MethodGet, uplink.Announcing, (*Server).checkpointNote},
	{wire.PathCheckpoint, "checkpoint", http.MethodGet, uplink.Reading, (*Server).checkpointAfter},
	{wire.PathTag, "checkpoint", http.MethodGet, uplink.Reading, (*Server).tagProof},
	{wire.PathGaps, "gaps", http.MethodGet, uplink.Reading, (*Server).gaps},
	{wire.PathDisplacedNote, "checkpoint", http.MethodGet, uplink.Announcing, (*Server).displacedNote},
	{wire.PathDisplaced, "checkpoint", http.MethodGet, uplink.Reading, (*Server).displaced},
	{"/latest", "latest", http.MethodGet, uplink.Reading, (*Server).latest},
	{"/latest/", "latest", http.MethodGet, uplink.Reading, (*Server).latestPath},
	{"/robots.txt", "robots", http.MethodGet, uplink.Reading, (*Server).robots},
	{wire.PathStatus, "status", http.MethodGet, uplink.Monitoring, (*Server).statusJSON},
	{wire.PathFleet, "fleet", http.MethodGet, uplink.Reading, (*Server).fleetJSON},
	{"/healthz", "healthz", http.MethodGet, uplink.Monitoring, (*Server).healthz},
	{"/metrics", "metrics", http.MethodGet, uplink.Monitoring, (*Server).scrape},
	{"/", "page", http.MethodGet, uplink.Reading, (*Server).homePage},
	{"/versions", "page", http.MethodGet, uplink.Reading, (*Server).versionsPage},
	{"/changes/", "page", http.MethodGet, uplink.Reading, (*Server).changesPage},
}

// pathsByHash are the routes that give a file's bytes whatever [Node.Ready] says.
var pathsByHash = []string{wire.PathObject, wire.PathObjects, wire.PathParts, wire.PathPush, wire.PathLookup, wire.PathPatches}

var noRoute = route{name: "other"}

var knownMethods = strings.Fields("GET HEAD POST PUT DELETE CONNECT OPTIONS TRACE PATCH")

// findRoute is used in place of http.ServeMux, which redirects any path with
// "//" or "/./" in it to one that has lost a proxy's prefix. apt sends both.
func findRoute(path string) (*route, string) {
	for i := range routes {
		rt := &routes[i]
		isPrefix := len(rt.path) > 1 && strings.HasSuffix(rt.path, "/")
		if rest, ok := strings.CutPrefix(path, rt.path); ok && (rest == "" || isPrefix) {
			return rt, rest
		}
	}
	return &noRoute, ""
}

// route returns what answers a URL's path. The API's paths come before aliases.
func (s *Server) route(path string) (*route, string) {
	// A proxy in front may or may not have taken the public prefix off.
	unprefixed := strings.TrimPrefix(path, s.prefix)
	for _, path := range [...]string{path, unprefixed} {
		if rt, rest := findRoute(path); rt != &noRoute {
			return rt, rest
		}
	}
	return s.routeAlias(path, unprefixed)
}

// classFor says how urgent a request is. Clients and mirrors both ask for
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

// ServeHTTP answers one request.
func (s *Server) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	rt, rest := s.route(r.URL.Path)
	w := &reply{ResponseWriter: out, status: http.StatusOK, asked: time.Now(), client: s.ClientAddress(r), conn: conns.Of(r.Context())}
	if s.public != nil {
		w.replication = s.public.port.Link
	}
	// A proxy may have framed such a request otherwise (RFC 9112 §6.1), and net/http
	// hides the evidence: a length beside chunks, or chunks in HTTP/1.0.
	w.last = r.TransferEncoding != nil || !r.ProtoAtLeast(1, 1)
	if rt.method == http.MethodGet && conditional(r.Header) {
		w.conditions = r.Header
	}
	s.mentionTakedowns(w.Header())
	err := s.admit(w, r, rt.classFor(r))
	if err == nil {
		err = s.dispatch(rt, w, r, rest)
	}
	cutOff := err != nil && w.begun
	if err != nil && !w.begun {
		s.refuse(w, r, err)
	}
	w.begin()
	s.metrics.observe(rt.name, w, cutOff)
	s.logAccess(w, r)
	if cutOff {
		s.Logger.Debug("response cut off", "path", r.URL.Path, "err", err)
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) dispatch(rt *route, w *reply, r *http.Request, rest string) error {
	protocol := r.Header[wire.HeaderProtocol]
	byHash := slices.Contains(pathsByHash, rt.path)
	switch {
	case !slices.Contains(knownMethods, r.Method):
		return refusal{http.StatusNotImplemented, "no such method"}
	case rt == &noRoute:
		return refusal{http.StatusNotFound, "no such page; files are under /v/VERSION/"}
	case r.Method != rt.method && (r.Method != http.MethodHead || rt.method != http.MethodGet):
		return wrongMethod{allow: strings.Replace(rt.method, "GET", "GET, HEAD", 1)}
	case len(protocol) > 0 && protocol[0] != wire.Protocol:
		return refusal{http.StatusBadRequest, "this server speaks Slipway protocol " + wire.Protocol}
	}
	if rt.class == uplink.Announcing {
		if err := s.silenced(); err != nil {
			return unavailable{err}
		}
	}
	if s.Informed != nil && byHash {
		select {
		case <-s.Informed:
			s.mentionTakedowns(w.Header())
		case <-r.Context().Done():
			return r.Context().Err()
		case <-s.stopping.Done():
			return unavailable{errors.New("this server is stopping")}
		}
	}
	if s.Withholds != nil && byHash {
		if err := s.Withholds(); err != nil {
			return unavailable{err}
		}
	}
	if byHash {
		s.setSerial(w.Header(), wire.HeaderWithheld) // the board shows no order before the store obeys it
	}
	return rt.handle(s, w, r, rest)
}

func (s *Server) silenced() error {
	if s.Silenced == nil {
		return nil
	}
	return s.Silenced()
}

// untilStopping returns a context for a long poll.
func (s *Server) untilStopping(r *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(r.Context())
	forget := context.AfterFunc(s.stopping, cancel)
	return ctx, func() { forget(); cancel() }
}
