// Package mirror keeps a copy of a repository up to date, and serves it.
//
// A mirror passes on each root as soon as it has verified it, and each object
// as soon as it has stored it. It offers a version to readers only once all of
// it is durable, switches to it in one step, and never switches back. Nothing
// that talks to the origin's control port, and no clean-up, stands between an
// announcement and that switch.
//
// A version passes through three goroutines, which meet at the [bulletin.Board]:
//
//  1. [Mirror.watch] hears its root from a source, and posts it as the board's Newest.
//  2. [Mirror.follow] wakes, fetches what the store lacks, commits the version, and
//     posts it as the board's Whole. That is the switch.
//  3. The server, in package serve, gives readers Whole as the latest version.
package mirror

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/quota"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/patch"
	"github.com/harborline/slipway/internal/transfer/push/feed"
	"github.com/harborline/slipway/internal/transfer/push/receive"
)

// Mirror is one mirror with its store open. Call either Serve or SyncOnce, and then Close.
type Mirror struct {
	name    string // of its key, if it has one
	config  Config
	log     *slog.Logger
	store   *store.Store
	board   *bulletin.Board
	sources *sources
	patches *patch.Follower
	expirer *expirer
	lease   *lease
	stager  *stager
	fence   *fence.Notice
	missed  missedOffers
	health  *health
	floor   *floor
	fleet   *membership // nil without a key
	server  *serve.Server
	reloads chan Config

	meter     *quota.Meter
	hours     atomic.Pointer[quota.Hours]
	quotaNews chan struct{}
	started   time.Time
	// startedEmpty says that the store had no version when it was opened.
	startedEmpty bool

	// informed is closed once the mirror has asked what it missed while it was stopped.
	informed chan struct{}
	// repairStarved tells the follower that a repair has found no room.
	repairStarved chan struct{}

	hub        *feed.Hub
	receiver   *receive.Receiver
	nodeChecks nodeChecks

	checkpoints  *checkpointFetcher
	witnesses    *witnesses
	pseudonym    string // its key's name for them, if it has one
	listOffers   chan listOffer
	awaitingNews atomic.Int32 // peers that have spoken of a version which the mirror has yet to hear
	// announced is when the watcher got the announcement that it is still working on, or nil.
	announced atomic.Pointer[time.Time]
}

// Open opens a mirror's store, creating it if need be. It uses no network.
func Open(c Config, log *slog.Logger) (*Mirror, error) {
	repo, err := c.loadRepo()
	if err != nil {
		return nil, err
	}
	m := &Mirror{config: c, log: log, health: &health{log: log}, listOffers: make(chan listOffer, 1)}
	m.informed = make(chan struct{})
	m.repairStarved = make(chan struct{}, 1)
	m.reloads = make(chan Config)
	if m.meter, err = quota.Open(c.Data, c.MonthlyLimit); err != nil {
		return nil, err
	}
	m.hours.Store(&c.SyncHours)
	m.quotaNews, m.started = make(chan struct{}, 1), time.Now()
	m.floor = openFloor(repo.RootKey, c.Data, log)
	if c.TrustOwnDisk {
		m.floor.trustDisk()
	}
	m.sources = newSources(repo, c.DownloadLimit, log)
	if c.relays() && !c.Once {
		m.sources.self = string(c.Advertise)
	}
	if len(c.Source) > 0 {
		m.sources.fix(c.Source)
	}
	if c.Key != "" && !c.Once {
		key, err := credential.Load(c.Key)
		if err != nil {
			return nil, err
		}
		m.name, m.pseudonym = key.Name, key.Pseudonym("watermark")
		m.sources.passes.key = key
		origin, err := control.Open(repo, c.Key, checkInTimeout)
		if err != nil {
			return nil, err
		}
		m.fleet = newMembership(origin)
	}
	m.store, err = store.Open(filepath.Join(c.Data, store.DirName), store.Options{Logger: log, DiskLimit: c.DiskLimit, KeepFree: c.KeepFree, MemoryBudget: c.storeMemory(), OpenPacks: serve.OpenPacks(), Refetches: !c.Once})
	if err != nil {
		return nil, err
	}
	if err := m.load(repo); err != nil {
		return nil, errors.Join(err, m.store.Close())
	}
	return m, nil
}

// load reads what earlier runs left in the store.
func (m *Mirror) load(repo config.Repo) error {
	owned, err := m.checkOwner(repo)
	if err != nil {
		return err
	}
	chain, err := repo.Chain()
	if err != nil {
		return err
	}
	if m.board, err = bulletin.Open(m.store, chain); err != nil {
		return err
	}
	m.board.KeepWarrantedOrders(credential.AdminKey(repo.Authority))
	m.fence = fence.OpenNotice(m.store, chain)
	m.checkpoints = newCheckpointFetcher(m.board, m.sources.origins)
	if !owned { // only now, since the board refuses another repository's origin
		if err := m.refuseOriginsStore(); err != nil {
			return err
		}
		if err := saveMeta(m.store, ownerKey, owner{repo.Name, repo.RootKey}); err != nil {
			return err
		}
	}
	if m.patches, err = patch.NewFollower(m.store, m.board, m.sources.pool, m.sources.ranked, m.log); err != nil {
		return err
	}
	m.patches.SlowMemory = m.config.patchMemory()
	m.hub = feed.NewHub(m.board)
	m.receiver = receive.New(m.store, m.board, m.hub, m.sources.pool, m.log)
	if m.lease, err = openLease(m.store); err != nil {
		return err
	}
	m.stager = newStager(m)
	if m.expirer, err = openExpirer(m.store); err != nil {
		return err
	}
	m.expirer.tagged = m.keepsTagged
	m.expirer.awaitsRecovery = func(version uint64) bool { return m.wasCutOff(version) || m.awaitsSaving(version) }
	if m.fleet != nil {
		if err := loadMeta(m.store, placementKey, &m.fleet.place); err != nil {
			return err
		}
		m.sources.advise(m.fleet.place.Sources, m.fleet.place.Plan)
	}
	m.startedEmpty = m.version() == 0
	m.floor.noteHeld(m.version())
	if m.witnesses, err = openWitnesses(m); err != nil {
		return err
	}
	m.reviewSources()
	return m.checkSeed()
}

