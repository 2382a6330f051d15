// Package redirector is the one URL from which unchanged package managers install whole versions, and at which lone files have
// links that last. It is a client, and has no key. docs/redirector.md is the manual.
//
// It is a [cache.Cache] whose server has other routes. It gives indexes itself, and sends the rest to mirrors.
//
//	routes.go, tree.go, pinned.go   what each URL answers
//	request.go                      what kind of client asks, and for what
//	visiting.go                     the version of its visit
//	deliver.go, retries.go          whether to redirect, serve or refuse
//	offer.go, history*.go           the newest version on offer; the older ones, and what they had
//	stock.go                        the indexes of a version that only the origin has
//	visit, peers                    when a visit moves to a newer version; how several redirectors agree on that
//	parts                           which popular files each cache is sent readers for
//	pool                            which mirrors are alive and have a file
//
// Invariants:
//   - All that one command reads fits one version, and no visit gets a lower version than an earlier one did, even across restarts.
//   - No redirect leads to other bytes than the path has in the version that was chosen. Only curl's may have a query.
//   - A download resumes blindly only if its path is write-once, or its client checks the hash.
package redirector

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// missTimeout is below what package managers wait, so that they hear the 503 and try their next server.
	missTimeout = 8 * time.Second
	// memory is what the server sizes its caches and its limit on connections by.
	memory = 600 << 20
	// fileMemory is the part of that for indexes. The manifests and a full table of visits take most of the heap.
	fileMemory = 96 << 20
	// manifestMemory holds the folders of about 2.5 million files. Those of a larger tree are read from disk.
	manifestMemory = 224 << 20
	// preloadFor bounds the time for which a start reads those from disk. Meanwhile the port is closed, and clients go to a peer.
	preloadFor = 10 * time.Second
	// HeapLimit keeps the process within 1 GiB.
	HeapLimit = 900 << 20
	// GCPercent uses that room, since requests wait while the collector marks.
	GCPercent = 300
	// idleConnections leaves room for one to each mirror of a large fleet, and a few more to most.
	idleConnections = 4096
)

// A Redirector has its folders open.
type Redirector struct {
	Config
	dir    string
	cache  *cache.Cache
	server *serve.Server
	stop   context.CancelFunc

	manifests *cache.Manifests
	mirrors   *pool.Pool
	group     *peers.Group
	offer     *offer
	history   *history
	downloads *downloads
}

// Open checks the settings, and reads the state.
func Open(c Config) (_ *Redirector, err error) {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	paths, errPaths := c.pathRules()
	secrets, errPeers := c.peerSecrets()
	if err := cmp.Or(errPaths, errPeers); err != nil {
		return nil, err
	}
	var geo *pool.GeoIP
	if c.GeoIP != "" {
		if geo, err = pool.OpenGeoIP(c.GeoIP); err != nil {
			return nil, fail.As(fail.ErrUsage, "--geoip %s: %w", c.GeoIP, err)
		}
	}
	if slices.ContainsFunc(secrets, func(secret []byte) bool { return secret == nil }) {
		c.Logger.Warn("peers need no secret: once all have this file, take the line out", "file", c.PeerSecret, "line", noSecret)
	}
	r := &Redirector{Config: c}
	dir, err := r.openCache()
	if err != nil {
		return nil, err
	}
	r.dir = dir
	seen, err := r.cache.Reader().Floor()
	if err != nil {
		return nil, errors.Join(err, r.cache.Close())
	}
	floor, err := peers.OpenFloor(filepath.Join(dir, "floor"), seen.Version)
	if err != nil {
		return nil, errors.Join(err, r.cache.Close())
	}

	serving := r.cache.ServerConfig()
	status := &statusHandler{Node: serving.Node}
	serving.Node, serving.HTTPS, serving.Memory = status, c.HasTLS(), memory
	serving.MostCached = fileMemory
	r.server = serve.New(serving)

	r.manifests = r.cache.NewManifests(manifestMemory)
	preloading, cancel := context.WithTimeout(context.Background(), preloadFor)
	defer cancel()
	r.manifests.Preload(preloading)
	var running context.Context
	running, r.stop = context.WithCancel(context.Background())
	r.mirrors = pool.New(running, pool.Config{
		Reader: r.cache.Reader(), Manifests: r.manifests, Heard: r.cache.Hear, GeoIP: geo, Logger: c.Logger,
		CacheListFile: filepath.Join(dir, "caches"),
	})
	r.group = peers.New(peers.Config{
		URLs: c.Peers, Repository: c.Repository.RootKey, Secrets: secrets,
		Floor: floor, VisitsFile: filepath.Join(dir, "visits"), HTTPClient: cmp.Or(c.PeerClient, newPeerClient()),
	})
	r.offer = newOffer(r.server, r.mirrors, floor, newStock(r.cache, c.Logger), c.Logger)
	r.history = newHistory(r.cache, r.server, r.manifests, r.offer, filepath.Join(dir, "history"))
	r.downloads = newDownloads(filepath.Join(dir, "downloads"), r.server.Registry, c.Logger)
	status.server, status.offer, status.mirrors, status.group, status.history = r.server, r.offer, r.mirrors, r.group, r.history

	files := &deliverer{
		server: r.server, mirrors: r.mirrors, visits: r.group, downloads: r.downloads, retries: newRetries(r.mirrors),
		httpsOnly: c.HTTPSOnly, hasPeers: len(c.Peers) > 0,
	}
	tree := &treeHandler{server: r.server, manifests: r.manifests, paths: paths, offer: r.offer, group: r.group, history: r.history, files: files}
	r.route(tree, newPinnedHandler(tree, r.cache.Reader()), status)
	return r, nil
}

