package origin

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// maxTurnChanges is the most changes that are judged in a turn.
const maxTurnChanges = 1000

// A draft is the result of applying a request to the last head tried: a new tree, a refusal or no change.
type draft struct {
	*publication
	judge *commit.Commit

	on      *commit.Head // nil until the request has been applied to one
	result  commit.Result
	refusal *control.Failure
	// refusalStands says that its head had committed, so that it was right at a moment during the call. It
	// must not be decided again, as the changes may be unchecked or still arriving.
	refusalStands bool
	// outdated says that a file which it lands has been reverted, or taken out of the stage, since it was judged,
	// or that judging it was given up.
	outdated bool

	paths changedPaths

	slow      bool // judging it takes too long for a turn
	nodesMade int  // in all tries
	bulky     bool // so does remaking its nodes, or sending them
	storeTook time.Duration

	// The followers have yet to be sent these. Only the first nodes are listed.
	unsentContent, unsentNodes []object.ID
}

func (d *draft) tree() object.ID { return d.result.Root.Tree }

func (d *draft) makesVersion() bool { return !d.result.IsNoOp() }

func (d *draft) holdsOn(head sequencer.Head) bool {
	return d.refusalStands || (!d.outdated && d.on != nil && d.on.Same(head.Head))
}

func (d *draft) tooManyUnsent() bool { return len(d.unsentNodes) > replication.PushNodes }

// decide applies the request to a head. Unless this is a dry run, the new tree is then whole in the store.
func (d *draft) decide(ctx context.Context, head sequencer.Head, stamp int64) error {
	defer d.activity.begin()()
	if err := d.build(ctx, head, stamp); err != nil {
		return err
	}
	return d.seal(ctx)
}

// build is decide without the proof that the store has the tree's content.
func (d *draft) build(ctx context.Context, head sequencer.Head, stamp int64) (err error) {
	if d.followRehearsal(ctx, head); d.rehearsal == nil {
		if err := d.updateLanding(ctx); err != nil { // in case it has just lost one
			return err
		}
	}
	on := d.keep(head)
	d.on = &on
	d.outdated = false
	d.unsentNodes = nil
	d.paths = changedPaths{}
	d.refusal = nil
	if d.result, err = d.judge.Apply(ctx, on, stamp); err == nil {
		if err = d.refuseRevertedJob(ctx, on.Tree, d.tree()); err != nil {
			d.result, d.outdated = commit.Result{}, !errors.As(err, new(commit.Refusal))
		}
	}
	if _, refused := errors.AsType[commit.Refusal](err); refused {
		d.refusal = describeRefusal(err)
		return nil
	}
	if err != nil {
		return err
	}
	if err := d.takeDigest(ctx); err != nil {
		return err
	}
	if !d.makesVersion() {
		return nil
	}
	if err := d.awaitReverts(ctx); err != nil {
		d.on = nil
		return err
	}
	if err := d.checkNew(ctx, stamp); err != nil {
		d.result = commit.Result{}
		d.refusal = describeRefusal(err)
	}
	return nil
}

// describeRefusal returns a refusal as the log has it.
func describeRefusal(err error) *control.Failure {
	refusal, _ := control.Describe(err)
	if len(refusal.Conflicts) > 0 {
		refusal.Message = "" // it repeats the paths, and a log entry has no room for both
	}
	// It shares a log entry of 4 MiB with others' verdicts.
	const maxMessage, maxEncoded = 256 << 10, 3 << 20
	refusal.Message = refusal.Message[:min(len(refusal.Message), maxMessage)]
	for {
		if encoded, _ := json.Marshal(refusal); len(encoded) <= maxEncoded {
			return &refusal
		}
		refusal.Conflicts = refusal.Conflicts[:len(refusal.Conflicts)/2]
	}
}

// rebase is decide by way of [commit.Commit.Rebase].
func (d *draft) rebase(ctx context.Context, head sequencer.Head, stamp int64) error {
	defer d.activity.begin()()
	d.followRehearsal(ctx, head)
	result, err := d.judge.Rebase(ctx, d.result, d.keep(head), stamp)
	if err != nil {
		return err
	}
	d.on = &result.On
	d.result = result
	return d.seal(ctx)
}

// keep protects a head from expiry, which a long publish may outlast, and returns it in the form that the rules
// take.
func (d *draft) keep(head sequencer.Head) commit.Head {
	if _, release, err := d.replica.store.Acquire(head.Version); err == nil {
		d.onClose(release)
	}
	_, _ = d.replica.store.Whole(head.Tree) // so the lease has one that is no version yet; reading it tells of any failure
	return head.Head
}

