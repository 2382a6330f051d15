package commit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Rehearsal is a stage's changes, judged and applied to a head before anyone lands them. A landing that is given
// one does no work for each staged file. It never changes, and is safe for concurrent use.
//
// Its entries keep the stamp that they got then, although later versions pass it. That is sound while each of those
// versions leaves their paths alone, so it must be carried over every one. journal/landing-ahead.md has the argument.
type Rehearsal struct {
	result Result
	*rehearsed
}

// rehearsed is what a rehearsal shares with those that are carried from it.
type rehearsed struct {
	carrying sync.Mutex // since its transaction reads the [Stage]

	// late are the paths that get the landing's own stamp, in tree order.
	late []string
	// outline stands for the changes when a grant is checked, unless it has grown too long.
	outline []manifest.Change
}

// An outline has the first outlineDepth steps of each path.
const (
	outlineDepth = 2
	maxOutline   = 4096
)

var errNoRehearsal = errors.New("the stage must be judged when it lands")

// Rehearse applies a stage to a head under a stamp, which must be past the head's. It fails if the stage can't land by itself,
// whatever its indexes say. Only [Commit.Apply] gives a verdict. One made with Overwrite is good only for a landing that has it too.
func Rehearse(ctx context.Context, store Store, landing control.Request, staged Stage, head Head, stamp int64) (*Rehearsal, error) {
	shared := new(rehearsed)
	c := New(store, Request{
		Request: landing, Grant: control.Grant{Role: credential.Publisher}, Staged: outlined{staged, shared},
		Changes: func(context.Context) Changes { return func(func(manifest.Change, error) bool) {} },
	})
	t, err := c.try(ctx, head, stamp, stamp, []func(*transaction) rule{
		nothingTakenDown, immutablePathsKeepTheirBytes, stagedConditionsHold, indexesAreRead, shared.stampsMayWait,
	})
	if err != nil {
		return nil, err
	}
	if t.result.IsNoOp() {
		return nil, errNoRehearsal
	}
	slices.Sort(t.reads.hashes)
	slices.SortFunc(shared.late, manifest.ComparePaths)
	return &Rehearsal{t.result, shared}, nil
}

// Root returns that of the head's tree with the stage's changes.
func (r *Rehearsal) Root() manifest.Entry { return r.result.Root }

// Head returns the tree that it was applied to.
func (r *Rehearsal) Head() object.ID { return r.result.On.Tree }

// IsOn reports whether it holds on a head.
func (r *Rehearsal) IsOn(head Head) bool { return r.result.On.Same(head) }

// HasOrdersOf reports whether it has seen all of a head's takedowns and immutable patterns.
func (r *Rehearsal) HasOrdersOf(head Head) bool { return r.result.On.sameOrders(head) }

// Carry returns the rehearsal on the version that follows its head. It fails with a [manifest.OverlapError]
// if that version could matter to the stage. The work follows that version's changes.
func (r *Rehearsal) Carry(ctx context.Context, store Store, next Head) (*Rehearsal, error) {
	r.carrying.Lock()
	defer r.carrying.Unlock()
	result := r.result
	result.Stamp = max(result.Stamp, next.Stamp+1) // for the folders that both have changed
	result, err := New(store, Request{}).graft(ctx, result, next)
	if err != nil {
		return nil, err
	}
	if result.Added+result.Changed+result.Deleted == 0 {
		return nil, &manifest.OverlapError{}
	}
	return &Rehearsal{result, r.rehearsed}, nil
}