// openCache returns the redirector's own folder. Several on one machine may share a state folder.
func (r *Redirector) openCache() (dir string, err error) {
	state, err := session.StateDir(r.State)
	if err != nil {
		return "", err
	}
	dir = filepath.Join(state, "redirector", object.Sum([]byte(r.Repository.RootKey + "\n" + string(cmp.Or(r.Listen, r.TLSListen)))).String()[:16])
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	client := r.HTTPClient
	if client == nil {
		client = wire.NewHTTPClient()
		client.Transport.(*http.Transport).MaxIdleConns = idleConnections
	}
	r.cache, err = cache.Open(cache.Config{
		Repo: r.Repository, Key: r.Key, Data: cmp.Or(r.Data, filepath.Join(dir, "cache")), StateDir: state, Size: cmp.Or(r.Size, DefaultSize),
		KeepFree: r.KeepFree, MostlyLookups: true, Timeout: missTimeout, HTTPClient: client, Logger: r.Logger,
		Settings: serve.Settings{TrustedProxies: r.TrustedProxies, AccessLog: r.AccessLog},
	})
	return dir, err
}

func newPeerClient() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: 256, MaxConnsPerHost: 256, IdleConnTimeout: time.Minute},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Serve answers on a listener until ctx ends, and then closes the redirector.
func (r *Redirector) Serve(ctx context.Context, listener net.Listener) error {
	r.Logger.Info("redirector listening", "address", listener.Addr().String())
	// These outlast ctx, for the responses that are still under way.
	running, stop := context.WithCancel(context.Background())
	var beside sync.WaitGroup
	beside.Go(r.mirrors.Run)
	for _, run := range []func(context.Context){r.group.Run, r.offer.run, r.history.run, r.downloads.run, r.warm} {
		beside.Go(func() { run(running) })
	}
	err := r.cache.Run(ctx, listener, r.server)
	stop()
	r.stop()
	beside.Wait()
	return errors.Join(err, r.cache.Close())
}

// warm keeps the whole manifest of the version on offer at hand, unless only some paths are wanted.
func (r *Redirector) warm(ctx context.Context) {
	if len(r.Paths) > 0 {
		return
	}
	warmer := r.manifests.NewWarmer()
	// Mirrors that are behind may have versions from before this redirector's time.
	warmStale := sync.OnceFunc(func() {
		live, _ := r.mirrors.Survey()
		for _, h := range live {
			if warmer.WarmIfRoom(ctx, h.Root.Root) != nil {
				return // readers fetch what they need
			}
		}
	})
	r.offer.follow(ctx, func(root trust.SignedRoot) bool {
		if warmer.Warm(ctx, root.Root) != nil {
			return false
		}
		warmStale()
		return true
	})
}

// Dir is the redirector's own folder, within the state folder.
func (r *Redirector) Dir() string { return r.dir }
