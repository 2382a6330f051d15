// Package cache serves what a mirror serves from a small disk, by fetching what readers ask for.
//
// It is a client. It reads through sessions, has no store, and holds no whole version. With a key it checks in, so that
// redirectors send it readers, but it is never taken for a mirror.
// Package serve answers the requests. docs/cache.md is the manual.
//
// Invariants:
//   - Bytes are checked against their hash when they arrive, and each time that they are read from disk.
//   - An object is fetched once, however many are waiting for it, unless the newest version's servers lack it.
//   - What can't be had is a 503. Only a verified manifest gives a 404.
//   - A read of what is cached never waits for a read of what isn't.
//   - Every object at hand came from a source that obeyed all the takedowns that the cache has.
package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/quota"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// MinSize is the smallest cache.
	MinSize units.Bytes = 8_000_000
	// Signed documents get documentBytes of the size, and a part in documentShare.
	documentBytes = 1 << 20
	documentShare = 200
	nodeMemory    = 32 << 20
	// informedWithin is how long readers wait at a start, while the sources are asked for takedowns.
	informedWithin = 5 * time.Second
	objectsDir     = "objects"
	stateDir       = "state"
	documentsDir   = "documents"
	// ownerFile marks a folder as a cache's, names its repository, and is locked while it runs.
	ownerFile = "slipway-cache"
)

// Config describes a cache. Repo, Data and Size are required.
type Config struct {
	Repo config.Repo
	Data string
	// StateDir, if set, has the highest version seen, which is otherwise in Data.
	StateDir string
	// Size bounds all of Data.
	Size units.Bytes
	// MostlyLookups lets manifests keep half of Size, for a caller that finds far more files than it reads.
	MostlyLookups bool
	// KeepFree is how much of Data's file system to leave to others.
	KeepFree units.Bytes
	// MonthlyLimit and UploadLimit are 0 for none.
	MonthlyLimit units.Bytes
	UploadLimit  units.Rate
	// With Key, a mirror's credential file, the cache checks in. With Advertise, its public URL, it is listed too.
	Key, Advertise string
	// Sources, if any, are the only servers used, in this order.
	Sources []string
	// HTTPS is as in [serve.Config].
	HTTPS bool
	// Timeout is how long a miss goes on with no byte from any source.
	Timeout    time.Duration
	HTTPClient *http.Client
	Logger     *slog.Logger
	serve.Settings
}

// Cache is an open data folder.
type Cache struct {
	config   Config
	retaking sync.Mutex // guards lock while the cache runs
	lock     *flock.Flock
	reader   *session.Reader
	objects  *objects
	versions *versions
	fetcher  *fetcher
	board    *bulletin.Board
	meter    *quota.Meter
	counter  *quota.Counter
	fleet    *membership // nil without a key
	ahead    *prefetcher // nil unless it is to be listed
	stop     context.CancelFunc
	// lastResorts are the origin's nodes, or the sources that stand in for them.
	lastResorts                      []*wire.Client
	fetchingCheckpoint, fetchingList download

	takedownSerial                                 atomic.Uint64
	source                                         atomic.Pointer[string]
	followProblem, eraseProblem, checkpointProblem atomic.Pointer[string]
}

