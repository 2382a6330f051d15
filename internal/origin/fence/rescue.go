package fence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/wire"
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
	wholeTree bool   // whether the tar needs all the files, and not just the changes
	skipped   int    // files that are damaged here
	keySeq    uint64 // the recovery's
	err       error
}

func (r *rescue) isNeeded() bool {
	return r.Head.Version > 0 && (r.wholeTree || r.Base.Version != r.Head.Version)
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

// finishedRescue returns nil unless there is one for a recovery and the present head.
func (f *Fence) finishedRescue(recovered trust.KeyList) *rescue {
	if done := f.rescued.Load(); done != nil && done.keySeq == recovered.Seq && done.Head.Version == f.head().Version {
		return done
	}
	return nil
}

// advice tells the operator what to do with a node that a recovery has left behind.
func (f *Fence) advice(recovered trust.KeyList) string {
	switch done := f.finishedRescue(recovered); {
	case done == nil:
		return "keep its folder until it has reached the recovered node, at a member's address, and saved what that lacks"
	case !done.isNeeded():
		return rejoin
	case done.err != nil:
		return "it can't save what the recovery may lack: keep its folder, mend what its log says, and start it again"
	default:
		return done.describe() + ": publish what you want of them, but not what was given up on purpose, and only then " + rejoin
	}
}

func (r *rescue) describe() string {
	tar := r.FileName()
	text := fmt.Sprintf("the recovery lacks its versions after %d, up to %d; their changes are in %s in its folder", r.Base.Version, r.Head.Version, tar)
	if r.wholeTree {
		text = fmt.Sprintf("the recovered node has damaged files, or none of this node's versions, so all the files of version %d are in %s in its folder, to compare with the head",
			r.Head.Version, tar)
	}
	if r.skipped > 0 {
		text += fmt.Sprintf(", but for the damaged ones in %s%s, which another node's tar may have", tar, dropped.DamagedSuffix)
	}
	if r.Exact {
		return fmt.Sprintf("%s, and the deletions are in %s%s", text, tar, r.ListSuffix())
	}
	return fmt.Sprintf("%s, and the paths of version %d that it had deleted or never had are in %s%s", text, r.Base.Version, tar, r.ListSuffix())
}

// rescueVersions saves what a recovery lacks, once there is one, until ctx ends.
func (f *Fence) rescueVersions(ctx context.Context) {
	for delay.For(ctx, askWhileAbsent) {
		proof := f.latest.Load()
		if proof == nil || f.Check() == nil || f.finishedRescue(proof.list) != nil {
			continue
		}
		done := f.tryRescue(ctx, proof.list)
		if done == nil {
			continue
		}
		f.rescued.Store(done)
		if done.err != nil && ctx.Err() == nil {
			f.node.Log.Error("can't save what the recovery may lack", "error", done.err)
		}
	}
}

// tryRescue returns nil unless the recovered node answers at a member's address. A mirror won't do,
// since it may have what the recovery missed.
func (f *Fence) tryRescue(ctx context.Context, recovered trust.KeyList) *rescue {
	urls := f.MemberURLs()
	client := *f.node.Peers.Public(urls)
	client.Timeout = 5 * peer.Timeout
	defer client.CloseIdleConnections()
	for _, url := range urls {
		server := wire.NewClient(url, &client)
		head, _ := server.Head(ctx, false) // with none, its root is of no epoch
		root, _ := trust.ParseRoot(head.Root)
		if trust.Epoch(root.Version) < recovered.Epoch() {
			continue
		}
		r := &rescue{History: dropped.History{Head: f.head(), Base: root}, keySeq: recovered.Seq}
		if err := f.compare(ctx, r, server, lastKept(f.node.Board.Chain().Latest(), recovered)); err != nil {
			continue
		}
		if r.isNeeded() {
			r.skipped, r.err = f.save(ctx, r, server)
		}
		if !errors.Is(r.err, errNoAnswer) {
			return r
		}
	}
	return nil
}

// compare moves a rescue's base to the last version, up to kept, that a recovered node has too.
// If there is none, or any of its files may be damaged, the whole tree is needed.
func (f *Fence) compare(ctx context.Context, r *rescue, recovered *wire.Client, kept uint64) error {
	status, err := recovered.Status(ctx)
	if err != nil {
		return err
	}
	damaged := status.Damaged > 0
	for _, own := range f.node.Store.VersionsBefore(kept+1, maxCompared) {
		note, err := recovered.Root(ctx, own.Version)
		withheld := errors.Is(err, fail.ErrExpired) || errors.Is(err, fail.ErrNotFound) || (damaged && errors.Is(err, fail.ErrUnavailable))
		if err != nil && !withheld {
			return err
		}
		if theirs, _ := trust.ParseRoot(note); theirs.ID() == own.ID() || own.Tree == r.Base.Tree { // a malformed one differs
			r.Base, r.Exact = own, true
			break
		}
	}
	r.wholeTree = damaged || !r.Exact
	return nil
}

func (f *Fence) save(ctx context.Context, r *rescue, recovered *wire.Client) (skipped int, _ error) {
	dropped.RemoveUnfinished(f.node.Dir)
	if size := units.Bytes(r.Head.Size); r.wholeTree && int64(size) > f.node.Store.Room() {
		return 0, fmt.Errorf("the data folder needs %v free", size)
	}
	from := dropped.Source{
		Objects:   f.node.Store,
		Nodes:     eitherNodes{f.node.Store.Nodes(), recovered},
		TakenDown: takedown.Of(f.node.Board.State().Takedowns.Orders).Covers,
	}
	return r.Save(ctx, from, filepath.Join(f.node.Dir, r.FileName()), dropped.Options{WholeTree: r.wholeTree, SkipDamaged: true})
}

var errNoAnswer = errors.New("the recovered node has stopped answering")

// eitherNodes asks the recovered node for the listings that this one lacks, or can't read.
type eitherNodes struct {
	own       manifest.Loader
	recovered *wire.Client
}

func (e eitherNodes) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, ownErr := e.own.Load(ctx, id)
	if ownErr == nil {
		return node, nil
	}
	err := e.recovered.Objects(ctx, []object.ID{id}, 0, func(record object.Record) error {
		if record.Codec == object.Missing {
			return nil
		}
		o, err := record.Verify()
		if err != nil {
			return err
		}
		node, err = manifest.Decode(bytes.Clone(o.Plain))
		return err
	})
	switch {
	case err != nil:
		return nil, errNoAnswer
	case node == nil:
		return nil, ownErr
	}
	return node, nil
}
