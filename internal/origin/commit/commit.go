// Package commit judges a publish. Given a head and a request, it makes the next tree or refuses.
//
// Every rule that looks at the repository is in [rules], and runs against the head that the
// result would replace: for every kind of source, for reverts and for dry runs. The package
// knows nothing of the log or the network. Its caller chooses the head. If that moves, it asks again,
// or has the result carried over ([Commit.Rebase]).
//
// The work follows the change. No rule reads what the request leaves alone, but for the folder
// of a changed ignore file, and the indexes that name a changed file.
package commit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Changes come in tree order.
type Changes = iter.Seq2[manifest.Change, error]

// A Request is a publisher's request, with what the origin has looked up for it.
type Request struct {
	control.Request
	Grant control.Grant
	// Owner is the key whose share of the node's memory it has.
	Owner string
	// Growth, unless nil, is what it needs to add very many symlinks or indexes.
	Growth *indexguard.Growth
	// Unguarded is the largest deletion that is never a mass delete.
	Unguarded control.Deletion
	// BaseTree is the tree of version Base, or nil if there is none.
	BaseTree *object.ID
	// RestoredTree is the one whose content a revert brings back, or nil.
	RestoredTree *object.ID
	// Changes starts from the first change at each call.
	Changes func(context.Context) Changes
	// Expansion, unless nil, has supplied some of them.
	Expansion *Expansion
	// Staged is FromStage, or nil.
	Staged Stage
	// Returned says that the stage has versions that a recovery missed.
	Returned bool
}

// A Head is what a request is applied to. It need not be a version.
type Head struct {
	Tree      object.ID
	Count     uint64 // of the tree's entries
	Stamp     int64  // no entry has a later one
	Links     Links
	Takedowns trust.Takedowns
	Paths     checkpoint.PathView
	// Published is set for a stage's preview. It is the tree that the stage's changes were laid over.
	Published object.ID
}

// Same reports whether a result on one head holds on the other.
func (h Head) Same(other Head) bool {
	return h.Tree == other.Tree && h.Stamp == other.Stamp && h.sameOrders(other)
}

// sameOrders reports whether two heads have the same takedowns and immutable patterns.
func (h Head) sameOrders(other Head) bool {
	return h.Takedowns.Serial == other.Takedowns.Serial && len(h.Paths.Immutable()) == len(other.Paths.Immutable())
}

// A Store holds the head, the base and the request's uploads.
type Store interface {
	// Nodes loads directories' nodes.
	Nodes() manifest.Loader
	// Files loads chunk lists and chunks. Its errors are [control.ErrIncomplete] or [fail.ErrNotFound] for those that it lacks.
	Files() Files
	// NewWriter returns a place for one new tree's nodes.
	NewWriter(ctx context.Context) Writer
	// Holds reports whether all of a file's content is there and public, and Withdrawn whether a takedown has ever erased it.
	Holds(file manifest.Entry) (bool, error)
	Withdrawn(file manifest.Entry) bool
	// NeverFilled reports whether no version has had anything in a folder.
	NeverFilled(ctx context.Context, dir string) (bool, error)
	// Undated returns the trees of the retained versions whose suites' dates the origin may never have remembered, newest first.
	Undated() []object.ID
	// Indexes returns what the node remembers of package indexes.
	Indexes() *indexguard.Guard
}

// Files loads the content of files.
type Files interface {
	manifest.Loader
	object.Getter
}

// A Writer stores nodes. They can be loaded once Close has returned.
type Writer interface {
	Put(object.Object) error
	Close() error
}

// A Result is a request's effect on a head. Its tree is the head's if there was nothing to change.
type Result struct {
	manifest.Result
	NewBytes uint64 // the size of the added and changed files
	Asked    int    // the request's changes, whether or not they take effect
	Notes    control.Notes
	On       Head
	Stamp    int64 // of whatever it changes
	// These go into the checkpoint with the version.
	Tombstones []checkpoint.Tombstone
	SuiteDates []checkpoint.SuiteDate

	links       Links
	indexes     *indexguard.Step // nil for a stage
	namesHold   bool             // of a rehearsal: its indexes need no other change
	transaction *transaction     // that passed it
}

