// Package origin is one node of the replicated origin: it takes publishes,
// agrees on versions with its peers, and serves them as a mirror would.
//
// What the nodes agree on is in package state. This package adds the disk and
// the network around it, and keeps these invariants:
//   - A tree is whole, synced and pinned on a node before that node counts for
//     the log entry which names it. So an acknowledged version is whole on a majority.
//   - Publishes are checked and copied to a majority side by side, and while they
//     are uploaded. Only the last step, against the head, is taken one at a time.
//   - A node that is not proven offers no version, and takes no publish.
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
)

const logDirName = "log"

// Options says where a node keeps its data and takes its connections.
type Options struct {
	Dir string
	// MarkDir is for tests: see [consensus.Config].
	MarkDir string
	// FS is for tests: see [store.Options].
	FS store.FS
	// Dial is for tests. It connects to the other nodes.
	Dial Dial
	Listeners
	Logger *slog.Logger
}

// Dial is like [net.Dialer.DialContext].
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// Listeners are a node's two ports.
type Listeners struct{ Public, Control net.Listener }

// Listen opens the public port at address, and the TLS port after it.
func Listen(address string) (l Listeners, err error) {
	if l.Public, err = net.Listen("tcp", address); err != nil {
		return l, err
	}
	if l.Control, err = net.Listen("tcp", config.ControlAddr(l.Public.Addr().String())); err != nil {
		return l, errors.Join(err, l.Public.Close())
	}
	return l, nil
}

// Close closes both ports.
func (l Listeners) Close() {
	l.Public.Close()
	l.Control.Close()
}

type node struct {
	*replica
	config  Config
	dir     string
	raft    *consensus.Node
	running context.Context // ends when the node stops

	toPeers               *serve.Server          // the other nodes' own reader, which the public can't crowd
	peerReads             atomic.Uint64          // counts its answers
	serial                chan struct{}          // held while a publish is judged against the head and committed
	resume                atomic.Pointer[func()] // frees serial, if it is held for a rotation
	uploading, publishing slots
	holds                 holds
	fence                 fence
	checker               *checker
	compressors           sync.Pool
	// background is the work on uploads that outlasts their calls.
	background sync.WaitGroup
	// preparing counts the steps of publishes that are under way on this node.
	preparing atomic.Int64

	standing atomic.Pointer[consensus.Status]
	term     atomic.Pointer[term] // set while this node leads
}

// Run runs a node until ctx ends or it fails, and closes its listeners.
func Run(ctx context.Context, c Config, o Options) (err error) {
	defer o.Close()
	key, err := credential.Parse(c.Credential)
	if err != nil {
		return fail.As(fail.ErrUsage, "the node's credential: %w", err)
	}
	if key.Role != credential.Origin || key.Name != NodeName(c.ID) {
		return fail.As(fail.ErrUsage, "the credential is not that of origin node %d", c.ID)
	}
	asServer, serverErr := key.ServerTLS(c.Repo.Authority)
	asClient, clientErr := key.ClientTLS(c.Repo.Authority)
	if err := errors.Join(serverErr, clientErr); err != nil {
		return err
	}
	objects, err := openStore(o.Dir, o.FS, o.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, objects.Close()) }()
	peers := newPeers(c.ID, asClient, o.Dial, o.Logger)
	defer peers.close()
	r, err := newReplica(c, objects, peers, o.Logger)
	if err != nil {
		return err
	}

	defer r.patches.Close()
	r.disk.fs = cmp.Or(o.FS, store.OS)

	logConfig := c.logConfig(o.Dir, o.Logger)
	logConfig.MarkDir = o.MarkDir
	logConfig.Client = peers.http
	logConfig.Identify = nodeID
	raft, err := consensus.Start(logConfig, r)
	if errors.Is(err, consensus.ErrOtherCluster) {
		return fmt.Errorf("%s: %w; after a recovery, every node but the survivor starts with an empty folder", o.Dir, err)
	} else if err != nil {
		return err
	}
	ctx, stop := afterLeaving(ctx, raft)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	n := &node{replica: r, config: c, dir: o.Dir, raft: raft, running: ctx, serial: make(chan struct{}, 1), holds: holds{versions: map[uint64]bool{}}}
	n.checker = newChecker(objects)
	n.compressors.New = func() any { return new(object.Compressor) }
	n.uploading.each = uploadsAtOnce
	n.publishing.each = publishesAtOnce
	defer n.background.Wait()
	n.observe()
	n.loadFence()
	public := serve.New(serve.Config{
		Store: objects, Board: r.board, Node: n, Logger: o.Logger, Registry: prometheus.NewRegistry(),
		PublicURL: "http://" + c.Address(), Fleet: n.fleetView, UploadLimit: c.UploadLimit, Settings: c.Settings,
	})
	n.toPeers = public.ForPeers()

	group.Go(func() error { return serve.Run(ctx, o.Public, public) })
	group.Go(func() error { return n.serveControl(ctx, o.Control, asServer) })
	group.Go(func() error { <-ctx.Done(); return raft.Close() })
	group.Go(func() error { return objects.Maintain(ctx) })
	group.Go(func() error { return r.board.Run(ctx) })
	for _, loop := range []func(context.Context){n.followStanding, n.followLeader, n.keepHouse, n.compactLog, n.watchDisk, r.patches.Run, n.enforceTakedowns, n.watchForRecovery, func(ctx context.Context) {
		transfer.Repair(ctx, objects, peers.pool, o.Logger)
	}} {
		group.Go(func() error { loop(ctx); return nil })
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func openStore(dir string, fs store.FS, log *slog.Logger) (*store.Store, error) {
	if err := errors.Join(durable.MkdirAll(dir, 0o700), durable.MkdirAll(filepath.Join(dir, logDirName), 0o700)); err != nil {
		return nil, err // the log holds the online key
	}
	return store.Open(filepath.Join(dir, store.DirName), store.Options{Logger: log, MemoryBudget: 96 << 20, FS: fs})
}

func (c Config) logConfig(dir string, log *slog.Logger) consensus.Config {
	cfg := consensus.Config{ID: c.ID, Cluster: c.Cluster, Dir: filepath.Join(dir, logDirName), Logger: log}
	for _, m := range c.Members {
		cfg.Members = append(cfg.Members, toPeer(m))
	}
	return cfg
}

// every calls work now and then at intervals, until ctx ends.
func every(ctx context.Context, interval time.Duration, work func()) {
	for ok := true; ok; ok = delay.For(ctx, interval) {
		work()
	}
}