// seal proves that every object beneath the new tree is in the store, and lists the paths that it changes.
func (d *draft) seal(ctx context.Context) error {
	d.bulky = d.bulky || d.tooManyUnsent()
	d.slow = d.slow || d.bulky || d.result.Asked > maxTurnChanges || d.judge.HasSlowIndexes()
	if !d.makesVersion() || d.DryRun {
		return nil
	}
	if err := d.sealTree(ctx, d.tree()); err != nil {
		return err
	}
	return d.listFewPaths(ctx)
}

// sealTree seals a tree. Its error tells objects that the publisher never uploaded from those that this node has
// lost.
func (d *draft) sealTree(ctx context.Context, tree object.ID) error {
	err := d.replica.store.Seal(ctx, tree)
	missing, lacks := errors.AsType[*store.MissingError](err)
	if !lacks {
		return err
	}
	damaged, _ := d.replica.store.Damaged()
	if len(d.replica.store.Incomplete()) > 0 || slices.Contains(damaged, missing.IDs[0]) {
		return awaitRepair(err)
	}
	return filecheck.Incomplete(err)
}

// store makes the new tree durable here and on a quorum, so that its entry won't hold up the log.
func (d *draft) store(ctx context.Context) error {
	defer d.activity.begin()()
	d.replica.patches.Prepare(d.on.Tree, d.tree())
	began := time.Now()
	var storing errgroup.Group
	storing.Go(func() error {
		release, err := d.replica.entryRefs.Keep(d.tree())
		d.onClose(release)
		return err
	})
	storing.Go(func() error {
		forwarder := d.leader.uploads.forwarders.get(d.upload)
		send := forwarder.SendTree
		if d.landing == nil && !d.bulky && d.result.NewBytes <= replication.AheadBytes && d.mayGoAhead() {
			send = forwarder.SendTreeAhead
		}
		err := send(ctx, d.tree(), d.unsentNodes, d.on.Takedowns.Serial)
		if err != nil && d.replica.store.Stats().Damaged > 0 {
			return d.blameDamage(ctx, err)
		}
		return err
	})
	storing.Go(func() error { return d.storeList(ctx) })
	err := storing.Wait()
	d.storeTook = time.Since(began)
	d.unsentContent = nil
	d.unsentNodes = nil
	return err
}

// blameDamage explains why no quorum took the tree, when this node may have damaged the only copy of an object.
// Only content that may be the request's own is worth sending again at once.
func (d *draft) blameDamage(ctx context.Context, err error) error {
	if _, sound := d.listContent(ctx); !sound {
		return filecheck.Incomplete(errors.New("its disk has damaged some"))
	}
	if retry, ok := errors.AsType[*control.RetryError](err); ok {
		explained := *retry
		explained.Reason += "; if no server has an object, publish again, or delete, the files that slipway verify finds"
		return &explained
	}
	return err
}

// item returns the verdict for the log.
func (d *draft) item() sequencer.Item {
	verdict := state.Verdict{By: d.by, Publish: state.Publish{ID: d.ID, Name: d.Name, Digest: d.digest, Undoes: d.Undoes, UndoesIn: d.undoneFolders(), Landing: d.landing, Refusal: d.refusal}}
	verdict.Segments, verdict.Shared = d.segments, d.shared
	if d.landing != nil && d.refusal == nil {
		verdict.Landing = &state.Landing{StageRevision: d.landing.StageRevision, Count: d.landing.Count, Read: d.staged.ReadThrough()}
	}
	if !d.makesVersion() {
		return sequencer.Item{Verdict: verdict}
	}
	verdict.Counts = state.Counts{d.result.Added, d.result.Changed, d.result.Deleted}
	verdict.Next = &state.Draft{
		Tree: d.tree(), Size: d.result.Root.Size, Count: d.result.Root.Count,
		Stamp: d.result.Stamp, Retention: time.Duration(d.config.Retention), Message: d.Message, Paths: d.paths.few, List: d.paths.list, Packed: d.paths.packed,
		Tombstones: d.result.Tombstones, SuiteDates: d.result.SuiteDates,
	}
	return sequencer.Item{Verdict: verdict, Objects: slices.Concat(d.unsentContent, d.paths.unsent, d.unsentNodes)}
}

// notes returns the result's notes for the user, or nil.
func (d *draft) notes() *control.Notes {
	notes := d.result.Notes
	notes.StagedBefore = d.stagedBefore
	if notes.IsEmpty() {
		return nil
	}
	return &notes
}

// chargeNode counts a manifest node against the publisher's disk quota, since a fold or a revert can make any
// number from a short request. The first few always fit, so that a publish which only deletes is still tried on
// a full disk.
func (d *draft) chargeNode(node object.Object) error {
	d.nodesMade++
	d.replica.leases.Charge(d.upload, node.Size)
	if len(d.unsentNodes) < fetch.MaxBatch {
		d.unsentNodes = append(d.unsentNodes, node.ID)
		return nil
	}
	return d.replica.leases.CheckQuota(d.upload)
}
