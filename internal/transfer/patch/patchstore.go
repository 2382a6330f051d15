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
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// prefix and a version name a patch's note in the store's metadata.
	prefix = "patch/"
	// sweepEvery is how long a patch may outlast its version.
	sweepEvery = 2 * time.Second
)

func nameOf(version uint64) string { return prefix + strconv.FormatUint(version, 10) }

// A patchStore keeps each patch, across restarts, until its version expires.
type patchStore struct {
	store *store.Store
	board *bulletin.Board
}

// openPatchStore posts the notes of the patches that a store holds.
func openPatchStore(s *store.Store, board *bulletin.Board) (patchStore, error) {
	patches := patchStore{s, board}
	for _, ref := range patches.list() {
		note, err := s.Meta(nameOf(ref.Number()))
		if err != nil {
			return patches, err
		}
		_, _ = board.PostPatch(note) // a crash may have kept it from being saved
	}
	return patches, nil
}

// list returns the patches, oldest first.
func (s patchStore) list() []refs.Ref {
	patches := s.store.Refs(refs.Patch)
	slices.Reverse(patches)
	return patches
}

// keep takes a patch whose objects are all in the store, unless an order has come to cover it.
func (s patchStore) keep(p trust.SignedPatch) error {
	_, end := s.board.BeginTransfer(context.Background())
	defer end()
	if s.board.State().Takedowns.CoversPatch(p.Version) {
		return nil
	}
	if err := s.store.AddRefs(refs.Numbered(refs.Patch, p.Version, p.Tree)); err != nil {
		return fmt.Errorf("keep the patch to version %d: %w", p.Version, err)
	}
	return s.store.SetMeta(nameOf(p.Version), p.Note)
}

// Sweep lets go of the patches whose versions have expired or are too far back for
// any chain, and purges those that may hold bytes which have been taken down.
func (s patchStore) Sweep() error {
	patches := s.list()
	for i, ref := range patches {
		version := ref.Number()
		if s.board.State().Takedowns.CoversPatch(version) {
			if err := errors.Join(s.store.SetMeta(nameOf(version), nil), s.store.Purge(ref)); err != nil {
				return err
			}
			continue
		}
		_, release, err := s.store.Acquire(version)
		if err == nil {
			release()
		}
		if !errors.Is(err, fail.ErrExpired) && len(patches)-i <= wire.MaxPatchNotes {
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
	version := ref.Number()
	s.board.DropPatches(version)
	// The ref goes last, since it is how the rest is found.
	if err := s.store.SetMeta(nameOf(version), nil); err != nil {
		return err
	}
	return s.store.RemoveRef(ref)
}

// Run sweeps until ctx ends. It sleeps while there is no patch.
func (s patchStore) Run(ctx context.Context) {
	for delay.For(ctx, sweepEvery) {
		_ = s.Sweep() // the next one tries again
		if len(s.list()) == 0 {
			_, _ = s.board.Wait(ctx, func(state *bulletin.State) bool { return len(state.Patches) > 0 })
		}
	}
}