// stampsMayWait makes sure that no reader of the landing is given a time which that path has had before.
func (r *rehearsed) stampsMayWait(t *transaction) rule {
	return rule{
		changed: func(_ context.Context, c manifest.Change) error {
			if order, found := t.Takedowns.Latest(c.New.Sum); found && order.Stamp >= t.result.Stamp {
				return errNoRehearsal
			}
			if needsLandingsStamp(c) {
				r.late = append(r.late, strings.Clone(c.Path))
			}
			return nil
		},
		// A new symlink gives its own time to whatever it leads to.
		moved: func(ctx context.Context, m move) error {
			return m.overlaps(ctx, func(ctx context.Context, c manifest.Change) (bool, error) {
				if c.New.Kind != manifest.Symlink {
					return false, nil
				}
				before, beforeErr := asRead(ctx, m.to, c.Path)
				after, afterErr := asRead(ctx, m.after, c.Path)
				return before.Kind != manifest.File || !before.Same(after), errors.Join(beforeErr, afterErr)
			})
		},
	}
}

// needsLandingsStamp is true where readers came through to other files, which versions may change meanwhile.
// It is also true of an index, since some tools ask whether it has changed since they last looked, by their own clock.
func needsLandingsStamp(c manifest.Change) bool {
	switch {
	case c.Old.Kind == manifest.Absent || c.New.Kind == manifest.Absent:
		return false
	case c.Old.Kind == manifest.File:
		return c.New.Kind != manifest.Dir && filename.IsRewritten(c.Path)
	default:
		return c.Old.Kind == manifest.Symlink || c.New.Kind == manifest.Symlink
	}
}

// applyRehearsed is [transaction.applyStaged] for a request that has a rehearsal.
func (t *transaction) applyRehearsed(ctx context.Context) (manifest.Result, error) {
	r := t.rehearsal
	if !r.IsOn(t.Head) {
		return manifest.Result{}, errors.New("the stage was rehearsed on another head")
	}
	if err := t.checkControlsRehearsed(ctx); err != nil {
		return manifest.Result{}, err
	}
	t.result.Asked += r.result.Asked
	result := r.result.Result
	if len(r.late) == 0 {
		return result, nil
	}
	tree, stamp := manifest.Tree{Nodes: t.nodes, Root: result.Root.Tree}, t.result.Stamp
	err := t.write(ctx, func(w Writer) (err error) {
		result.Root, err = tree.Place(ctx, func(yield func(manifest.Change, error) bool) {
			for _, path := range r.late {
				entry, err := tree.Find(ctx, path)
				if entry.Stamp = stamp; err == nil && entry.Kind == manifest.Dir {
					entry.Tree, err = tree.Restamp(ctx, entry, stamp, w.Put)
				}
				if !yield(manifest.Change{Path: path, New: entry}, err) {
					return
				}
			}
		}, stamp, w.Put)
		return err
	})
	return result, err
}

// checkControlsRehearsed reads the stage only if its outline doesn't show that the grant covers it.
func (t *transaction) checkControlsRehearsed(ctx context.Context) error {
	outline := t.rehearsal.outline
	isCovered := len(outline) < maxOutline && !slices.ContainsFunc(outline, func(c manifest.Change) bool { return !permits(t.Grant, c) })
	if isCovered || len(t.Grant.Prefixes) == 0 || t.controlsStage {
		return nil
	}
	for c, err := range t.Staged.Changes(ctx) {
		if err == nil {
			err = CheckControls(t.Grant, c)
		}
		if err != nil {
			return err
		}
	}
	t.controlsStage = true
	return nil
}

// An outlined stage notes its outline as it is read.
type outlined struct {
	Stage
	into *rehearsed
}

func (s outlined) Changes(ctx context.Context) Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range s.Stage.Changes(ctx) {
			s.into.addToOutline(c)
			if !yield(c, err) {
				return
			}
		}
	}
}

// addToOutline stands a change to a whole folder in for those deep within it.
func (r *rehearsed) addToOutline(c manifest.Change) {
	if len(r.outline) == maxOutline {
		return
	}
	for strings.Count(c.Path, "/") >= outlineDepth {
		c = manifest.Change{Path: manifest.Parent(c.Path)}
	}
	if last := len(r.outline) - 1; last < 0 || r.outline[last] != c {
		r.outline = append(r.outline, c)
	}
}
