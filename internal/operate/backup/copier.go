package backup

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	leaseName  = "backup"
	retryPause = time.Second
	// versionsAtOnce is how many older versions share their round trips, and one sync of the disk.
	versionsAtOnce = 64
)

// A copier makes a store hold the refs that the origin has, and no others.
type copier struct {
	Options
	store *store.Store
	pool  *fetch.Pool
	// held is the inventory of the last run that ended.
	held control.Inventory
	// tried is the origin's state at the last try, and earlier what stands in for the parts that the store lacks.
	tried, earlier state.Unmirrored
	pruned         prunedVolumes // at the last try
}

func newCopier(s *store.Store, last contents, o Options) *copier {
	urls, transport := o.Origin.BackupURLs()
	client := &http.Client{Transport: fetch.Transport(transport, 0)}
	var sources []fetch.Source
	for _, url := range urls {
		sources = append(sources, wire.NewClient(url, client))
	}
	pool := fetch.NewPool(fetch.PoolOptions{})
	pool.SetSources(sources)
	o.Progress = cmp.Or(o.Progress, new(Progress))
	return &copier{Options: o, store: s, pool: pool, held: last.Origin, earlier: last.Earlier}
}

// run copies until the store lacks nothing. Trees may expire or lose a file to a takedown
// meanwhile, so each try has a new inventory. If the tries get nowhere, the newest version will do.
func (c *copier) run(ctx context.Context) (_ contents, err error) {
	if c.tried, err = unmirroredOf(c.held); err != nil {
		return contents{}, err
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	go c.logProgress(running)
	if err := c.store.Lease(leaseName); err != nil {
		return contents{}, err
	}
	if c.Repair {
		if err := c.store.Verify(ctx, func(store.Problem) {}); err != nil && !errors.Is(err, fail.ErrCorrupt) {
			return contents{}, err
		}
	}
	var stuckOn object.ID
	var stuckSince time.Time
	for {
		origin, err := c.readInventory(ctx)
		if err != nil {
			return contents{}, err
		}
		err = c.copy(ctx, origin)
		if err == nil && holds(c.store, origin.head()) {
			// Any that are left expired before their roots were read.
			origin.Versions = c.store.VersionNumbers()
			return c.finish(ctx, origin.Inventory)
		}
		if err == nil {
			delay.For(ctx, retryPause)
			continue
		}
		incomplete, ok := errors.AsType[*fetch.IncompleteError](err)
		if !ok {
			return contents{}, err
		}
		if !slices.Contains(incomplete.IDs, stuckOn) {
			stuckOn, stuckSince = incomplete.IDs[0], time.Now()
		}
		if time.Since(stuckSince) >= c.Timeout {
			if !holds(c.store, origin.head()) {
				return contents{}, err
			}
			return c.finish(ctx, origin.Inventory)
		}
		delay.For(ctx, retryPause)
		c.pool.ResetBackoffs()
	}
}

func (c *copier) logProgress(ctx context.Context) {
	for c.Logger != nil && delay.For(ctx, logEvery) {
		c.Logger.Info("the backup goes on", "progress", c.Progress.String())
	}
}

func (c *copier) readInventory(ctx context.Context) (inventory, error) {
	reply, err := c.Origin.Inventory(ctx)
	if err != nil {
		return inventory{}, err
	}
	origin, err := openInventory(c.Repo, reply)
	if err != nil {
		return inventory{}, err
	}
	return origin, origin.continues(c.held)
}

// copy goes on past a tree that can't be had, and returns the first such failure.
func (c *copier) copy(ctx context.Context, origin inventory) (incomplete error) {
	if err := c.store.Withdraw(origin.says.Takedowns.Orders); err != nil {
		return err
	}
	// A run that didn't end may have copied another history, or another repository.
	unsure := slices.DeleteFunc(c.store.VersionNumbers(), func(v uint64) bool { return lists(c.held, v) })
	if err := c.store.Drop(unsure...); err != nil {
		return err
	}
	wanted := slices.DeleteFunc(slices.Clone(origin.Versions), func(v uint64) bool { return holds(c.store, v) })
	slices.Reverse(wanted)
	newest := min(len(wanted), 1)

	c.pruned = prunedVolumes{}
	var steps []func() error
	for _, ref := range origin.Refs { // first, since the origin keeps a replaced one only briefly
		steps = append(steps, func() error { return c.copyOrPrune(ctx, ref, origin.unmirrored.Record.Closed) })
	}
	steps = append(steps, func() error { return c.copyVersions(ctx, origin.chain, wanted[:newest]) })
	for older := range slices.Chunk(wanted[newest:], versionsAtOnce) {
		steps = append(steps, func() error { return c.copyVersions(ctx, origin.chain, older) })
	}
	steps = append(steps, func() error { return c.expireAndRepair(ctx, origin) })
	for _, step := range steps {
		err := step()
		if _, ok := errors.AsType[*fetch.IncompleteError](err); ok {
			incomplete = cmp.Or(incomplete, err)
		} else if err != nil {
			return err
		}
	}
	return incomplete
}

func (c *copier) copyRef(ctx context.Context, ref refs.Ref) error {
	if err := transfer.Sync(ctx, c.store, c.pool, ref.Tree, transfer.SyncOptions{Fetched: &c.Progress.fetched}); err != nil {
		return err
	}
	return c.store.AddRefs(ref)
}

// copyVersions keeps those that it got before any failure.
func (c *copier) copyVersions(ctx context.Context, chain *trust.Chain, versions []uint64) error {
	notes, err := control.ReadRoots.Do(ctx, c.Origin, versions)
	if err != nil {
		return err
	}
	roots := make([]trust.SignedRoot, len(notes))
	trees := make([]object.ID, len(notes))
	for i, note := range notes {
		if roots[i], err = chain.OpenRoot(note); err != nil {
			return err
		}
		trees[i] = roots[i].Tree
	}
	if _, hasOne := c.store.Newest(); !hasOne && len(roots) > 0 {
		c.Progress.head.Store(roots[0].Size)
	}
	if len(trees) > 1 {
		transfer.Gather(ctx, c.store, c.pool, trees)
	}
	for i, tree := range trees {
		if err := transfer.Sync(ctx, c.store, c.pool, tree, transfer.SyncOptions{Fetched: &c.Progress.fetched}); err != nil {
			return cmp.Or(c.store.CommitAll(roots[:i]), err)
		}
	}
	return c.store.CommitAll(roots)
}

// expireAndRepair expires first, since the origin has no objects for what it has expired.
func (c *copier) expireAndRepair(ctx context.Context, origin inventory) error {
	expired := slices.DeleteFunc(c.store.VersionNumbers(), func(v uint64) bool { return lists(origin.Inventory, v) })
	if err := c.store.Drop(expired...); err != nil {
		return err
	}
	c.earlier = standIns(c.store, origin.unmirrored, []state.Unmirrored{c.tried, c.earlier})
	c.tried = origin.unmirrored
	needed := slices.Concat(c.pruned.inPlaceOf(origin.Refs), c.earlier.Refs())
	for _, ref := range c.store.Refs() {
		if ref.Kind == refs.Version || slices.Contains(needed, ref) {
			continue
		}
		if err := c.store.RemoveRef(ref); err != nil {
			return err
		}
	}
	return transfer.RepairAll(ctx, c.store, c.pool, c.Logger)
}

// finish frees and erases what no ref needs.
func (c *copier) finish(ctx context.Context, origin control.Inventory) (contents, error) {
	if err := c.store.Release(leaseName); err != nil {
		return contents{}, err
	}
	if err := c.store.Erase(ctx); err != nil {
		return contents{}, err
	}
	if err := c.store.Collect(ctx); err != nil {
		return contents{}, err
	}
	newest, _ := c.store.Newest()
	return contents{Origin: origin, Earlier: c.earlier, Pruned: c.pruned, Version: newest.Version, Root: newest.Note, Time: time.Now().UTC()}, nil
}
