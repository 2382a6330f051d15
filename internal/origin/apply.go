package origin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// decide applies the changes to head, and returns the verdict for the log. Unless
// this is a dry run, the tree that it names is whole in the store.
func (p *publication) decide(ctx context.Context, head trust.SignedRoot) (state.Publish, error) {
	defer p.activity.begin()()
	verdict, err := p.buildTree(ctx, head)
	if err != nil {
		return verdict, err
	}
	if verdict.Next == nil || p.DryRun {
		return verdict, nil
	}
	// Sealing proves that every object beneath the tree is in the store.
	err = p.replica.store.Seal(ctx, verdict.Next.Tree)
	if missing, ok := errors.AsType[*store.MissingError](err); ok {
		damaged, _ := p.replica.store.Damaged()
		if len(p.replica.store.Incomplete()) > 0 || slices.Contains(damaged, missing.IDs[0]) {
			return verdict, awaitRepair(err)
		}
		err = filecheck.Incomplete(err)
	}
	return verdict, err
}

// buildTree is decide without the proof that the store has the tree's content.
func (p *publication) buildTree(ctx context.Context, head trust.SignedRoot) (state.Publish, error) {
	if _, release, err := p.replica.store.Acquire(head.Version); err == nil { // a long publish may outlast its retention
		p.onClose(release)
	}
	orders := p.replica.takedowns().Takedowns
	verdict := state.Publish{ID: p.ID, Name: p.Name, Head: head.Version, Takedowns: orders.Serial, Undoes: p.Undoes}
	stamp := state.NextStamp(head.Root, p.gateway.clock.now(p.sent).Unix())
	p.newNodes = nil
	result, err := p.judge.Apply(ctx, commit.Head{Tree: head.Tree, Count: head.Count, Stamp: head.Stamp, Takedowns: orders}, stamp)
	p.result = result
	if _, refused := errors.AsType[commit.Refusal](err); refused {
		refusal, _ := control.Describe(err)
		if len(refusal.Conflicts) > 0 {
			refusal.Message = "" // it repeats the paths, and a log entry has no room for both
		}
		verdict.Refusal = &refusal
		return verdict, nil
	}
	if err != nil {
		return verdict, err
	}
	if result.Root.Tree == head.Tree {
		return verdict, nil
	}
	verdict.Counts = state.Counts{result.Added, result.Changed, result.Deleted}
	verdict.Next = &state.Draft{
		Tree: result.Root.Tree, Size: result.Root.Size, Count: result.Root.Count,
		Stamp: stamp, Retention: time.Duration(p.config.Retention), Message: p.Message,
	}
	return verdict, nil
}

// newJudge prepares the request for package commit.
func (p *publication) newJudge(base *object.ID) *commit.Commit {
	return commit.New(commitStore{p}, commit.Request{
		Request: p.Request, Grant: p.grant, BaseTree: base,
		Changes: func(ctx context.Context) changeSeq { return p.changes(ctx) }, // which whileGranted replaces
	})
}

// A commitStore is this node's store, as one publish uses it.
type commitStore struct{ *publication }

func (s commitStore) Nodes() manifest.Loader { return s.replica.store.Nodes() }

func (s commitStore) Files() commit.Files { return filecheck.Uploaded{Store: s.replica.store} }

func (s commitStore) NewWriter(ctx context.Context) commit.Writer {
	return newNodeWriter(ctx, s.replica.store, s.compressors, s.chargeNode)
}

func (s commitStore) Holds(file manifest.Entry) (bool, error) {
	if file.Tree.IsZero() {
		return s.replica.store.Has(file.Sum)
	}
	return s.replica.store.Whole(file.Tree)
}

func (s commitStore) Withdrawn(file manifest.Entry) bool {
	ref, _ := file.Ref()
	return s.replica.store.Withdrawn(ref)
}

// chargeNode counts a manifest node against the publisher's share of the disk, since a fold
// or a revert makes any number from a short request. The first few always fit, so that a
// publish which only deletes gets a hearing on a full disk.
func (p *publication) chargeNode(node object.Object) error {
	p.replica.leases.Charge(p.upload.name, node.Size)
	if len(p.newNodes) < fetch.MaxBatch {
		p.newNodes = append(p.newNodes, node.ID)
		return nil
	}
	return p.replica.leases.CheckQuota(p.upload.name)
}

// awaitRepair asks the caller to try again, by when the damage may have been repaired.
func awaitRepair(damage error) error { return commit.Damaged(damage) }