// Close closes the store.
func (m *Mirror) Close() error {
	if m.fleet != nil {
		m.fleet.origin.Close()
	}
	m.patches.Close()
	m.sources.close()
	return m.store.Close()
}

// Serve answers readers on listener and follows the repository until ctx ends.
func (m *Mirror) Serve(ctx context.Context, listener net.Listener) error {
	if err := m.expirer.beginServing(); err != nil {
		return errors.Join(err, listener.Close())
	}
	m.expirer.told = m.toldVersion
	m.server = serve.New(serve.Config{
		Store: m.store, Board: m.board, Node: node{m}, Informed: m.informed, Hub: m.hub, Fence: m.pendingFence, OnFence: m.takeFence, Logger: m.log,
		Withholds: func() error { return m.meter.Standing().Refusal() },
		PublicURL: string(m.config.Advertise), ScratchDir: m.config.Data, Memory: m.config.Memory, HTTPS: m.config.HasTLS(), Tuning: m.config.tuning(), Settings: m.config.Settings,
	})
	m.log.Info("mirror started", "listen", listener.Addr().String(), "version", m.version())

	// All else outlasts the server, so that takedowns still arrive while downloads finish.
	stopping := ctx
	ctx, stopped := context.WithCancel(context.WithoutCancel(ctx))
	defer stopped()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer stopped()
		return m.serveUntil(ctx, stopping, listener)
	})
	group.Go(func() error { return m.store.Maintain(ctx) })
	m.sources.pool.SetRelays(m.config.relays())
	m.checkpoints.deferring.Store(m.fleet != nil && m.version() == 0 && m.board.State().Checkpoint == nil)
	fetchers := []func(context.Context){m.follow, m.stager.run, m.newTagKeeper().run}
	tasks := []func(context.Context){
		m.askWhatWasMissed,
		m.resolveDoubt,
		m.witnesses.run,
		func(ctx context.Context) { m.fetchBetweenPauses(ctx, fetchers...) },
		m.followMirrorList,
		m.fetchCheckpoints,
		m.watch,
		m.listenWhileStalled,
		m.followOffers,
		func(ctx context.Context) { m.nodeChecks.run(ctx, m.sources) },
		m.pollForNews,
		m.patches.Run,
		m.enforceTakedowns,
		m.keepSavingMissed,
		m.applyReloads,
		m.countTraffic,
		m.newHook().run,
		func(ctx context.Context) { _ = m.board.Run(ctx) }, // what it fails to save is heard again
		func(ctx context.Context) { m.expirer.run(ctx, m.health) },
		func(ctx context.Context) { transfer.Repair(ctx, m.store, repairSource{m}, m.log) },
	}
	if m.fleet != nil {
		tasks = append(tasks, m.timeNodes, m.takeShreds)
	} else {
		tasks = append(tasks, m.keepShowingWarrants)
	}
	for _, task := range tasks {
		group.Go(func() error { task(ctx); return nil })
	}
	defer m.witnesses.tellLast(context.WithoutCancel(ctx))
	return group.Wait()
}

// version is the newest version held whole, or 0.
func (m *Mirror) version() uint64 { return m.board.State().Whole }

// node is a Mirror as the HTTP reader sees it.
type node struct{ *Mirror }

// Ready refuses only past the monthly limit: a whole version is right for those who name it, however
// far behind the mirror is. It only waits after a start, to hear of what
// was taken down meanwhile.
func (n node) Ready() error {
	<-n.informed
	return n.meter.Standing().Refusal()
}

func (n node) Hold(version uint64) { n.expirer.hold(version) }

func (n node) Latest(ctx context.Context, fresh bool) (uint64, error) {
	if fresh {
		return 0, fail.As(fail.ErrUnavailable, "only the origin can tell which version is the very newest")
	}
	if n.fleet != nil {
		n.fleet.awaitFirstAdvice(ctx)
	}
	return n.offer()
}

// offer returns the version that readers are given as the current one.
func (m *Mirror) offer() (uint64, error) {
	// The switch is the commit, so it asks the store and not the board.
	return m.floor.admit(func() uint64 {
		root, _ := m.store.Newest()
		return root.Version
	})
}

func (n node) Status() wire.Status {
	status := n.health.status()
	if err := n.store.WhyFull(); err != nil && status.Progress != nil && !status.DiskFull { // the sync has yet to end
		status.DiskFull = true
		status.Problems = append(status.Problems, storing.failing(err))
	}
	if upkeep := n.store.Upkeep(); upkeep != "" {
		status.Problems = append(status.Problems, upkeep)
	}
	n.meter.Standing().AddTo(&status)
	status.Paused = n.whyPaused()
	status.Role = "mirror"
	status.Name = n.name
	status.FetchedBytes = n.sources.pool.Received() + n.sources.tagPool.Received()
	for _, source := range n.sources.ranked() {
		status.Sources = append(status.Sources, source.String())
	}
	if n.version() > 0 {
		version, err := n.offer()
		if err == nil {
			err = n.whyLatestLags(version)
		}
		if err != nil {
			status.Problems = append(status.Problems, err.Error())
		}
	}
	return status
}
