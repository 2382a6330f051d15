package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/trust"
)

// An inventory has had its signatures checked.
type inventory struct {
	control.Inventory
	chain      *trust.Chain
	checkpoint *checkpoint.Checkpoint
	takedowns  []trust.Order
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
	all, err := opened.checkpoint.Contents()
	opened.takedowns = all.Takedowns.Orders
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
		if own.Signed().Version > i.chain.Latest().Keys[len(then.Keys)-1].Last {
			return errOlder
		}
	}
	return nil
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
func lacking(s *store.Store, origin control.Inventory) (lacked []refs.Ref) {
	for _, version := range slices.Backward(origin.Versions) {
		if !holds(s, version) {
			lacked = append(lacked, refs.Ref{Kind: refs.Version, Name: fmt.Sprint(version)})
		}
	}
	for _, ref := range origin.Refs {
		if !slices.Contains(s.Refs(ref.Kind), ref) || slices.Contains(s.IncompleteRefs(), ref) {
			lacked = append(lacked, ref)
		}
	}
	return lacked
}
