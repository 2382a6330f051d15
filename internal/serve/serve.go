// Package serve is the HTTP reader that mirrors, origin nodes and caches share: pinned
// files and listings for stock tools, package wire's protocol for Slipway's own
// programs, the status pages and the metrics. docs/reference/http-api.md is the reference.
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
// routes.go lists the requests, and the handler of each. Handlers ask the versionGate and the objectGate
// what may be given, and get its bytes from the storeReader.
//
// Package conns runs the port, package uplink paces it, and package pages writes the HTML.
package serve

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/copies"
	"github.com/harborline/slipway/internal/serve/uplink"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/push/feed"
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
	Needed(id object.ID) bool
	MayBeWithdrawn(id object.ID) bool
	Contained(file object.ID) bool
	HoldsAll(node manifest.Ref) bool
	Await(ctx context.Context, id object.ID) error
	Notify(id object.ID, arrived chan<- object.ID) error
	StopNotifying(ids []object.ID, arrived chan<- object.ID)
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
	// Carried, if set, also gets the watermarks that are carried here, and answers only such requests.
	// Those answers never vouch for a disk, so its owner may keep it across restarts.
	Carried *WatermarkTable
	// IsPublic, if set, says which objects may be given to whoever asks by hash. The others are as if absent.
	IsPublic func(object.ID) bool
	// HasExpired, if set, knows of versions that have expired though the checkpoint, which is behind, has their tags.
	HasExpired func(version uint64) bool
	// OnWarrants, if set, takes a checkpoint that anyone has sent, unverified.
	OnWarrants func(context.Context, []byte) error
	// SettleDates is set on an origin node. It returns once the version of a second, in Unix time, is final.
	SettleDates func(ctx context.Context, second int64) error
	// Hub, if set, has the shreds to push to mirrors.
	Hub *feed.Hub
	// Fence, if set, returns the key list of a recovery that the server has heard of and is no part of, or nil.
	Fence func() []byte
	// OnFence, if set, takes such a list from whoever brings it.
	OnFence func(keyList []byte) error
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
	// MostCached, unless zero, bounds the files that the Server keeps in memory, for a process that has caches of its own.
	MostCached units.Bytes
	// HTTPS says that connections may use TLS, which takes more of that.
	HTTPS bool
	// MaxConnections defaults to what fits the memory and the limit on open files.
	MaxConnections int
	Tuning
	Settings
}

// Server is the HTTP reader. It admits each request, gives it to a handler, and turns an error into a response.
// Run adds the limits on connections and time.
type Server struct {
	Config
	port   *conns.Port
	limits *limits
	urls   *urlLayout
	router *router
	gate   *objectGate
	reader *storeReader
	handlers
	// public is set on a server for other origin nodes, and shares its link.
	public    *Server
	accessLog *os.File     // or nil
	drain     atomic.Int64 // a time.Duration
	// stopping ends long polls when Run is told to stop.
	passes *passChecker // nil on a redirector, whose routes say what is urgent

	stopping context.Context
	stop     context.CancelFunc
}

// New returns a Server.
func New(c Config) *Server {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.Registry = cmp.Or(c.Registry, prometheus.NewRegistry())
	size := sizeFor(c)
	c.MaxConnections = size.connections
	link := uplink.Options{Unsent: size.unsent}
	if c.Fleet != nil {
		link.Received = func() uint64 { return c.Node.Status().FetchedBytes }
	}
	s := &Server{Config: c, limits: newLimits(size), urls: newURLLayout(c), passes: &passChecker{board: c.Board}}
	s.port = conns.NewPort(conns.Options{Connections: size.connections, HeadMemory: size.scale * 4 << 20, Link: link, Logger: c.Logger})
	s.Tune(c.Tuning)
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.gate = &objectGate{store: c.Store, board: c.Board, isPublic: c.IsPublic, whySilenced: c.Silenced, whyClosed: c.Withholds}
	s.reader = &storeReader{
		store: c.Store, fetcher: c.Fetcher, gate: s.gate, limits: s.limits,
		cache:  newCache(func() int { return size.cacheRoom(s.port.Open()) }),
		copies: copies.New(c.ScratchDir, size.copies, c.Store.Room),
	}
	s.handlers = s.newHandlers()
	s.router = newRouter(s.urls, s.handlers, newUnpinnedHandler(s.files))
	return s
}

