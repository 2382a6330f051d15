package origin

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// An origin that runs on old disks, and can't tell, would use version numbers again and let
// revoked keys in. What it signed before is the evidence, whoever shows it.

// evidence holds signed notes, which have yet to be verified. Any may be empty. A checkpoint
// stands for all of the origin's state, but publishers have none, and an origin can't verify
// one whose key list it has lost.
type evidence struct {
	checkpoint, displaced []byte
	root, keyList         []byte
	takedowns             trust.SignedTakedowns // verified
}

// askMirror returns what a mirror has. With an error, it returns the part that it got.
func (r *replica) askMirror(ctx context.Context, mirror *wire.Client) (e evidence, _ error) {
	var beside sync.WaitGroup // a new leader waits for this, so it takes one round trip
	var checkpointErr, ordersErr error
	beside.Go(func() { e.checkpoint, checkpointErr = mirror.CheckpointNote(ctx) })
	beside.Go(func() { e.displaced, _ = mirror.DisplacedNote(ctx) }) // it seldom has one
	beside.Go(func() { e.takedowns, ordersErr = readOrders(ctx, mirror, r.board.Chain()) })
	head, err := mirror.Head(ctx, false)
	e.root = head.Root
	if chain := r.keys(); head.KeySeq > chain.Seq() || err != nil { // a mirror that has just started may give no head
		e.keyList = mirror.LastKeyList(ctx, chain, chain.Seq())
	}
	beside.Wait()
	if head.Takedowns > 0 {
		err = errors.Join(err, ordersErr)
	}
	if !errors.Is(checkpointErr, fail.ErrNotFound) {
		err = errors.Join(err, checkpointErr)
	}
	return e, err
}

// missing is the part of some evidence that this node doesn't have. It may merely be behind the log.
type missing struct {
	history   []byte // a root or a checkpoint
	keys      *trust.KeyList
	takedowns bool
}

func (m missing) any() bool { return m.history != nil || m.keys != nil || m.takedowns }

// compare holds evidence against the applied state. It changes nothing.
func (r *replica) compare(e evidence) (m missing) {
	m.takedowns = len(r.ordersLacking(&e.takedowns)) > 0
	r.mu.RLock()
	defer r.mu.RUnlock()
	own := r.state.Chain()
	// One of a later epoch is the fence's concern.
	if list, _ := own.OpenKeyList(e.keyList); list.Seq > own.Seq() && list.Epoch() == own.Latest().Epoch() {
		m.keys = &list
	}
	for _, note := range [][]byte{e.displaced, e.checkpoint} {
		if _, lacks := r.state.LacksCheckpoint(note); lacks {
			m.history = note
		}
	}
	if r.state.Contradicts(e.root) { // which tells the operator and recover more
		m.history = e.root
	}
	return m
}

// haltIfLost stops publishing if the evidence shows that the origin has lost data.
func (g *gateway) haltIfLost(ctx context.Context, e evidence) error {
	r := g.replica
	lacks := r.compare(e)
	if lacks.takedowns {
		r.savePeerOrders(e.takedowns)
	}
	if lacks.keys != nil && r.checkKeysNotLost() == nil {
		if err := g.confirm(ctx); err != nil {
			return err
		}
		lacks = r.compare(e)
	}
	if lacks.keys != nil {
		if err := r.saveLostKeys(*lacks.keys, e.keyList, e.root); err != nil {
			return err
		}
	}
	witnessed := func(s *state.State) bool {
		return s.Halt == "" && (s.ClusterVersion() >= state.Version6 || s.Contradicts(lacks.history))
	}
	if lacks.history == nil || !view(r, witnessed) {
		return nil
	}
	err := g.propose(state.Command{Witness: lacks.history}).Err // the log decides
	if reason := r.haltReason(); reason != "" {
		r.log.Error(reason)
	}
	return err
}

const (
	// lostKeysKey holds a key list that the origin lacks, in the store's metadata. The log has no
	// entry for one, so each node that leads has to be shown it.
	lostKeysKey = "lost-key-list"
	// lostRootKey holds the newest root that came with one, for a recovery to look for.
	lostRootKey = "lost-root"
)

// loadLostKeys restores what an earlier run was shown.
func (r *replica) loadLostKeys() {
	note, _ := r.store.Meta(lostKeysKey) // the store is open
	if list, err := r.first.OpenKeyList(note); err == nil {
		r.lostKeys.Store(&list)
	}
}

// checkKeysNotLost fails from when the origin is shown a key list that it lacks until it is recovered.
func (r *replica) checkKeysNotLost() error {
	lost := r.lostKeys.Load()
	if lost == nil || lost.Epoch() != r.keys().Latest().Epoch() {
		return nil
	}
	return fmt.Errorf("publishing has stopped: the origin was shown a signed key list %d that it lacks, so it has lost data; run slipway recover", lost.Seq)
}

// saveLostKeys keeps the latest key list that the origin lacks, and the newest root under that.
func (r *replica) saveLostKeys(list trust.KeyList, note, root []byte) error {
	r.savingPeerOrders.Lock()
	defer r.savingPeerOrders.Unlock()
	if r.checkKeysNotLost() == nil || list.Seq > r.lostKeys.Load().Seq {
		r.lostKeys.Store(&list)
		r.log.Error(r.haltReason())
		if err := r.store.SetMeta(lostKeysKey, note); err != nil {
			return err
		}
	}
	latest := *r.lostKeys.Load()
	saved, _ := r.first.Under(latest).OpenRoot(readLossProofs(r.store).Root) // or none
	theirs, _ := r.first.Under(latest).OpenRoot(root)
	if theirs.Version <= saved.Version {
		return nil
	}
	return r.store.SetMeta(lostRootKey, theirs.Note)
}
