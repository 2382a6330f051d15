package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// recoveryRoom is the part of a key list, in bytes, that rotations may not use: about 70 keys.
const recoveryRoom = 8 << 10

// Saved are the newest signed notes in a state folder. Any may be empty.
type Saved struct{ Root, KeyList, Takedowns []byte }

// Rotate replaces the online key, and returns the new key list. The old key is
// closed at the head, in the step that retires it.
func (a *Admin) Rotate(ctx context.Context, rootKeyFile string) (trust.KeyList, error) {
	return a.RotateAbandoning(ctx, rootKeyFile, 0)
}

// RotateAbandoning is Rotate that forgets the key lists from number abandon on,
// which recoveries made whose nodes were never started.
func (a *Admin) RotateAbandoning(ctx context.Context, rootKeyFile string, abandon uint64) (trust.KeyList, error) {
	return a.rotate(ctx, rootKeyFile, rotation{abandon: abandon})
}

type rotation struct {
	abandon     uint64
	onlyCurrent bool // as in [control.Rotation]
}

func (a *Admin) rotate(ctx context.Context, rootKeyFile string, how rotation) (trust.KeyList, error) {
	root, err := LoadRootKey(rootKeyFile, a.repo)
	if err != nil {
		return trust.KeyList{}, err
	}
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return trust.KeyList{}, err
	}
	if err := a.CheckInTouch(ctx); err != nil { // before a key list is signed
		return trust.KeyList{}, fmt.Errorf("the key was not replaced: %w", err)
	}
	var saved Saved
	if a.ReadState != nil { // before the head is read, which it could otherwise overtake
		if saved, err = a.ReadState(a.repo); err != nil {
			return trust.KeyList{}, fmt.Errorf("the state folder may have seen a version that the origin lacks: %w; mend it, or name another with --state", err)
		}
	}
	// A halted origin has been shown a version that the rotation would put beyond recovery.
	if _, err := control.Begin.Do(ctx, a.origin, control.None{}); err != nil {
		return trust.KeyList{}, err
	}
	if err := a.refuseIfOrdersLost(ctx); err != nil {
		return trust.KeyList{}, err
	}
	for hold := time.Second; ; hold *= 2 {
		chain, err := a.rotateOnce(ctx, root, how, saved, hold)
		if errors.Is(err, control.ErrHeadMoved) {
			if hold < control.MaxKeysHold {
				continue
			}
			err = fail.As(fail.ErrUnavailable, "the key was not replaced, since signing its list and noting that beside the root key took over %v, and publishes went on", hold)
		}
		if err != nil {
			return trust.KeyList{}, err
		}
		if err := root.saveLists(chain, nil); err != nil {
			return trust.KeyList{}, fmt.Errorf("the key was replaced, but that could not be noted beside the root key: %w", err)
		}
		return chain.Latest(), nil
	}
}

// readChain returns the origin's key lists and its head, which stands still for a moment.
func (a *Admin) readChain(ctx context.Context, hold time.Duration) (_ *trust.Chain, head uint64, _ error) {
	chain, err := a.repo.Chain()
	if err != nil {
		return nil, 0, err
	}
	keys := control.Keys{More: true}
	for keys.More {
		if keys, err = control.ReadKeys.Do(ctx, a.origin, control.KeysQuery{After: chain.Seq(), Hold: hold}); err != nil {
			return nil, 0, err
		}
		if chain, err = state.Extend(chain, keys.Lists); err != nil {
			return nil, 0, err
		}
	}
	return chain, keys.Head, nil
}

func (a *Admin) rotateOnce(ctx context.Context, root RootKey, how rotation, saved Saved, hold time.Duration) (*trust.Chain, error) {
	chain, head, err := a.readChain(ctx, hold)
	if err != nil {
		return nil, err
	}
	if len(chain.Note(chain.Seq())) > trust.MaxKeyListNote-recoveryRoom {
		return nil, fmt.Errorf("key list %d is nearly as long as readers accept, and the rest is kept for recoveries", chain.Seq())
	}
	remembered, err := root.Remembered()
	if err != nil {
		return nil, err
	}
	known, err := remembered.Extend(chain, how.abandon)
	if err != nil {
		return nil, err
	}
	if next := chain.Seq() + 1; next <= known.Seq() && plan.IsRecovery(known.Latest(), next) {
		return nil, fmt.Errorf("the origin lacks key list %d, which a recovery made: if its node was never started, "+
			"add --abandon-list %[1]d; otherwise this is not the recovered origin, or it has lost data and needs slipway recover", next)
	} else if next <= known.Seq() {
		return nil, fmt.Errorf("the origin lacks key list %d, so it has lost data or been replaced: run slipway recover", known.Seq())
	}
	if err := refuseIfBehind(chain, head, saved); err != nil {
		return nil, err
	}
	current := chain.Latest()
	chain, secret, err := root.appendKeyList(chain, func(key string) trust.KeyList { return current.Rotate(key, head) })
	if err == nil {
		err = root.saveLists(known, chain.Note(chain.Seq()))
	}
	if err == nil {
		_, err = control.Rotate.Do(ctx, a.origin, control.Rotation{List: chain.Note(chain.Seq()), Secret: secret, Head: head, OnlyCurrent: how.onlyCurrent})
	}
	return chain, err
}

// refuseIfBehind fails if the state folder has seen more than the origin has. No
// recovery can keep a version above the one at which a rotation has closed its key.
func refuseIfBehind(chain *trust.Chain, head uint64, saved Saved) error {
	if list, err := chain.OpenKeyList(saved.KeyList); err == nil && list.Seq > chain.Seq() {
		return fmt.Errorf("the state folder has key list %d, which the origin lacks, so it has lost data or been replaced: run slipway recover", list.Seq)
	}
	if root, err := chain.OpenRoot(saved.Root); err == nil && root.Version > head {
		return fmt.Errorf("the state folder has seen version %d, and the origin's head is %d, so it has lost data or its key is in other hands: "+
			"run slipway recover, which replaces the key too, with --up-to %[2]d if a thief signed that version", root.Version, head)
	}
	return nil
}
