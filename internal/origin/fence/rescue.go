package fence

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/takedown"
	"github.com/harborline/slipway/internal/trust"
)

// A node that was left behind may have the only copies of versions that its cluster acknowledged
// before it heard. It names them, and writes their changes out before it says that its folder may go.

const rejoin = "stop it, and add it again with slipway member add and an empty folder"

// A rescue is a finished attempt to save the versions that a recovery lacks.
type rescue struct {
	dropped.History
	kept uint64
	err  error
}

// lastKept returns the highest version that a key of own may have signed, and that a recovery's list leaves valid.
func lastKept(own, recovered trust.KeyList) (kept uint64) {
	for i := range min(len(own.Keys), len(recovered.Keys)) {
		was, is := own.Keys[i], recovered.Keys[i]
		if last := min(was.Last, is.Last); was.Key == is.Key && is.First <= last {
			kept = last
		}
	}
	return kept
}

// head returns this node's newest version. One that a full store has yet to list is whole all the same.
func (f *Fence) head() trust.SignedRoot {
	stored, _ := f.node.Store.Newest()
	if announced := f.node.Board.State().Newest; announced.Version > stored.Version {
		return announced
	}
	return stored
}

// compare returns the last of this node's versions that a recovery kept, its newest, and the rescue of those between, or nil.
func (f *Fence) compare(recovered trust.KeyList) (kept, newest uint64, _ *rescue) {
	head := f.head()
	kept = lastKept(f.node.Board.Chain().Latest(), recovered)
	if done := f.rescued.Load(); done != nil && done.kept == kept && done.Head.Version == head.Version {
		return kept, head.Version, done
	}
	return kept, head.Version, nil
}

// advice tells the operator what to do with a node that a recovery has left behind.
func (f *Fence) advice(recovered trust.KeyList) string {
	kept, newest, done := f.compare(recovered)
	if newest <= kept {
		return rejoin
	}
	lacked := fmt.Sprintf("the recovery lacks its versions after %d, up to %d", kept, newest)
	switch {
	case done == nil:
		return lacked + ", so keep its folder while it saves their changes"
	case done.err != nil:
		return lacked + ", and it can't save their changes: keep its folder, mend what its log says, and start it again"
	case !done.Exact:
		return fmt.Sprintf("%s; all the files of the last are in %s in its folder: compare them with the head, publish what is missing, and only then %s",
			lacked, done.FileName(), rejoin)
	}
	return fmt.Sprintf("%s; their changes are in %s in its folder, and their deletions in %[2]s%s: publish those again, and only then %s",
		lacked, done.FileName(), done.ListSuffix(), rejoin)
}

// rescueVersions saves what a recovery lacks, once there is one, until ctx ends.
func (f *Fence) rescueVersions(ctx context.Context) {
	for delay.For(ctx, askWhileAbsent) {
		proof := f.latest.Load()
		if proof == nil || f.Check() == nil {
			continue
		}
		if kept, newest, done := f.compare(proof.list); newest > kept && done == nil {
			done = &rescue{kept: kept}
			done.History, done.err = f.save(ctx, kept)
			f.rescued.Store(done)
			if done.err != nil && ctx.Err() == nil {
				f.node.Log.Error("can't save the changes that the recovery lacks", "error", done.err)
			}
		}
	}
}

// save writes out the changes since a version. If that has expired here, any file may have changed.
func (f *Fence) save(ctx context.Context, since uint64) (history dropped.History, _ error) {
	history.Head = f.head()
	history.Exact = since == 0
	if base, release, err := f.node.Store.Acquire(since); err == nil {
		defer release()
		history.Base, history.Exact = base, true
	}
	takenDown := takedown.Of(f.node.Board.State().Takedowns.Orders).Covers
	return history, history.Save(ctx, f.node.Store, takenDown, filepath.Join(f.node.Dir, history.FileName()))
}