// IsOnlyRehearsed reports whether it has a rehearsal's changes, and no others.
func (r Result) IsOnlyRehearsed() bool {
	return r.transaction != nil && r.transaction.isOnlyRehearsed()
}

// IsNoOp reports whether there was nothing to change.
func (r Result) IsNoOp() bool { return r.Root.Tree == r.On.Tree }

// Next returns the head that the result makes.
func (r Result) Next() Head {
	if r.IsNoOp() {
		return r.On
	}
	return Head{
		Tree: r.Root.Tree, Count: r.Root.Count, Stamp: r.Stamp, Links: r.links,
		Takedowns: r.On.Takedowns, Paths: r.On.Paths.With(r.Tombstones, r.SuiteDates),
	}
}

// A Refusal is a verdict on a request. Any other error says only that none was reached.
type Refusal struct{ Err error }

func (r Refusal) Error() string { return r.Err.Error() }
func (r Refusal) Unwrap() error { return r.Err }

func refuse(kind error, format string, args ...any) error {
	return Refusal{fail.As(kind, format, args...)}
}

// errDamaged marks what the store should have and can't read. That is no fault of the publisher's.
var errDamaged = errors.New("the store is damaged")

// Damaged asks the publisher to try again, by when the damage may have been repaired.
func Damaged(cause error) error {
	return fail.As(errDamaged, "%w", &control.RetryError{Reason: fmt.Sprint("the leader is repairing its store: ", cause)})
}

// IsDamaged reports whether an error is from [Damaged].
func IsDamaged(err error) bool { return errors.Is(err, errDamaged) }

// A Commit is one request, which may be applied to one head after another. It is not safe for concurrent use.
type Commit struct {
	Request
	// InTurn says that other publishes wait meanwhile. Slow work on indexes then fails with [ErrSlow].
	InTurn bool
	// Rehearsal, unless nil, is that of Staged on the head which the request is next applied to, or carried to.
	Rehearsal *Rehearsal

	store  Store
	nodes  manifest.Loader
	intent control.Intent // zero if the request has none
	// deletes are the paths that the user named for deletion.
	deletes pathSet
	// slowIndexes says that judging its indexes has once taken longer than a turn allows.
	slowIndexes bool
	// mentions are those of the restored texts in textsRead.
	mentions  indexfile.Mentions
	textsRead map[object.ID]bool
	// excluded are the paths that [Commit.FindExcluded] has found, unless it has left the tree unsearched.
	excluded   []string
	unsearched bool
	// controlsStage says that the grant has been found to cover all of a rehearsed stage.
	controlsStage bool
}

// New prepares a request.
func New(store Store, request Request) *Commit {
	c := &Commit{Request: request, store: store, nodes: Retained(store.Nodes()), textsRead: map[object.ID]bool{}}
	if request.Intent != nil {
		c.intent = *request.Intent
	}
	c.deletes = newPathSet(c.intent.Delete)
	return c
}

// Apply returns what the request makes of a head, or a [Refusal]. Whatever changes is stamped now, or as soon
// after as the head allows. It stores the new tree's nodes, but doesn't check that the store has its files.
func (c *Commit) Apply(ctx context.Context, head Head, now int64) (Result, error) {
	t, err := c.withStamp(ctx, head, now, rules)
	if conflict, ok := errors.AsType[*manifest.ConflictError](err); ok {
		return Result{}, Refusal{conflict}
	}
	if err != nil {
		return Result{}, err
	}
	slices.Sort(t.reads.hashes)
	return t.result, nil
}

// A transaction is one application of a request to one head.
type transaction struct {
	*Commit
	Head
	before, after manifest.Tree // after is set once all the changes are in
	withStaged    manifest.Tree // what the request's own changes meet: before, with any stage that it lands
	stagedCount   uint64        // of its entries
	rehearsal     *Rehearsal    // the request's, when it began
	now           int64         // which a stamp may be ahead of
	rules         []rule
	exclusions    exclusions
	result        Result

	// overwrittenIn has the folders above each path at which a staged change has won a conflict.
	overwrittenIn pathSet

	reads     readSet
	keptTimes []string // the folders whose entries have their source's times
}

