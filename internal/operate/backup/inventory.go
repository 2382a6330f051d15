package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// An inventory has had its signatures checked.
type inventory struct {
	control.Inventory
	chain      *trust.Chain
	checkpoint *checkpoint.Checkpoint
	says       checkpoint.Contents
	unmirrored state.Unmirrored
}

func openInventory(repo config.Repo, reply control.Inventory) (inventory, error) {
	opened := inventory{Inventory: reply}
	first, err := repo.Chain()
	if err != nil {
		return opened, err
	}
	if opened.chain, err = state.Extend(first, reply.KeyLists); err != nil {
		return opened, err
	}
	if opened.checkpoint, err = checkpoint.Open(opened.chain, nil, reply.Checkpoint); err != nil {
		return opened, err
	}
	if opened.says, err = opened.checkpoint.Contents(); err != nil {
		return opened, err
	}
	opened.unmirrored, err = unmirroredOf(reply)
	return opened, err
}

func (i inventory) head() uint64 { return i.checkpoint.Signed().Version }

// continues refuses an origin that may lack some of what a backup holds, which may then be the last copy.
func (i inventory) continues(held control.Inventory) error {
	if len(held.KeyLists) == 0 {
		return nil
	}
	if !bytes.Equal(held.KeyLists[0], i.KeyLists[0]) {
		return fail.As(fail.ErrUsage, "it is of another repository: give a new folder")
	}
	errOlder := errors.New("it has changes that the origin has lost, as after a start on an old disk: recover the origin with --backup, or give a new folder")
	own, err := checkpoint.Open(i.chain, nil, held.Checkpoint)
	if err != nil {
		return fmt.Errorf("%w (%v)", errOlder, err) //nolint:errorlint // the backup isn't corrupt
	}
	switch checkpoint.Compare(i.checkpoint, own.Position()) {
	case checkpoint.Ahead, checkpoint.Forked:
		return errOlder
	case checkpoint.Superseded:
		then := i.chain.Through(own.Position().KeySeq).Latest()
		if then.Epoch() != i.chain.Latest().Epoch() {
			return errors.New("it is from before the origin was recovered, and may have what that lost: keep it for now, and give a new folder")
		}
		wouldBeNamed := i.checkpoint.Position().Seq <= own.Position().Seq+checkpoint.Recent
		if wouldBeNamed || own.Signed().Version > i.chain.Latest().Keys[len(then.Keys)-1].Last {
			return errOlder
		}
	}
	said, err := own.Contents()
	if err != nil {
		return err
	}
	saved, err := unmirroredOf(held)
	if err != nil {
		return err
	}
	if i.lacksSomeOf(said.Versions, saved.Stages) {
		return errOlder
	}
	return nil
}

// lacksSomeOf reports whether the origin has other roots than a backup, or doesn't know one of its revisions.
// That shows another history for longer than the list of earlier checkpoints does.
func (i inventory) lacksSomeOf(versions []checkpoint.Version, stages state.Stages) bool {
	roots := map[uint64]object.ID{}
	for _, v := range i.says.Versions {
		roots[v.Number] = v.Root
	}
	var head uint64
	for _, v := range versions {
		if root, named := roots[v.Number]; v.Number > i.head() || (named && root != v.Root) {
			return true
		}
		head = v.Number
	}
	unknown := map[checkpoint.RevisionHash]bool{}
	for _, stage := range stages.Open {
		for _, r := range stage.Revisions {
			unknown[r.Hash()] = true
		}
	}
	for _, stage := range i.unmirrored.Stages.Open {
		for _, r := range stage.Revisions {
			delete(unknown, r.Hash())
		}
	}
	for _, e := range i.says.Endings {
		delete(unknown, e.Revision)
	}
	return len(unknown) > 0 && i.says.EndingsFrom <= head
}

func lists(origin control.Inventory, version uint64) bool {
	_, found := slices.BinarySearch(origin.Versions, version)
	return found
}

// holds reports whether a store has a version whole. Version 0 is the empty repository.
func holds(s *store.Store, version uint64) bool {
	_, release, err := s.AcquireWhole(version)
	if err != nil {
		return version == 0
	}
	release()
	return true
}

// lacking returns the origin's refs that a store doesn't have whole.
func lacking(s *store.Store, saved contents) (lacked []refs.Ref) {
	origin := saved.Origin
	for _, version := range slices.Backward(origin.Versions) {
		if !holds(s, version) {
			lacked = append(lacked, refs.Ref{Kind: refs.Version, Name: fmt.Sprint(version)})
		}
	}
	for _, ref := range saved.Pruned.inPlaceOf(origin.Refs) {
		if !slices.Contains(s.Refs(ref.Kind), ref) || slices.Contains(s.IncompleteRefs(), ref) {
			lacked = append(lacked, ref)
		}
	}
	return lacked
}
