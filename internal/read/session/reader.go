// Package session reads a repository from servers that it doesn't trust.
//
// A [Reader] opens sessions, and a [Session] reads one version. They keep
// these invariants:
//
//   - Every byte handed out is reached by hashes from the session's one
//     verified root, whichever server sent it.
//   - The highest verified root, the floor, is on disk before a session opens.
//     It never falls, and only a version that the caller names may be below it.
//   - Only a verified manifest proves a path absent. What one server lacks,
//     spoils or calls expired is asked of the others.
//   - The origin is asked only for what no mirror gave, and to hold a version
//     that is near its expiry.
//
// Since nothing rests on which server answers, choosing them is only a matter of
// speed. Package serverset explains how it is done.
package session

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/diskcache"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/read/session/silence"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	defaultTimeout = 30 * time.Second
	// closeGrace is how long Close lets background work finish.
	closeGrace = time.Second
)

var sharedHTTPClient = sync.OnceValue(wire.NewHTTPClient)

// Options configures a Reader. Only Repo is required.
type Options struct {
	Repo config.Repo
	// StateDir is the client's memory; see [StateDir] for the default.
	StateDir string
	// Mirrors, if any, are the only servers used, in this order.
	Mirrors []string
	// HTTPSOnly passes over mirrors that have a plain HTTP address, and keeps all
	// such servers out of [Session.Holders].
	HTTPSOnly  bool
	HTTPClient *http.Client
	// Timeout is how long a read goes on with no byte from any server; by default 30 s.
	Timeout time.Duration
	// Logger gets warnings, such as of a stale heartbeat. Nil discards them.
	Logger *slog.Logger
	// ShareMemory gives all sessions one cache in memory, in place of one each.
	ShareMemory bool
	// EveryKeyList is for a server, which must pass all of them on. Others fetch only the newest.
	EveryKeyList bool
}

// Reader opens sessions on one repository. It is safe for concurrent use, also
// beside other processes with the same state folder.
type Reader struct {
	opts      Options
	state     *state
	floor     floor
	chooser   *serverset.Chooser
	cache     *diskcache.Cache
	takedowns *takedowns
	pool      *fetch.Pool
	lastByte  *silence.Transport
	confined  *http.Client                       // for addresses that mirrors may have chosen
	named     map[string]*http.Client            // likewise, for each of opts.Mirrors
	trusting  func(named ...string) *http.Client // makes those
	shared    *memory                            // nil unless sessions share one

	// background is work that no caller waits for.
	background    sync.WaitGroup
	backgroundCtx context.Context
	stop          context.CancelFunc

	mu     sync.Mutex
	closed bool
	listed *mirrorList // nil until read from disk or fetched
}

// Open reads the client's state. It contacts no server.
func Open(o Options) (*Reader, error) {
	for _, mirror := range o.Mirrors {
		if err := trust.CheckURL(mirror); err != nil {
			return nil, fail.As(fail.ErrUsage, "mirror: %w", err)
		}
	}
	if o.HTTPSOnly && len(o.Mirrors) > 0 {
		o.Mirrors = slices.DeleteFunc(slices.Clone(o.Mirrors), serverset.IsPlain)
		if len(o.Mirrors) == 0 {
			return nil, fail.As(fail.ErrUsage, "only HTTPS is allowed, and none of the named mirrors has an HTTPS address")
		}
	}
	o.Timeout = cmp.Or(o.Timeout, defaultTimeout)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	metered := *cmp.Or(o.HTTPClient, sharedHTTPClient())
	lastByte := silence.NewTransport(cmp.Or(metered.Transport, http.DefaultTransport))
	metered.Transport = fetch.Transport(lastByte, 0)
	o.HTTPClient = &metered
	state, err := openState(o.StateDir, o.Repo, o.EveryKeyList)
	if err != nil {
		return nil, err
	}
	takedowns, err := loadTakedowns(state.path(takedownsFile), metered.Transport)
	if err != nil {
		return nil, err
	}
	metered.Transport = takedowns
	r := &Reader{
		opts:      o,
		lastByte:  lastByte,
		state:     state,
		takedowns: takedowns,
		floor:     state.floor(),
		cache:     diskcache.New(state.path("cache-1"), diskcache.Capacity),
		pool:      fetch.NewPool(fetch.PoolOptions{Eager: true, Logger: o.Logger}),
		named:     map[string]*http.Client{},
	}
	r.chooser = serverset.NewChooser(state.path("latency"), serverset.Options{Repo: o.Repo, Named: o.Mirrors, HTTPSOnly: o.HTTPSOnly, Connect: r.servers})
	trusted := slices.Concat(o.Repo.OriginURLs(), wire.Literal(o.Repo.Mirrors))
	r.trusting = func(named ...string) *http.Client { return wire.Confine(&metered, o.Repo.Origins, trusted, named...) }
	r.confined = r.trusting()
	for _, mirror := range o.Mirrors {
		r.named[strings.TrimRight(mirror, "/")] = r.trusting(mirror)
	}
	if o.ShareMemory {
		r.shared = newMemory()
	}
	r.backgroundCtx, r.stop = context.WithCancel(context.Background())
	return r, nil
}

// Close ends background work. Sessions should be closed first.
func (r *Reader) Close() error {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	defer time.AfterFunc(closeGrace, r.stop).Stop()
	r.background.Wait()
	r.stop()
	return r.cache.Close()
}

// inBackground runs work in the background, and reports false if the reader is closed.
func (r *Reader) inBackground(work func(context.Context)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.background.Go(func() { work(r.backgroundCtx) })
	}
	return !r.closed
}

// Floor returns the highest root that this client has seen. Its Version is 0
// if there is none.
func (r *Reader) Floor() (trust.SignedRoot, error) { return r.floor.highest() }

// RaiseFloor verifies a signed root, such as a publish's acknowledgement, and
// makes sure that no later session opens below it.
func (r *Reader) RaiseFloor(ctx context.Context, note []byte) (trust.SignedRoot, error) {
	root, err := r.state.chain().OpenRoot(note)
	if isUnknownKey(err) {
		root, _, err = hedge.First(ctx, r.known().Waves(), func(ctx context.Context, c *wire.Client) (trust.SignedRoot, error) {
			return r.openRoot(ctx, c, note)
		})
	}
	if err != nil {
		return root, err
	}
	if _, err = r.raise(root); isFull(err) {
		if r.state.saveKeys() != nil || r.floor.saveInReserve(root) != nil {
			_ = os.Remove(r.floor.reserve) // there may be none
		}
		_, err = r.raise(root)
	}
	return root, err
}

// raise makes a verified root the floor if it is higher, and returns the floor.
// On a full disk it takes the cache's room.
func (r *Reader) raise(root trust.SignedRoot) (trust.SignedRoot, error) {
	floor, err := r.saveRoot(root)
	if isFull(err) && r.cache.Empty() == nil {
		floor, err = r.saveRoot(root)
	}
	if isFull(err) { // only a higher root must be saved
		if known, _ := r.floor.highest(); known.Version > root.Version || known.Root == root.Root {
			return known, nil
		}
	}
	return floor, err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (r *Reader) saveRoot(root trust.SignedRoot) (trust.SignedRoot, error) {
	if err := r.state.saveKeys(); err != nil {
		return trust.SignedRoot{}, err
	}
	return r.floor.raise(root)
}