func (c *Commit) try(ctx context.Context, head Head, now, stamp int64, rules []func(*transaction) rule) (*transaction, error) {
	t := &transaction{Commit: c, Head: head, rehearsal: c.Rehearsal, now: now, before: manifest.Tree{Nodes: c.nodes, Root: head.Tree}}
	t.result = Result{On: head, Stamp: stamp, transaction: t}
	t.exclusions.transaction = t
	for _, newRule := range rules {
		t.rules = append(t.rules, newRule(t))
	}
	return t, t.run(ctx)
}

func (t *transaction) isOnlyRehearsed() bool {
	return t.rehearsal != nil && t.after.Root == t.withStaged.Root
}

func (t *transaction) run(ctx context.Context) error {
	staged, err := t.applyStaged(ctx)
	if err != nil {
		return err
	}
	t.withStaged = manifest.Tree{Nodes: t.nodes, Root: staged.Root.Tree}
	t.stagedCount = staged.Root.Count
	for _, r := range t.rules {
		if r.first == nil {
			continue
		}
		if err := r.first(ctx); err != nil {
			return err
		}
	}
	if err := t.write(ctx, func(w Writer) error { return t.build(ctx, w) }); err != nil {
		return err
	}
	t.after = manifest.Tree{Nodes: t.nodes, Root: t.result.Root.Tree}
	for _, r := range t.rules {
		if r.last == nil {
			continue
		}
		if err := r.last(ctx); err != nil {
			return err
		}
	}
	return t.countStaged(ctx, staged)
}

// build merges the request's own changes into a tree, and shows each step to the rules.
func (t *transaction) build(ctx context.Context, writer Writer) error {
	changed := each(ctx, t.rules, func(r rule) hook[manifest.Change] { return r.changed })
	options := manifest.ApplyOptions{
		Stamp: t.result.Stamp, Base: t.BaseTree, Overwrite: t.Overwrite, Put: writer.Put,
		Admit: func(c manifest.Change) error {
			t.result.NewBytes += c.New.Size
			return changed(c)
		},
		Deleted: each(ctx, t.rules, func(r rule) hook[manifest.Item] { return r.deleted }),
		Spare:   func(held manifest.Item) (manifest.Fate, error) { return t.exclusions.fate(ctx, held) },
		Read: func(path string, all bool) {
			if _, inScope := beneath(path, string(t.Scope)); !t.Sync || !inScope { // a sync depends on all of its scope
				t.reads.add(path, all)
			}
		},
	}
	if t.Sync {
		options.Replace = new(string(t.Scope))
	}
	if t.KeepTimes {
		options.KeepTimes = func(dir string) (bool, error) {
			unfilled, err := t.store.NeverFilled(ctx, dir)
			if unfilled {
				t.keptTimes = append(t.keptTimes, dir)
			}
			return unfilled, err
		}
	}
	asked := each(ctx, t.rules, func(r rule) hook[manifest.Change] { return r.asked })
	result, err := t.withStaged.Apply(ctx, func(yield func(manifest.Change, error) bool) {
		for c, err := range t.Changes(ctx) {
			if err == nil {
				t.result.Asked++
				err = asked(c)
			}
			if !yield(c, err) {
				return
			}
		}
	}, options)
	t.result.Result = result
	return err
}

// write stores the nodes of one new tree.
func (c *Commit) write(ctx context.Context, build func(Writer) error) error {
	writer := c.store.NewWriter(ctx)
	err := build(writer)
	if err := writer.Close(); err != nil {
		return fmt.Errorf("store the new tree: %w", err)
	}
	return err
}

// Retained returns a loader for nodes that must be there. It fails with [Damaged] for one that can't be read.
func Retained(nodes manifest.Loader) manifest.Loader { return retained{nodes} }

type retained struct{ manifest.Loader }

func (r retained) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := r.Loader.Load(ctx, id)
	if errors.Is(err, fail.ErrNotFound) || errors.Is(err, fail.ErrCorrupt) {
		return nil, Damaged(err)
	}
	return node, err
}
