package redirector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/redirector/peers"
	"github.com/harborline/slipway/internal/read/redirector/pool"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// spreadFor is how long a new version may wait for half of the fleet's weight, so that the first mirror to have it doesn't get everybody.
	spreadFor = 10 * time.Second
	// hearAllFor is how long a start waits for every server's version, since its own floor may come from an old disk.
	hearAllFor = 2 * time.Second
	// startWait is how long a request waits for the first version.
	startWait = missTimeout
	// followAgainAfter spaces the attempts at work that a version needs.
	followAgainAfter = 5 * time.Second
	// The version on offer is reconsidered at most every leastPause, and at least every longestPause.
	leastPause   = 10 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

var errNoVersion = errors.New("nothing has been published yet, or no server that has a version answers")

// An offer is the version that a new visit gets. It is never below the floor for longer than it takes to open that.
// Until somebody takes it, it is above the floor, and is withdrawn if the servers that have it fail.
type offer struct {
	server  *serve.Server
	mirrors *pool.Pool
	floor   *peers.Floor
	stock   *stock
	logger  *slog.Logger
	current atomic.Pointer[offered]
	problem atomic.Pointer[string]
	// seen has when each newer version was first heard of. Only run uses it.
	seen map[uint64]time.Time
}

// offered never changes.
type offered struct {
	trust.SignedRoot // zero before the first
	// hidden are the paths of its tree that routes hide.
	hidden   []string
	replaced chan struct{}
}

func newOffer(server *serve.Server, mirrors *pool.Pool, floor *peers.Floor, stock *stock, logger *slog.Logger) *offer {
	o := &offer{server: server, mirrors: mirrors, floor: floor, stock: stock, logger: logger, seen: map[uint64]time.Time{}}
	o.current.Store(&offered{replaced: make(chan struct{})})
	return o
}

func (o *offer) version() uint64 { return o.current.Load().Version }

// take raises the floor to the version on offer, for a reader who may be given that.
func (o *offer) take() {
	_ = o.floor.Raise(o.version()) // it has been reserved, and otherwise the reader gets the floor's
}

// hasIndexes reports whether those of a version are at a live server, or in stock.
func (o *offer) hasIndexes(version uint64, live []pool.Holding) bool {
	return highest(live) >= version || len(live) > 0 && o.stock.version.Load() == version
}

func highest(live []pool.Holding) (version uint64) {
	for _, h := range live {
		version = max(version, h.Root.Version)
	}
	return version
}

// await returns the version on offer, and waits a little for the first.
func (o *offer) await(ctx context.Context) (*offered, error) {
	current := o.current.Load()
	if current.Version != 0 {
		return current, nil
	}
	select {
	case <-current.replaced:
		return o.current.Load(), nil
	case <-time.After(startWait):
	case <-ctx.Done():
	}
	return nil, serve.Unavailable(errNoVersion)
}

// follow does some work for each version on offer, and again while that fails, until ctx ends.
func (o *offer) follow(ctx context.Context, work func(trust.SignedRoot) (done bool)) {
	for ctx.Err() == nil {
		current := o.current.Load()
		var retry <-chan time.Time
		if current.Version != 0 && !work(current.SignedRoot) {
			retry = time.After(followAgainAfter)
		}
		select {
		case <-current.replaced:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// root returns a version's root. The client hasn't named that version, so whatever is wrong with it is a 503.
func (o *offer) root(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	if current := o.current.Load(); current.Version == version {
		return current.SignedRoot, nil
	}
	root, release, err := o.server.Acquire(ctx, strconv.FormatUint(version, 10))
	if err != nil {
		return root, unreadable(version, err)
	}
	release() // the cache keeps it open
	return root, nil
}

func unreadable(version uint64, cause error) error {
	err := fmt.Errorf("version %d can't be read: %s", version, cause.Error())
	if serve.IsGone(cause) {
		err = fmt.Errorf("version %d: %w", version, errExpired)
	}
	return serve.Unavailable(err)
}

var errExpired = errors.New("it has expired")

// run keeps the offer current until ctx ends.
func (o *offer) run(ctx context.Context) {
	defer o.stock.fetching.Wait()
	for began := time.Now(); delay.For(ctx, leastPause); {
		live, complete := o.mirrors.Survey()
		if complete || o.version() != 0 || time.Since(began) > hearAllFor {
			o.report(ctx, o.moveTo(ctx, o.next(ctx, live)))
		}
		select {
		case <-o.mirrors.News():
		case <-o.floor.Raised():
		case <-o.stock.news:
		case <-time.After(longestPause):
		case <-ctx.Done():
		}
	}
}

// next returns the version to offer, but for the floor.
func (o *offer) next(ctx context.Context, live []pool.Holding) uint64 {
	current := o.version()
	allowed := o.stock.allow(ctx, current, max(o.choose(slices.Clone(live), time.Now()), o.floor.Version()), live)
	if len(live) > 0 && highest(live) < current { // even with its indexes in stock, its new packages can't be had
		return highest(live)
	}
	return max(allowed, current)
}

// choose returns the highest version that a live server holds, and that has spread or has had its time to.
// Mirrors that are behind the version on offer have no say. At a start, any version will do.
func (o *offer) choose(live []pool.Holding, now time.Time) uint64 {
	current := o.version()
	live = slices.DeleteFunc(live, func(h pool.Holding) bool { return h.Root.Version < current })
	slices.SortFunc(live, func(a, b pool.Holding) int { return cmp.Compare(b.Root.Version, a.Root.Version) })
	maps.DeleteFunc(o.seen, func(version uint64, _ time.Time) bool { return version <= current })
	var total float64
	for _, h := range live {
		total += h.Weight
		if _, known := o.seen[h.Root.Version]; !known && h.Root.Version > current {
			o.seen[h.Root.Version] = now
		}
	}
	// Under a stream of publishes, the servers may all have moved on from the version whose time is up.
	var overdue uint64
	for version, at := range o.seen {
		if now.Sub(at) >= spreadFor {
			overdue = max(overdue, version)
		}
	}
	var ahead float64
	for _, h := range live {
		if ahead += h.Weight; current == 0 || 2*ahead >= total {
			return max(h.Root.Version, min(overdue, live[0].Root.Version))
		}
	}
	return current
}

// moveTo offers a version, or the floor if that is higher.
func (o *offer) moveTo(ctx context.Context, version uint64) error {
	version = max(version, o.floor.Version())
	if version == o.version() {
		return nil
	}
	root, err := o.root(ctx, version)
	if err != nil {
		return err
	}
	next := &offered{SignedRoot: root, replaced: make(chan struct{})}
	for _, name := range ownPaths {
		entry, err := o.server.Find(ctx, root, name)
		if err != nil && version > o.floor.Version() {
			return err
		}
		if entry.Kind == manifest.File || entry.Kind == manifest.Dir && strings.HasSuffix(name, "/") {
			next.hidden = append(next.hidden, name)
		}
	}
	if err := o.floor.Reserve(version); err != nil && version > o.version() {
		return err
	}
	old := o.current.Swap(next)
	close(old.replaced)
	if len(next.hidden) > 0 && !slices.Equal(next.hidden, old.hidden) {
		o.logger.Warn("the redirector's own URLs hide paths of the tree, which can be read only under /v/VERSION/", "paths", next.hidden)
	}
	return nil
}

func (o *offer) report(ctx context.Context, err error) {
	const what = "A newer version can't be offered"
	if err == nil {
		o.problem.Store(nil)
	} else if ctx.Err() == nil && o.problem.Swap(new(what+": "+err.Error())) == nil {
		o.logger.Warn(what, "cause", err)
	}
}
