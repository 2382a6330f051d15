package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// A version's paths are saved with it, since its trees may expire before the record has room for another segment.
// A few go through the log. More go in a tree of their own, which a node holds before it counts for the entry.

// listJob begins the name of a job, in the lease table, that sends such a tree. No upload's has a space.
const listJob = "list "

// changedPaths are those of a draft, as in [state.Draft].
type changedPaths struct {
	few    []control.Path
	list   object.ID
	unsent []object.ID // the first of the list's objects
}

// listPaths lists what a draft changes. One that has only been carried over to another head keeps its long list,
// which may then name a folder that the head has made meanwhile.
func (d *draft) listPaths(ctx context.Context, carriedOver bool) error {
	if carriedOver && !d.paths.list.IsZero() || d.replica.clusterVersion() < state.Version8 {
		return nil
	}
	d.paths = changedPaths{}
	few, fit, err := record.FewPaths(ctx, d.replica.store.Nodes(), d.result.On.Tree, d.tree())
	if fit {
		d.paths.few = few
	} else if err == nil {
		err = d.writeList(ctx)
	}
	if record.IsDamage(err) { // to delete a damaged folder is the way to be rid of it
		return nil
	}
	return d.unlessOnlyDeleting(err)
}

func (d *draft) writeList(ctx context.Context) error {
	var unsent []object.ID
	w := newNodeWriter(ctx, d.replica.store, d.compressors, func(o object.Object) error {
		if len(unsent) < replication.PushNodes {
			unsent = append(unsent, o.ID)
		}
		return nil
	})
	list, err := record.WriteList(ctx, d.replica.store.Nodes(), d.result.On.Tree, d.tree(), w.Put)
	if err := cmp.Or(w.Close(), err); err != nil {
		return err
	}
	d.paths.list, d.paths.unsent = list, unsent
	return nil
}

// storeList makes a long list durable here and on a quorum, so that its entry won't hold up the log.
func (d *draft) storeList(ctx context.Context) error {
	if d.paths.list.IsZero() {
		return nil
	}
	release, err := d.replica.recordRefs.Keep(d.paths.list)
	d.onClose(release)
	if err == nil {
		sending, stop := context.WithCancel(ctx)
		defer stop()
		err = d.replicator.NewForwarder(d.leader.ctx, sending, listJob+rand.Text()).SendTree(sending, d.paths.list, d.paths.unsent, 0)
	}
	d.paths.unsent = nil
	return d.unlessOnlyDeleting(err)
}

// unlessOnlyDeleting lets a draft that brings no content do without its list where there is no room for that.
// The record then compares its trees, if it has room before they expire.
func (d *draft) unlessOnlyDeleting(err error) error {
	_, refused := errors.AsType[*control.RetryError](err)
	if d.result.NewBytes > 0 || !refused && !errors.Is(err, store.ErrFull) {
		return err
	}
	d.paths = changedPaths{}
	return nil
}
