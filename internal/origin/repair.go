package origin

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Objects are checked by their hashes, so a node can take one from anybody. It asks the listed
// mirrors for those that no other member gives. What a mirror lacks proves nothing, so a fetch that
// fails still reports only what the members said.

// mirrorsPerRepair is how many mirrors one attempt asks. The next draws others.
const mirrorsPerRepair = 8

// repair replaces damaged objects until ctx ends.
func (r *replica) repair(ctx context.Context) { transfer.Repair(ctx, r.store, repairSource{r}, r.log) }

// repairSource is the other members, and then the mirrors.
type repairSource struct{ replica *replica }

func (s repairSource) Stream(ctx context.Context, batch fetch.Batch, each func(object.Object) error) error {
	err := s.replica.peers.Pool.Stream(ctx, batch, each)
	incomplete, ok := errors.AsType[*fetch.IncompleteError](err)
	if !ok {
		return err
	}
	batch.Items = nil
	for _, id := range incomplete.IDs {
		batch.Items = append(batch.Items, fetch.Item{ID: id, Size: s.replica.store.DamagedSize(id)})
	}
	mirrors, done := s.replica.someMirrors()
	defer done()
	return unlessIncomplete(mirrors.Stream(ctx, batch, each), incomplete)
}

// unlessIncomplete returns the outcome of asking the mirrors, or if they didn't give everything, of asking the members.
func unlessIncomplete(fromMirrors, fromMembers error) error {
	if _, incomplete := errors.AsType[*fetch.IncompleteError](fromMirrors); incomplete {
		return fromMembers
	}
	return fromMirrors
}

// fetchTree makes a tree whole that the log or the state has. The caller holds a lease.
func (r *replica) fetchTree(ctx context.Context, tree object.ID, members *fetch.Pool) error {
	var supplied []object.ID
	for {
		err := r.fetcher.Tree(ctx, tree, members)
		incomplete, ok := errors.AsType[*fetch.IncompleteError](err)
		if !ok || slices.Contains(supplied, incomplete.IDs[0]) {
			return err
		}
		alone := len(members.Sources()) == 0
		if !alone && len(incomplete.Refusers) == 0 {
			return err // volunteers' links don't stand in for members that are only down
		}
		mirrors, done := r.someMirrors()
		if alone {
			err = r.fetcher.Tree(ctx, tree, mirrors)
		} else {
			err = mirrors.Fetch(ctx, incomplete.IDs, r.store.Put)
		}
		done()
		if err != nil {
			return unlessIncomplete(err, incomplete)
		}
		supplied = incomplete.IDs
	}
}

// someMirrors returns a pool of a few mirrors, drawn from the config's and the signed list's.
func (r *replica) someMirrors() (_ *fetch.Pool, done func()) {
	urls := slices.Clone(r.repo.Mirrors)
	for _, m := range r.board.State().Mirrors.Mirrors {
		urls = append(urls, m.URL)
	}
	slices.Sort(urls)
	urls = slices.Compact(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })

	guarded := r.peers.Public(r.repo.OriginURLs())
	client := *guarded
	client.Transport = fetch.Transport(guarded.Transport, 0)
	var sources []fetch.Source
	for _, url := range urls[:min(len(urls), mirrorsPerRepair)] {
		sources = append(sources, wire.NewClient(url, &client))
	}
	pool := fetch.NewPool(fetch.PoolOptions{})
	pool.SetSources(sources)
	return pool, func() {
		r.peers.CountFetched(pool)
		guarded.CloseIdleConnections()
	}
}