// Open takes the data folder, which must be empty or this repository's cache.
func Open(config Config) (_ *Cache, err error) {
	if config.Size < MinSize {
		return nil, fail.As(fail.ErrUsage, "a cache needs at least %v: give --size, such as 50GB", MinSize)
	}
	for _, source := range config.Sources {
		if err := trust.CheckURL(source); err != nil {
			return nil, fail.As(fail.ErrUsage, "--source: %w", err)
		}
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	c := &Cache{config: config}
	if err := quota.CheckLimits(config.MonthlyLimit, config.KeepFree); err != nil {
		return nil, err
	}
	if c.fleet, err = join(config); err != nil {
		return nil, err
	}
	if c.lock, err = takeFolder(config.Data, config.Repo); err != nil {
		return nil, err
	}
	if err := c.load(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func takeFolder(dir string, repo config.Repo) (*flock.Flock, error) {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files = slices.DeleteFunc(files, func(file os.DirEntry) bool { return file.Name() == "lost+found" })
	if len(files) > 0 && !slices.ContainsFunc(files, func(file os.DirEntry) bool { return file.Name() == ownerFile }) {
		return nil, fail.As(fail.ErrUsage, "%s holds other files, such as %q: give the cache an empty --data folder", dir, files[0].Name())
	}
	return lockFolder(dir, repo)
}

func lockFolder(dir string, repo config.Repo) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(dir, ownerFile))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, fmt.Errorf("another cache is using %s", dir)
	}
	owner := fmt.Sprintf("slipway cache 1\n%s\n%s\n", repo.Name, repo.RootKey)
	found, err := os.ReadFile(lock.Path())
	if err == nil && len(found) == 0 {
		err = os.WriteFile(lock.Path(), []byte(owner), 0o600)
	} else if err == nil && string(found) != owner {
		err = fail.As(fail.ErrUsage, "%s is another repository's cache: choose another --data folder, or empty it", dir)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// retakeFolder makes the data folder again if it has been emptied, as anything in /var/cache may be.
func (c *Cache) retakeFolder() error {
	c.retaking.Lock()
	defer c.retaking.Unlock()
	for _, dir := range []string{objectsDir, stateDir, documentsDir} {
		if err := os.MkdirAll(filepath.Join(c.config.Data, dir), 0o700); err != nil {
			return err
		}
	}
	if _, err := os.Stat(c.lock.Path()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	lock, err := lockFolder(c.config.Data, c.config.Repo)
	if err != nil {
		return err
	}
	c.lock, lock = lock, c.lock
	return lock.Close()
}

func (c *Cache) load() (err error) {
	dir, size := c.config.Data, int64(c.config.Size)
	nodeTenths := int64(1)
	if c.config.MostlyLookups {
		nodeTenths = 5
	}
	if c.objects, err = openObjects(filepath.Join(dir, objectsDir), size-documentBytes-size/documentShare, nodeTenths); err != nil {
		return err
	}
	c.objects.remake = c.retakeFolder
	c.objects.keepFree = int64(min(c.config.KeepFree, math.MaxInt64/4))
	if c.meter, err = quota.Open(dir, c.config.MonthlyLimit); err != nil {
		return err
	}
	client := *cmp.Or(c.config.HTTPClient, wire.NewHTTPClient())
	c.counter = &quota.Counter{RoundTripper: cmp.Or(client.Transport, http.DefaultTransport)}
	client.Transport = upToDate{c.counter, &c.takedownSerial}
	c.reader, err = session.Open(session.Options{
		Repo: c.config.Repo, StateDir: cmp.Or(c.config.StateDir, filepath.Join(dir, stateDir)), Mirrors: c.config.Sources,
		HTTPClient: &client, Timeout: c.config.Timeout, ShareMemory: true, EveryKeyList: true,
	})
	if err != nil {
		return err
	}
	var ctx context.Context
	ctx, c.stop = context.WithCancel(context.Background())
	c.fetchingCheckpoint.ctx, c.fetchingList.ctx = ctx, ctx
	resorts := c.config.Sources
	if len(resorts) == 0 {
		resorts = c.config.Repo.OriginURLs()
	}
	for _, i := range rand.Perm(len(resorts)) {
		c.lastResorts = append(c.lastResorts, wire.NewClient(resorts[i], &client))
	}
	c.versions = newVersions(ctx, c.reader, c.obey)
	c.fetcher = &fetcher{objects: c.objects, versions: c.versions, ctx: ctx, flights: map[object.ID]*flight{}}
	c.fetcher.decoded = manifest.NewCache(c.fetcher, nodeMemory)
	if err := c.reopenLatest(); err != nil {
		return err
	}
	return c.loadDocuments(filepath.Join(dir, documentsDir))
}

func (c *Cache) reopenLatest() error {
	floor, err := c.reader.Floor()
	if err != nil {
		return err
	}
	if floor.Version == 0 {
		return nil
	}
	s, err := c.reader.Reopen(floor.Version)
	if err == nil {
		c.versions.latest.Store(c.versions.add(s))
	}
	return err
}

// loadDocuments opens the board, and takes up any takedown that a stop interrupted.
func (c *Cache) loadDocuments(dir string) (err error) {
	documents := &documents{content: content{c.fetcher, c.versions}, dir: dir, serial: &c.takedownSerial}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if documents.forgotten, err = documents.Meta(erasedKey); err != nil {
		return err
	}
	if c.board, err = bulletin.Open(documents, c.reader.Chain()); err != nil {
		return err
	}
	if c.config.Advertise != "" {
		c.ahead = newPrefetcher(c.fetcher, c.board)
	}
	c.obey(context.Background()) // which asks no server, since none has spoken yet
	return nil
}

// Serve answers readers on a listener, and follows the repository, until ctx ends. It may be called once.
func (c *Cache) Serve(ctx context.Context, listener net.Listener) error {
	c.config.Logger.Info("cache listening", "address", listener.Addr().String(), "size", c.config.Size.String())
	return c.Run(ctx, listener, serve.New(c.ServerConfig()))
}

// ServerConfig describes the server that [Cache.Serve] makes.
func (c *Cache) ServerConfig() serve.Config {
	content := content{c.fetcher, c.versions}
	return serve.Config{
		Store: content, Fetcher: onDemand{content, c.ahead}, Board: c.board, Node: node{c},
		Informed: c.versions.informed, Logger: c.config.Logger, Settings: c.config.Settings, HTTPS: c.config.HTTPS,
		PublicURL: c.config.Advertise, Withholds: node{c}.Ready, Tuning: serve.Tuning{UploadLimit: c.config.UploadLimit},
	}
}

// Reader returns the client through which the cache reads.
func (c *Cache) Reader() *session.Reader { return c.reader }

// Session returns that of the newest version that the cache follows, or nil. It can fetch any version's objects.
func (c *Cache) Session() *session.Session { return c.versions.newest() }

// Run is Serve with a server that the caller has made from [Cache.ServerConfig].
func (c *Cache) Run(ctx context.Context, listener net.Listener, server *serve.Server) error {
	informed := sync.OnceFunc(func() { close(c.versions.informed) })
	defer time.AfterFunc(informedWithin, informed).Stop()

	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	beside.Go(func() { c.follow(ctx, informed) })
	beside.Go(func() { c.listen(ctx) })
	counting, stopCounting := context.WithCancel(context.WithoutCancel(ctx)) // after the last response
	defer stopCounting()
	beside.Go(func() {
		c.meter.Run(counting, func() (uint64, uint64) { return server.Sent(), c.counter.Received() }, func() {}, c.config.Logger)
	})
	if c.fleet != nil {
		beside.Go(func() { c.checkIns(ctx, server) })
	}
	if c.ahead != nil {
		beside.Go(func() { c.ahead.run(ctx, func() bool { return c.meter.Standing().Spent }) })
	}
	beside.Go(func() { _ = c.board.Run(ctx) }) // what it can't save is fetched again
	beside.Go(func() {
		noPatches := func() error { return nil }
		c.board.Enforce(ctx, noPatches, func(err error) {
			c.report(&c.eraseProblem, "A takedown is in force, but its bytes may still be on disk", err)
		})
	})
	return serve.Run(ctx, listener, server)
}

// Close lets the data folder go.
func (c *Cache) Close() (err error) {
	if c.fleet != nil {
		c.fleet.origin.Close()
	}
	if c.stop != nil {
		c.stop()
		c.fetchingCheckpoint.running.Wait()
		c.fetchingList.running.Wait()
		c.fetcher.wait()
		c.versions.close()
		err = c.reader.Close()
	}
	return errors.Join(err, c.lock.Close())
}

// report sets a problem for the status, or clears it if err is nil, and logs its start.
func (c *Cache) report(problem *atomic.Pointer[string], what string, err error) {
	if err == nil {
		problem.Store(nil)
	} else if problem.Swap(new(what+": "+err.Error())) == nil {
		c.config.Logger.Warn(what, "cause", err)
	}
}

// node is a cache as a [serve.Node].
type node struct{ *Cache }

func (n node) Ready() error { return n.meter.Standing().Refusal() }

// Hold has nothing to add, since a session holds its version while it is read.
func (node) Hold(uint64) {}

func (n node) Latest(ctx context.Context, fresh bool) (uint64, error) {
	if fresh {
		return 0, errors.New("only the origin can tell the newest version")
	}
	if err := n.versions.awaitInformed(ctx); err != nil {
		return 0, errors.New("the cache is starting")
	}
	return n.board.State().Whole, nil
}

func (n node) Status() wire.Status {
	standing := n.meter.Standing()
	status := wire.Status{Role: "cache", FetchedBytes: n.fetched(), Problems: n.problems(), NoReaders: !n.canFetch() || standing.Spent}
	standing.AddTo(&status)
	if source := n.source.Load(); source != nil {
		status.Sources = []string{*source}
	}
	if n.fleet != nil {
		status.Name = n.fleet.name
		if problem := n.fleet.problem.Load(); problem != nil {
			status.Problems = append(status.Problems, *problem)
		}
	}
	return status
}

// fetched counts the bytes of objects since the start.
func (c *Cache) fetched() uint64 {
	if s := c.versions.newest(); s != nil {
		return s.Received()
	}
	return 0
}

func (c *Cache) problems() (problems []string) {
	for _, problem := range []*string{c.followProblem.Load(), c.eraseProblem.Load(), c.checkpointProblem.Load()} {
		if problem != nil {
			problems = append(problems, *problem)
		}
	}
	if failed := c.fetcher.failed.Load(); failed != nil && c.followProblem.Load() == nil {
		problems = append(problems, "Files can't be fetched: "+failed.err.Error())
	}
	if err := c.objects.failure.Load(); err != nil {
		problems = append(problems, "Files are passed on, but can't be kept: "+(*err).Error())
	}
	return problems
}
