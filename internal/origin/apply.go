package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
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
	if err != nil || verdict.Next == nil || p.DryRun {
		return verdict, err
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

// refusalKinds are the failures of a publish that the log records as its outcome.
var refusalKinds = []error{fail.ErrConflict, fail.ErrTakenDown, control.ErrDenied, control.ErrMassDelete, control.ErrHeadMoved, errOlderIndex, errMaybeUsed}

// buildTree is decide without the proof that the store has the tree's content. It
// stores the new manifest nodes, unless this is a dry run.
func (p *publication) buildTree(ctx context.Context, head trust.SignedRoot) (state.Publish, error) {
	if _, release, err := p.replica.store.Acquire(head.Version); err == nil { // a long publish may outlast its retention
		p.onClose(release)
	}
	orders := p.replica.takedowns().Takedowns
	verdict := state.Publish{ID: p.ID, Name: p.Name, Head: head.Version, Takedowns: orders.Serial, Undoes: p.Undoes}
	if p.Revert != 0 {
		verdict.Undoes = fmt.Sprint("of ", p.Revert)
	}
	tree := manifest.Tree{Nodes: retainedLoader{p.replica.store.Nodes()}, Root: head.Tree}
	var renames control.HashRenames
	relinked := false
	options := manifest.ApplyOptions{
		Stamp: state.NextStamp(head.Root, p.gateway.clock.now(p.sent).Unix()), Base: p.base, Overwrite: p.Overwrite,
		Admit: func(c manifest.Change) error {
			p.newBytes += c.New.Size
			renames.Note(c)
			relinked = relinked || relinks(c)
			if err := state.Permit(p.grant, c); err != nil {
				return err
			}
			if err := p.refuseRedo(c); err != nil {
				return err
			}
			if err := p.refuseTakenDown(orders, c); err != nil {
				return err
			}
			if p.datesReadAt != 0 && c.Old.Stamp <= p.datesReadAt && !isRelease(c.Path) {
				return nil
			}
			return p.checkIndexDate(ctx, c)
		},
	}
	if p.Sync {
		options.Replace = new(string(p.Scope))
	}
	guard := massDeleteGuard{head: tree, count: head.Count, covers: state.Covers(p.grant, p.Scope)}
	guarded := !p.AllowMassDelete && p.Revert == 0 // a revert names what it undoes, so it is no accident
	if guarded {
		options.Deleted = func(e manifest.Entry) error { return guard.note(ctx, e) }
	}
	if p.KeepTimes {
		options.KeepTimes = func(dir string) (bool, error) { return p.neverFilled(ctx, dir) }
	}
	writer := newNodeWriter(ctx, p.replica.store, p.compressors)
	p.newNodes = nil
	p.newBytes = 0
	if !p.DryRun {
		options.Put = func(node object.Object) error {
			if len(p.newNodes) < fetch.MaxBatch {
				p.newNodes = append(p.newNodes, node.ID)
			}
			if err := p.chargeNode(node); err != nil {
				return err
			}
			return writer.put(node)
		}
	}
	var result manifest.Result
	err := p.checkExpected(ctx, tree)
	if err == nil {
		result, err = tree.Apply(writer.ctx, p.permitted(writer.ctx, orders), options)
	}
	err = cmp.Or(writer.finish(), err)
	if err == nil && (relinked || p.otherDateFell) && !p.AllowOlderIndex && !p.DryRun { // a dry run stores no tree to follow them in
		err = p.checkRelinkedDates(ctx, tree, result.Root.Tree)
	}
	if err == nil {
		p.datesReadAt = head.Stamp
	}
	if err == nil && guarded {
		err = guard.check(ctx, result.Deleted, renames.Count())
	}
	if slices.ContainsFunc(refusalKinds, func(kind error) bool { return errors.Is(err, kind) }) {
		refusal, _ := control.Describe(err)
		if len(refusal.Conflicts) > 0 {
			refusal.Message = "" // it repeats the paths, and a log entry has no room for both
		}
		verdict.Refusal = &refusal
		return verdict, nil
	}
	if err != nil || result.Root.Tree == head.Tree {
		return verdict, err
	}
	verdict.Counts = state.Counts{result.Added, result.Changed, result.Deleted}
	verdict.Next = &state.Draft{
		Tree: result.Root.Tree, Size: result.Root.Size, Count: result.Root.Count,
		Stamp: options.Stamp, Retention: time.Duration(p.config.Retention), Message: p.Message,
	}
	return verdict, nil
}

// chargeNode counts a manifest node against the publisher's share of the disk, since a fold
// or a revert makes any number from a short request. The first few always fit, so that a
// publish which only deletes gets a hearing on a full disk.
func (p *publication) chargeNode(node object.Object) error {
	p.replica.leases.Charge(p.upload.name, node.Size)
	if len(p.newNodes) < fetch.MaxBatch {
		return nil
	}
	return p.replica.leases.CheckQuota(p.upload.name)
}

// A retainedLoader loads the nodes of retained versions. One that can't be read is this
// node's damage, and no fault of the publisher's.
type retainedLoader struct{ manifest.Loader }

func (m retainedLoader) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := m.Loader.Load(ctx, id)
	if errors.Is(err, fail.ErrNotFound) || errors.Is(err, fail.ErrCorrupt) {
		err = awaitRepair(err)
	}
	return node, err
}

// awaitRepair asks the caller to try again, by when the damage may have been repaired.
func awaitRepair(damage error) error {
	return &control.RetryError{Reason: fmt.Sprint("the leader is repairing its store: ", damage)}
}

// permitted yields the changes up to one that the publisher may not even ask
// for, so that it is told so whether or not the change conflicts.
func (p *publication) permitted(ctx context.Context, orders trust.Takedowns) changeSeq {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range p.changes(ctx) {
			if err == nil && p.Revert != 0 && p.aboveGrant(c) {
				continue
			}
			if err == nil {
				err = cmp.Or(ctx.Err(), p.mayAsk(ctx, c), p.refuseErased(orders, c))
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

// mayAsk lets a publisher name what lies outside its grant only to keep it.
func (p *publication) mayAsk(ctx context.Context, c manifest.Change) error {
	denied := state.Permit(p.grant, manifest.Change{Path: c.Path, New: c.New})
	if denied == nil {
		return nil
	}
	if kept, err := p.keeps(ctx, c); kept || err != nil {
		return err
	}
	return denied
}

// aboveGrant reports whether c removes a folder that the publisher may make but
// not remove. A revert of the publish that made it leaves it in place.
func (p *publication) aboveGrant(c manifest.Change) bool {
	return c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent &&
		state.Permit(p.grant, c) != nil && state.Permit(p.grant, manifest.Change{Path: c.Path, New: c.Old}) == nil
}

// refuseTakenDown refuses a change that would bring withdrawn bytes back.
func (p *publication) refuseTakenDown(orders trust.Takedowns, c manifest.Change) error {
	if c.New.Kind != manifest.File {
		return nil
	}
	if err := orders.Check(c.New.Sum); err != nil {
		return fmt.Errorf("%q can't be published: its bytes were %w", c.Path, err)
	}
	if ref, _ := c.New.Ref(); p.KeepTimes && p.replica.store.Withdrawn(ref) {
		return fail.As(fail.ErrTakenDown, "%q was once taken down, and can't be published with a time from before that", c.Path)
	}
	return nil
}
