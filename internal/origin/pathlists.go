package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// A version's paths are saved with it, since its trees may expire before the record has room for another segment.
// A few go through the log. More go in a tree of their own, which a node holds before it counts for the entry.
// A deletion is what makes room, so if there is none for that tree, its list goes through the log too, compressed.

// listJob begins the name of a job, in the lease table, that sends such a tree. No upload's has a space.
const listJob = "list "

// changedPaths are those of a draft, as in [state.Draft].
type changedPaths struct {
	few    []control.Path
	many   bool // they need a list, which has yet to be written
	list   object.ID
	unsent []object.ID // the first of the list's objects
	packed []byte      // in place of the list
}

// listFewPaths lists what a draft changes, unless that needs [draft.listManyPaths]. One that has only been carried
// over to another head keeps its long list, which may then name a folder that the head has made meanwhile.
func (d *draft) listFewPaths(ctx context.Context) error {
	if !d.paths.list.IsZero() || d.paths.packed != nil {
		return nil
	}
	if d.result.IsOnlyRehearsed() && !d.rehearsal.list.IsZero() {
		d.paths = changedPaths{list: d.rehearsal.list}
		return nil
	}
	few, fit, err := record.FewPaths(ctx, d.replica.store.Nodes(), d.result.On.Tree, d.tree())
	d.paths = changedPaths{few: few, many: !fit}
	return d.doWithoutList(ctx, err)
}

// listManyPaths writes the long list, if the draft still needs one.
func (d *draft) listManyPaths(ctx context.Context) error {
	if !d.paths.many || !d.makesVersion() {
		return nil
	}
	return d.doWithoutList(ctx, d.writeList(ctx))
}

func (d *draft) writeList(ctx context.Context) error {
	list, unsent, err := d.writePathList(ctx, d.result.On.Tree, d.tree(), d.rehearsal)
	if err == nil {
		d.paths = changedPaths{list: list, unsent: unsent}
	}
	return err
}

// writePathList stores the paths at which two trees differ, and returns the first of the list's objects too.
// It starts from the list of a rehearsal, which may be nil, if that is on the first tree.
func (p *publication) writePathList(ctx context.Context, before, after object.ID, r *rehearsal) (list object.ID, unsent []object.ID, err error) {
	w := newNodeWriter(ctx, p.replica.store, p.compressors, func(o object.Object) error {
		if len(unsent) < replication.PushNodes {
			unsent = append(unsent, o.ID)
		}
		return nil
	})
	if r != nil && !r.list.IsZero() && r.Head() == before {
		list, _ = record.AmendList(ctx, p.replica.store, r.list, before, r.Root().Tree, after, w.Put) // the trees can stand in for a damaged list
	}
	if list.IsZero() {
		list, err = record.WriteList(ctx, p.replica.store.Nodes(), before, after, w.Put)
	}
	return list, unsent, cmp.Or(w.Close(), err)
}

// storeList makes a long list durable here and on a quorum, so that its entry won't hold up the log.
func (d *draft) storeList(ctx context.Context) error {
	if err := d.listManyPaths(ctx); err != nil || d.paths.list.IsZero() {
		return err
	}
	release, err := d.replica.recordRefs.Keep(d.paths.list)
	d.onClose(release)
	if err == nil {
		sending, stop := context.WithCancel(ctx)
		defer stop()
		err = d.replicator.NewForwarder(d.leader.ctx, sending, listJob+rand.Text()).SendTree(sending, d.paths.list, d.paths.unsent, 0)
	}
	d.paths.unsent = nil
	return d.doWithoutList(ctx, err)
}

// doWithoutList follows a failure to list the paths, or to store the list. Only a damaged folder's go unrecorded.
func (d *draft) doWithoutList(ctx context.Context, err error) error {
	_, refused := errors.AsType[*control.RetryError](err)
	if noRoom := refused || errors.Is(err, store.ErrFull); noRoom && d.result.NewBytes == 0 {
		err = d.packList(ctx, err)
	}
	if !record.IsDamage(err) {
		return err
	}
	d.paths = changedPaths{}
	return nil
}

func (d *draft) packList(ctx context.Context, noRoom error) error {
	packed, fit, err := record.PackList(ctx, d.replica.store.Nodes(), d.result.On.Tree, d.tree())
	if err != nil {
		return err
	}
	if !fit {
		return fmt.Errorf("the record has no room for so many paths, so publish this in parts of 10,000 or fewer: %w", noRoom)
	}
	d.paths = changedPaths{packed: packed}
	return nil
}
