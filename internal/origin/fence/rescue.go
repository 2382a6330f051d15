package fence

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/takedown"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

// A node that was left behind may have the only copies of versions that its cluster acknowledged, or of files that
// are damaged in the recovery. It compares with the recovered node, and writes those out before it says that its folder may go.
// Numbers can't tell: a recovery may have kept other content under the same ones.

const (
	rejoin = "stop it, and add it again with slipway member add and an empty folder"
	// maxCompared is more versions than a log can have uncommitted.
	maxCompared = 2048
)

// A rescue is a finished attempt to save what a recovery lacks.
type rescue struct {
	dropped.History
	keySeq uint64 // the recovery's
	err    error
}

func (r *rescue) isNeeded() bool { return r.Base.Version != r.Head.Version }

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

// finishedRescue returns nil unless there is one for a recovery and the present head.
func (f *Fence) finishedRescue(recovered trust.KeyList) *rescue {
	if done := f.rescued.Load(); done != nil && done.keySeq == recovered.Seq && done.Head.Version == f.head().Version {
		return done
	}
	return nil
}

// advice tells the operator what to do with a node that a recovery has left behind.
func (f *Fence) advice(recovered trust.KeyList) string {
	const goOn = "publish what you want of them, but not what was given up on purpose, and only then " + rejoin
	switch done := f.finishedRescue(recovered); {
	case done == nil:
		return "keep its folder until it has reached the recovered node, at a member's address, and saved what that lacks"
	case !done.isNeeded():
		return rejoin
	case done.err != nil:
		return "it can't save what the recovery may lack: keep its folder, mend what its log says, and start it again"
	case !done.Exact:
		return fmt.Sprintf("the recovered node has damaged files, or none of this node's versions, so all the files of version %d are in %s in its folder: "+
			"compare them with the head, %s", done.Head.Version, done.FileName(), goOn)
	default:
		return fmt.Sprintf("the recovery lacks its versions after %d, up to %d; their changes are in %s in its folder, and their deletions in %[3]s%s: %s",
			done.Base.Version, done.Head.Version, done.FileName(), done.ListSuffix(), goOn)
	}
}

// rescueVersions saves what a recovery lacks, once there is one, until ctx ends.
func (f *Fence) rescueVersions(ctx context.Context) {
	for delay.For(ctx, askWhileAbsent) {
		proof := f.latest.Load()
		if proof == nil || f.Check() == nil || f.finishedRescue(proof.list) != nil {
			continue
		}
		history, compared := f.compareWithRecovered(ctx, proof.list)
		if !compared {
			continue
		}
		done := &rescue{History: history, keySeq: proof.list.Seq}
		if done.isNeeded() {
			done.err = f.save(ctx, history)
		}
		f.rescued.Store(done)
		if done.err != nil && ctx.Err() == nil {
			f.node.Log.Error("can't save what the recovery may lack", "error", done.err)
		}
	}
}

// compareWithRecovered asks the members' addresses. A mirror won't do, since it may have what the recovery missed.
func (f *Fence) compareWithRecovered(ctx context.Context, recovered trust.KeyList) (_ dropped.History, compared bool) {
	urls := f.MemberURLs()
	client := *f.node.Peers.Public(urls)
	client.Timeout = 5 * peer.Timeout
	defer client.CloseIdleConnections()
	for _, url := range urls {
		server := wire.NewClient(url, &client)
		head, _ := server.Head(ctx, false) // with none, its root is of no epoch
		if root, _ := trust.ParseRoot(head.Root); trust.Epoch(root.Version) < recovered.Epoch() {
			continue
		}
		if history, err := f.compare(ctx, server, lastKept(f.node.Board.Chain().Latest(), recovered)); err == nil {
			return history, true
		}
	}
	return dropped.History{}, false
}

// compare returns this node's history since the last version, up to kept, that a recovered node has too.
// If there is none, or any of its files may be damaged, that is from the empty tree.
func (f *Fence) compare(ctx context.Context, recovered *wire.Client, kept uint64) (dropped.History, error) {
	history := dropped.History{Head: f.head()}
	status, err := recovered.Status(ctx)
	if err != nil || status.Damaged > 0 {
		return history, err
	}
	for _, own := range f.node.Store.VersionsBefore(kept+1, maxCompared) {
		note, err := recovered.Root(ctx, own.Version)
		if errors.Is(err, fail.ErrExpired) || errors.Is(err, fail.ErrNotFound) {
			continue
		}
		if err != nil {
			return history, err
		}
		if theirs, _ := trust.ParseRoot(note); theirs.ID() == own.ID() { // a malformed one differs
			history.Base, history.Exact = own, true
			break
		}
	}
	return history, nil
}

func (f *Fence) save(ctx context.Context, history dropped.History) error {
	if size := units.Bytes(history.Head.Size); !history.Exact && int64(size) > f.node.Store.Room() {
		return fmt.Errorf("the data folder needs %v free", size)
	}
	takenDown := takedown.Of(f.node.Board.State().Takedowns.Orders).Covers
	return history.Save(ctx, f.node.Store, takenDown, filepath.Join(f.node.Dir, history.FileName()))
}
