// Package origin is one node of the replicated origin: it takes publishes,
// agrees on versions with its peers, and serves them as a mirror would.
//
// What the nodes agree on is in package state. This package adds the disk and
// the network around it, and keeps these invariants:
//   - A tree is whole, synced and under a ref on a node before that node counts for
//     the log entry which names it. So an acknowledged version is whole on a majority.
//   - Publishes are checked and copied to a majority side by side, and while they
//     are uploaded. Only their turns against the head come one at a time, and they commit in groups.
//   - A node votes, publishes and answers only as package standing allows.
//
// A node is made of parts that each have one job. [newNode] connects them, and
// routes.go says which of them answers each call. From the bottom up:
//
//	replica         applies the log to the state, and has the store follow
//	gateway         admits callers on the leader, and proposes their commands
//	clock           holds the leader's time against the other members'
//	orderWatcher    takes takedown orders from any member, ahead of the log
//	uploadService   stores a publisher's objects
//	publishService  turns a publisher's changes into a version, by way of a publication,
//	                its draft, and a contender for the sequencer's turns
//	adminService    keys, grants, members, takedowns and searches of the record
//	registrar       takes mirrors' check-ins
//	lateReader      takes in checkpoints from before a recovery
//	preparer        rehearses the landing of each large stage that spreads
//	readAhead       reads such a stage back, so that its landing need not
//	returner        gets what a recovery missed from old nodes and mirrors, as a stage
//	announcer       signs heartbeats and the mirror list
//	expirer         counts the time that expires versions
//	archiver        writes the audit log
//	leadership      starts and stops the leader's duties
//	housekeeper     releases what is no longer needed
//
// The subpackages know nothing of these. docs/internals/architecture.md lists them.
//
// To follow a publish, read upload.go, publication.go, turns.go, and then [replica.Apply].
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/possession"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/origin/succession"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/uplink"
	"github.com/harborline/slipway/internal/store"
)

const logDirName = "log"

// A node holds the parts, routes calls to them, and is the [serve.Node] of the public port.
type node struct {
	config  Config
	log     *slog.Logger
	raft    *consensus.Node
	members *peer.Membership
	peers   *peer.Clients

	replica     *replica
	standing    *standing.Standing
	fence       *fence.Fence
	gateway     *gateway
	activity    *activity
	succession  *succession.Succession
	follower    *replication.Follower
	uploads     *uploadService
	publishes   *publishService
	metrics     *publishMetrics
	admin       *adminService
	registrar   *registrar
	expirer     *expirer
	leadership  *leadership
	housekeeper *housekeeper
	orders      *orderWatcher
	diskCheck   *diskCheck
	carried     *carriedWatermarks

	public        *serve.Server
	toPeers       http.Handler  // the other nodes' own reader, which the public can't crowd
	toUnconfirmed http.Handler  // the same without private objects, for a node that may have been removed
	toBackups     *serve.Server // which gives private objects too
	// calledAt is when a recovered origin last called this node, or when it had no need to.
	calledAt atomic.Pointer[time.Time]
	// background is the work on uploads that outlasts their calls.
	background sync.WaitGroup
}

