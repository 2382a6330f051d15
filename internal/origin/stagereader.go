package origin

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// readableSets is how many keys' views of a stage are remembered. Each takes 8 bytes for an object: 32 MB for 250 GB.
const readableSets = 4

// A readableKey names the objects that a grant may read of a stage, under some takedown orders.
type readableKey struct {
	stage     state.Landing
	prefixes  string
	takedowns uint64
}

// The stageReader gives publishers the content of the staged files that their grants cover, and no other object.
type stageReader struct {
	*publishService
	seed     maphash.Seed
	listing  keylock.Set[readableKey]
	readable *lru.Cache[readableKey, []uint64] // sorted hashes of the objects' IDs
}

func newStageReader(s *publishService) *stageReader {
	readable, _ := lru.New[readableKey, []uint64](readableSets) // fails only for a size below 1
	return &stageReader{publishService: s, seed: maphash.MakeSeed(), readable: readable}
}

// readObjects serves [control.Client.StagedObjects].
func (s *stageReader) readObjects(ctx context.Context, from control.Caller, query control.StagedQuery, send func(object.Record) error) error {
	_, grant, err := s.gateway.admit(ctx, from, control.MayAdd)
	if err != nil {
		return err
	}
	if err := s.gateway.standing.Check(standing.ServeObjects); err != nil {
		return err
	}
	return s.withStage(ctx, from, query.StageRevision, func(found state.Stage) error {
		if query.First != 0 && query.First != found.Revisions[0].Number {
			return fail.As(fail.ErrConflict, "conflict: some revisions of %s landed while it was being read; read it again", query.StageRevision)
		}
		readable, err := s.readableBy(ctx, grant, found)
		if err != nil {
			return err
		}
		for _, id := range query.IDs {
			if !s.isIn(readable, id) {
				return fail.As(fail.ErrTakenDown, "a file of %s has been taken down, or this key may not read it", query.StageRevision)
			}
		}
		buffer := object.BorrowBuffer()
		defer buffer.Return()
		for _, id := range query.IDs {
			record, err := s.replica.store.Record(id, buffer[:])
			if err != nil {
				return awaitRepair(err)
			}
			if err := send(record); err != nil {
				return err
			}
		}
		return nil
	})
}

// mayRead returns a test of whether some stage has an object in a file that a grant covers. A stage that can't be read has none.
func (s *stageReader) mayRead(ctx context.Context, grant control.Grant) func(object.ID) bool {
	sets := sync.OnceValue(func() (sets [][]uint64) {
		for _, open := range s.replica.stages().Open {
			if found, release, err := s.replica.acquireStage(control.StageRevision{Name: open.Name}); err == nil {
				readable, _ := s.readableBy(ctx, grant, found)
				sets = append(sets, readable)
				release()
			}
		}
		return sets
	})
	return func(id object.ID) bool {
		return slices.ContainsFunc(sets(), func(readable []uint64) bool { return s.isIn(readable, id) })
	}
}

func (s *stageReader) isIn(readable []uint64, id object.ID) bool {
	_, found := slices.BinarySearch(readable, maphash.Comparable(s.seed, id))
	return found
}

func (s *stageReader) readableBy(ctx context.Context, grant control.Grant, found state.Stage) ([]uint64, error) {
	orders := s.replica.takedowns()
	key := readableKey{*found.Landing(), fmt.Sprintf("%q", grant.Prefixes), orders.Serial}
	unlock, err := s.listing.Lock(ctx, key)
	if err != nil {
		return nil, err
	}
	defer unlock()
	readable, known := s.readable.Get(key)
	if known {
		return readable, nil
	}
	withdrawn := takedown.Of(orders.Orders).Covers
	for c, err := range s.stageObjects().Changes(ctx, found) {
		if err != nil {
			return nil, err
		}
		if ref, hasContent := c.New.Ref(); !hasContent || withdrawn(ref) || !commit.MayRead(grant, c) {
			continue
		}
		ids, err := filecheck.Uploaded{Store: s.replica.store}.Objects(ctx, c.New)
		if err != nil {
			return nil, awaitRepair(err)
		}
		for _, id := range ids {
			readable = append(readable, maphash.Comparable(s.seed, id))
		}
	}
	slices.Sort(readable)
	s.readable.Add(key, readable)
	return readable, nil
}