func (s *Server) newHandlers() (h handlers) {
	versions := newVersionGate(s.Config)
	relay, _ := s.Node.(Relay)
	var fleet *fleetCache
	if s.Fleet != nil {
		fleet = &fleetCache{ask: s.Fleet, stopping: s.stopping}
	}
	h.files = &fileHandler{
		store: s.Store, board: s.Board, versions: versions, gate: s.gate, reader: s.reader, limits: s.limits,
		urls: s.urls, redirects: s.RedirectByHash,
	}
	h.objects = &objectHandler{
		board: s.Board, versions: versions, gate: s.gate, reader: s.reader, limits: s.limits,
		rationer: &rationer{board: s.Board, fleet: fleet}, relay: relay, stopping: s.stopping,
	}
	h.shreds = &shredHandler{hub: s.Hub, board: s.Board, gate: s.gate, limits: s.limits, stopping: s.stopping}
	h.notes = &noteHandler{
		store: s.Store, board: s.Board, versions: versions, gate: s.gate, limits: s.limits,
		fence: s.Fence, onFence: s.OnFence, onWarrants: s.OnWarrants, settleDates: s.SettleDates, stopping: s.stopping,
	}
	h.status = &statusHandler{
		store: s.Store, board: s.Board, node: s.Node, versions: versions, limits: s.limits,
		port: s.port, urls: s.urls, fleet: fleet, settings: s.Settings, stopping: s.stopping,
	}
	h.watermarks = &watermarkHandler{node: s.Node, WatermarkTable: NewWatermarkTable(nil), carried: s.Carried}
	h.metrics = newMetrics(s.Registry, h.status)
	return h
}

// ForPeers returns a handler for the other origin nodes. It has memory of its
// own, which the public can't take, and what it sends goes before all that s does.
// isPublic is nil to give them everything.
func (s *Server) ForPeers(isPublic func(object.ID) bool) *Server {
	peers := New(Config{IsPublic: isPublic, Store: s.Store, Board: s.Board, Node: s.Node, Carried: s.Carried, Logger: s.Logger})
	peers.public = s
	peers.watermarks.WatermarkTable = s.watermarks.WatermarkTable
	peers.gate.forPeers = true
	return peers
}

// MakeRoom is told of bytes that are pushed to another origin node, which go before all that s sends.
func (s *Server) MakeRoom(bytes int) { s.port.Link.Count(uplink.Replicating, bytes) }

// ServeHTTP answers one request.
func (s *Server) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	rt, rest := s.router.route(r.URL.Path)
	w := &reply{ResponseWriter: out, limits: s.limits, status: http.StatusOK, asked: time.Now(), client: s.ClientAddress(r), conn: conns.Of(r.Context())}
	if s.public != nil {
		w.replication = s.public.port.Link
	}
	// A proxy may have framed such a request otherwise (RFC 9112 §6.1), and net/http
	// hides the evidence: a length beside chunks, or chunks in HTTP/1.0.
	w.last = r.TransferEncoding != nil || !r.ProtoAtLeast(1, 1)
	if rt.method == http.MethodGet && conditional(r.Header) {
		w.conditions = r.Header
	}
	s.gate.mentionTakedowns(w.Header())
	class := s.passes.classOf(r, rt.classFor(r))
	if w.conn != nil && mayHalfClose(r, class) {
		r = w.conn.UntilGone(r)
	}
	err := s.admit(w, r, class)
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

// mayHalfClose is false for Slipway's own programs, which never do, and whose long polls must end when they hang up.
func mayHalfClose(r *http.Request, class uplink.Class) bool {
	return r.Header[wire.HeaderProtocol] == nil && (class == uplink.Reading || class == uplink.Monitoring)
}

func (s *Server) dispatch(rt *route, w *reply, r *http.Request, rest string) error {
	if challenge := s.status.host.Load().Challenge(r.URL.Path); challenge != nil {
		challenge.ServeHTTP(w, r)
		return nil
	}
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
		if err := s.gate.silenced(); err != nil {
			return unavailable{err}
		}
	}
	if s.Informed != nil && byHash {
		select {
		case <-s.Informed:
			s.gate.mentionTakedowns(w.Header())
		case <-r.Context().Done():
			return r.Context().Err()
		case <-s.stopping.Done():
			return unavailable{errors.New("this server is stopping")}
		}
	}
	if byHash {
		if err := s.gate.closed(); err != nil {
			return unavailable{err}
		}
		s.gate.setSerial(w.Header(), wire.HeaderWithheld) // the board shows no order before the store obeys it
	}
	return rt.handle(w, r, rest)
}

// untilStopping returns a context for a long poll.
func untilStopping(stopping context.Context, r *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(r.Context())
	forget := context.AfterFunc(stopping, cancel)
	return ctx, func() { forget(); cancel() }
}