// Run runs a node until ctx ends or it fails, and closes the host's listeners.
func Run(ctx context.Context, c Config, host Host) (err error) {
	defer host.Close()
	key, err := credential.Parse(c.Credential)
	if err != nil {
		return fail.As(fail.ErrUsage, "the node's credential: %w", err)
	}
	if key.Role != credential.Origin || key.Name != NodeName(c.ID) {
		return fail.As(fail.ErrUsage, "the credential is not that of origin node %d", c.ID)
	}
	asServer, serverErr := key.ServerTLS(c.Repo.Authority)
	asClient, clientErr := key.ClientTLS(c.Repo.Authority)
	toOldNodes, oldErr := key.ClientTLS(credential.WithRemovedNodes(c.Repo.Authority))
	if err := errors.Join(serverErr, clientErr, oldErr); err != nil {
		return err
	}

	started := answerWhileStarting(host.Public)
	defer started()
	health := disk.New(host.FS, host.Dir)
	objects, err := openStore(host.Dir, health.FS(), host.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, objects.Close()) }()
	peers := peer.NewClients(c.ID, asClient, host.Dial, uplink.RoundTrip, host.Logger)
	peers.OwnMirrors = wire.Literal(c.Repo.Mirrors)
	defer peers.Close()
	r, err := newReplica(c, host.Dir, objects, health, peers, host.Logger)
	if err != nil {
		return err
	}
	defer r.patches.Close()
	defer func() { _ = r.leases.SaveUsage() }() // a disk that refuses loses only the last few seconds of it
	raft, err := startLog(c, host, r)
	if err != nil {
		return err
	}
	noteIfRestored(objects, raft)
	r.commits.forgetThrough(math.MaxUint64) // those were only replayed

	group, ctx := errgroup.WithContext(ctx)
	n := newNode(ctx, c, host, r, raft)
	defer n.background.Wait()
	n.leadership.returner.toOldNodes, n.leadership.returner.ownKey = toOldNodes, key.Key

	public := started()
	group.Go(func() error { return serve.Run(ctx, public, n.public) })
	group.Go(func() error { return n.serveControl(ctx, host.Control, asServer) })
	group.Go(func() error { return objects.Maintain(ctx) })
	group.Go(func() error { return r.board.Run(ctx) })
	group.Go(func() error {
		<-ctx.Done()
		return raft.Close()
	})
	loops := []func(context.Context){
		n.leadership.run,
		n.leadership.disputeOldDisk,
		n.leadership.syncWithLeader,
		reportedTable.saver(n.registrar),
		relayTable.saver(n.registrar),
		n.registrar.records().run,
		n.registrar.late.run,
		n.housekeeper.run,
		n.housekeeper.compactLog,
		n.succession.WatchDisk,
		func(ctx context.Context) { n.fence.Watch(ctx, warnOnce(r.log, "this node has stopped working")) },
		func(ctx context.Context) { n.rescueIfUncalled(ctx, host.Dir) },
		n.gateway.clock.run,
		n.orders.run,
		func(ctx context.Context) { health.Watch(ctx, objects) },
		r.patches.Run,
		r.bundles.Run,
		n.gateway.endSteps,
		func(ctx context.Context) { r.enforceTakedowns(ctx, host.Dir) },
		r.repair,
		n.diskCheck.run,
		n.carried.keepSaved,
		n.inheritCarried,
		n.publishes.possession.ForgetEnded,
	}
	for _, loop := range loops {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// newNode connects a node's parts. running ends when the node stops.
func newNode(running context.Context, c Config, host Host, r *replica, raft *consensus.Node) *node {
	members := peer.NewMembership(raft, r.peers)
	n := &node{config: c, log: r.log, raft: raft, members: members, peers: r.peers, replica: r}
	compressors := &sync.Pool{New: func() any { return new(object.Compressor) }}
	checker := filecheck.New(r.store)
	probe := &memberProbe{replica: r, members: members, peers: r.peers}
	pusher := &replication.Pusher{Members: members, Clients: r.peers, Store: r.store}
	replicator := &replication.Leader{Members: members, Clients: r.peers, Pusher: pusher, Priority: r.inbox.Priority, Go: n.background.Go}

	n.fence = fence.New(fence.Node{
		Store: r.store, Board: r.board, Members: members, Peers: r.peers, Log: r.log, First: r.first,
		GrantedMirrors: r.grantedMirrors, Keys: r.keys, Founded: func() bool { return view(r, (*state.State).Founded) },
	})
	n.gateway = &gateway{raft: raft, replica: r, fence: n.fence, running: running, bulky: semaphore.NewWeighted(1), finders: semaphore.NewWeighted(findersAtOnce)}
	n.gateway.sequencer = sequencer.New(groupLog{replica: r, gateway: n.gateway, replicator: replicator})
	n.activity = &activity{disk: r.disk, head: r.head}
	n.expirer = &expirer{
		retention: time.Duration(c.Retention), replica: r, gateway: n.gateway,
		archiver: &archiver{replica: r, gateway: n.gateway, replicator: replicator},
	}
	n.succession = &succession.Succession{
		Raft: raft, Members: members, Peers: r.peers, Redirect: n.gateway.redirect, AfterFailure: 2*firstTick + peer.Timeout,
		Running: running, Log: r.log, Disk: r.disk, Leases: r.leases, CPUShare: host.CPUShare, StarvedMoves: succession.NewStarvedMoves(),
	}
	n.gateway.clock = &clock{own: host.Now, headStamp: func() int64 { return r.head().Stamp }, succession: n.succession, others: map[*control.Client]reading{}}
	n.follower = &replication.Follower{Members: members, Fetcher: r.fetcher, Inbox: r.inbox, Leases: r.leases, Keep: r.keepPrefetched}
	n.uploads = &uploadService{
		gateway: n.gateway, succession: n.succession, activity: n.activity, store: r.store, leases: r.leases, possession: possession.New(r.store, r.leases),
		priority: replicator.Priority, compressors: compressors, calls: perPublisher{limit: uploadsAtOnce}, hints: perPublisher{limit: hintsAtOnce},
	}
	n.publishes = &publishService{
		config: c, spoolDir: host.Dir, gateway: n.gateway, fence: n.fence, succession: n.succession, activity: n.activity,
		replica: r, members: members, replicator: replicator, checker: checker, compressors: compressors,
		calls: perPublisher{limit: publishesAtOnce}, turns: perPublisher{limit: publishesAtOnce},
		possession: n.uploads.possession, stageChecker: newStageChecker(r, n.activity, host.Dir),
	}
	n.uploads.stages = newStageReader(n.publishes)
	n.admin = &adminService{config: c, raft: raft, gateway: n.gateway, replica: r, activity: n.activity, probe: probe, succession: n.succession, publishes: n.publishes, keyChanges: perPublisher{limit: 1}}
	n.registrar = &registrar{dir: host.Dir, address: c.Address(), gateway: n.gateway, replica: r, members: members, peers: r.peers}
	n.registrar.late = &lateReader{gateway: n.gateway, replica: r, shown: make(chan lateOffer, mirrorsSurveyed)}
	n.registrar.returner = newReturner(n.publishes, n.registrar.late)
	n.leadership = &leadership{
		config: c, raft: raft, members: members, replica: r, gateway: n.gateway, probe: probe,
		succession: n.succession, registrar: n.registrar, expirer: n.expirer, checker: checker,
		replicator: replicator, moves: newMoveLimit(), returner: n.registrar.returner, publishes: n.publishes,
	}
	n.orders = &orderWatcher{raft: raft, probe: probe, replica: r, members: members, leadership: n.leadership, asked: make(chan struct{})}
	n.housekeeper = &housekeeper{retention: time.Duration(c.Retention), raft: raft, replica: r}
	n.diskCheck = newDiskCheck(r, raft.QuickRestart())
	n.carried = loadCarriedWatermarks(r.store)
	n.standing = n.newStanding()
	n.gateway.standing = n.standing

	registry := prometheus.NewRegistry()
	n.metrics = newPublishMetrics(n.publishes, registry)
	n.uploads.metrics = n.metrics
	n.public = serve.New(serve.Config{
		Store: r.store, Board: r.board, Node: n, Informed: n.orders.asked, Silenced: n.gate(standing.Announce), SettleDates: n.settleDates, Carried: n.carried.table,
		HasExpired: func(version uint64) bool { return r.retainedAhead().skips(version) },
		IsPublic:   r.store.IsPublic, Withholds: n.gate(standing.ServeObjects), Hub: r.bundles.Hub, Fence: n.fence.KeyList, OnWarrants: n.registrar.late.takeWarrants, Logger: r.log, Registry: registry,
		PublicURL: cmp.Or(c.Advertise, "http://"+c.Address()), Fleet: n.registrar.view, ScratchDir: host.Dir, Tuning: serve.Tuning{UploadLimit: c.UploadLimit}, Settings: c.Settings,
	})
	n.toPeers = stagesLast(replicator.Priority, n.public.ForPeers(nil))
	n.toUnconfirmed = n.public.ForPeers(r.store.IsPublic)
	replicator.MakeRoom = n.public.MakeRoom
	n.toBackups = serve.New(serve.Config{Store: r.store, Board: r.board, Node: n, Informed: n.orders.asked, Withholds: n.gate(standing.ServeObjects), Logger: r.log})
	return n
}

func openStore(dir string, fs store.FS, log *slog.Logger) (*store.Store, error) {
	const ownerOnly = 0o700 // the log holds the online key
	if err := errors.Join(durable.MkdirAll(dir, ownerOnly), durable.MkdirAll(filepath.Join(dir, logDirName), ownerOnly)); err != nil {
		return nil, err
	}
	if err := durable.MkdirPrivate(filepath.Join(dir, store.DirName)); err != nil { // it holds the stages
		return nil, err
	}
	return store.Open(filepath.Join(dir, store.DirName), store.Options{Logger: log, MemoryBudget: 96 << 20, TakesUploads: true, FS: fs})
}

// startLog starts Raft, with the replica as its state machine.
func startLog(c Config, host Host, r *replica) (*consensus.Node, error) {
	cfg := c.logConfig(host.Dir, host.Logger)
	cfg.MarkDir = host.MarkDir
	cfg.Client = r.peers.HTTP
	cfg.TrustOwnDisk = c.TrustOwnDisk
	cfg.Identify = nodeID
	raft, err := consensus.Start(cfg, r)
	if errors.Is(err, consensus.ErrOtherCluster) {
		return nil, fmt.Errorf("%s: %w; if a recovery on this folder was interrupted, run it again; after one, start this node with its old config: "+
			"it gives back any version that the recovery lacks, and says when to go on with an empty folder", host.Dir, err)
	}
	return raft, err
}

func (c Config) logConfig(dir string, log *slog.Logger) consensus.Config {
	cfg := consensus.Config{ID: c.ID, Cluster: c.Cluster, Dir: filepath.Join(dir, logDirName), Logger: log}
	for _, m := range c.Members {
		cfg.Members = append(cfg.Members, peer.ToLog(m))
	}
	return cfg
}

// warnOnce returns a function that logs a repeated task's error, unless it is the same as last time.
func warnOnce(log *slog.Logger, what string) func(context.Context, error) {
	var last string
	return func(ctx context.Context, err error) {
		if err == nil {
			last = ""
		} else if ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			log.Warn(what, "error", err)
		}
	}
}
