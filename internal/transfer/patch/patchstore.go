// Package patch moves a version's changes as patches, where that pays.
// docs/internals/patches.md tells the whole story; package delta has the format.
//
// An origin node's [Maker] pairs each new file with an older one, samples the
// pairs, and only then says in a signed note that a patch is coming. So a change
// that no patch would shrink costs a mirror nothing. A mirror's [Follower] gets
// the patch, rebuilds objects into its store, and keeps the patch for others.
//
// A patch is a tiny tree of ordinary objects. It is only a shortcut: the sync that
// runs beside it decides what a version needs, and fetches whatever is left.
package patch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// prefix begins the names of a follower's leases.
	prefix = "patch/"
	// sweepEvery is how long a patch may outlast its version.
	sweepEvery = 2 * time.Second
)

func slowRef(version uint64) refs.Ref { return refs.Numbered(refs.SlowPatch, version, object.ID{}) }

// A patchStore keeps each patch, across restarts, until its version expires. Its note is in the
// store's metadata, under the name of its ref.
type patchStore struct {
	store *store.Store
	board *bulletin.Board
}

// openPatchStore posts the notes of the patches that a store holds.
func openPatchStore(s *store.Store, board *bulletin.Board) (patchStore, error) {
	patches := patchStore{s, board}
	for _, ref := range slices.Backward(s.Refs(refs.Patch)) {
		note, err := s.Meta(ref.String())
		if err != nil {
			return patches, err
		}
		_, _ = board.PostPatch(note) // a crash may have kept it from being saved
	}
	return patches, nil
}

// list returns the patches of both kinds, each newest first.
func (s patchStore) list() []refs.Ref {
	return slices.Concat(s.store.Refs(refs.Patch), s.store.Refs(refs.SlowPatch))
}

// keep takes a patch whose objects are all in the store, unless an order has come to cover it.
func (s patchStore) keep(p trust.SignedPatch) error {
	_, end := s.board.BeginTransfer(context.Background())
	defer end()
	if s.board.State().Takedowns.CoversPatch(p.Version) {
		return nil
	}
	ref := refs.Numbered(refs.Patch, p.Version, p.Tree)
	if p.Slow {
		ref.Kind = refs.SlowPatch
	}
	if err := s.store.AddRefs(ref); err != nil {
		return fmt.Errorf("keep the patch to version %d: %w", p.Version, err)
	}
	return s.store.SetMeta(ref.String(), p.Note)
}

// Sweep lets go of the patches whose versions have expired or are too far back for
// any chain, and purges those that may hold bytes which have been taken down.
func (s patchStore) Sweep() error {
	newest := s.board.State().Newest.Version
	for i, ref := range slices.Backward(s.list()) {
		version := ref.Number()
		if s.board.State().Takedowns.CoversPatch(version) {
			if err := errors.Join(s.store.SetMeta(ref.String(), nil), s.store.Purge(ref)); err != nil {
				return err
			}
			continue
		}
		_, release, err := s.store.Acquire(version)
		if err == nil {
			release()
		}
		inReach := i < wire.MaxPatchNotes
		if ref.Kind == refs.SlowPatch {
			inReach = newest < version+2*wire.MaxSlowPatches // a mirror may still be fetching it
		}
		if inReach && !errors.Is(err, fail.ErrExpired) {
			continue
		}
		if err := s.drop(ref); err != nil {
			return err
		}
	}
	return nil
}

// SweepBelow is Sweep, and then lets go of all the patches below a version.
func (s patchStore) SweepBelow(limit uint64) error {
	if err := s.Sweep(); err != nil {
		return err
	}
	for _, ref := range s.list() {
		if ref.Number() >= limit {
			continue
		}
		if err := s.drop(ref); err != nil {
			return err
		}
	}
	return nil
}

func (s patchStore) drop(ref refs.Ref) error {
	if ref.Kind == refs.Patch {
		s.board.DropPatches(ref.Number())
	}
	// The ref goes last, since it is how the rest is found.
	if err := s.store.SetMeta(ref.String(), nil); err != nil {
		return err
	}
	return s.store.RemoveRef(ref)
}

// Run sweeps until ctx ends. It sleeps while there is no patch.
func (s patchStore) Run(ctx context.Context) {
	for delay.Beat(ctx, sweepEvery) {
		_ = s.Sweep()           // the next one tries again
		if len(s.list()) == 0 { // a slow patch is posted nowhere, but has no need of a sweep until something else is
			_, _ = s.board.Wait(ctx, func(state *bulletin.State) bool { return len(state.Patches) > 0 || len(s.list()) > 0 })
		}
	}
}
