package commit

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A request may rely on paths that it doesn't name. A stage keeps that with the revision, and its landing checks it again.

// A Stage is what a request lands.
type Stage interface {
	// Changes starts from the first change at each call. Old's stamp is the latest that the head's entry may have, or 0 for any.
	Changes(context.Context) Changes
	// Conditions yields the revisions', newest first.
	Conditions(context.Context) iter.Seq2[Condition, error]
	// Copies yields the files and symlinks that revisions have copied from the head.
	Copies(context.Context) iter.Seq2[Copied, error]
	// Unseen tells of the path that Changes has just yielded.
	Unseen() Unseen
	// Naming returns the zero value for a path that no revision names.
	Naming(ctx context.Context, path string) (Naming, error)
	// TakenOutLater tells of the revisions that stay staged, and take a file or symlink out.
	TakenOutLater(path string) TakeOut
}

// Unseen is what versions have done to a staged path since its publishers last accepted the head's, and that no stamp shows.
type Unseen struct {
	// Revert is the last that has changed it, or 0. With Unsure, nothing says whether that version was a revert.
	Revert uint64
	Unsure bool
	// Change says that a version has changed it, other than a landing of this stage.
	Change bool
	// Lost says that versions of which nothing is known may have done either.
	Lost bool
	Ended
}

// Ended is what has become of the last revision to name a path, in a history that a recovery lost.
type Ended struct {
	Dropped bool
	// LandedIn, unless 0, is a version that has come back.
	LandedIn uint64
}

// A Naming says which revisions name a path.
type Naming struct {
	// Held says that the path is among the stage's changes. It has been since HeldFrom, or else was from then until it was taken out.
	Held     bool
	HeldFrom uint64
	// Last is the last to name it, and Changed the last that did more than repeat what the stage had.
	Last, Changed uint64
}

// A TakeOut is the last revision that takes a path out of its stage, or 0.
type TakeOut struct {
	Revision uint64
	// Declared is false if only deletions did that. Those go on to delete the file if it lands before them.
	Declared bool
}

// A Condition is what a revision relies on in a folder, but for the paths that its stage names or its source excludes.
type Condition struct {
	Revision   uint64              `json:"-"`
	Kind       ConditionKind       `json:"kind"`
	Scope      control.Path        `json:"scope,omitempty"`
	Exclusions *control.Exclusions `json:"exclusions,omitempty"`
	// Seen is the node that the head had at Folder, which is at or beneath Scope. Nothing keeps it from expiring.
	Folder control.Path `json:"folder,omitempty"`
	Seen   object.ID    `json:"seen,omitzero"`
	// EarlierEnded says that a revision which it was judged on may since have landed or been dropped.
	EarlierEnded bool `json:"-"`

	// later are the conditions that speak for it, but for what their sources exclude.
	later []Condition
}

// A ConditionKind says which changes to the folder break a condition.
type ConditionKind string

const (
	synced   ConditionKind = "synced"  // any file that the source lacks
	checked  ConditionKind = "checked" // any change
	listed   ConditionKind = "listed"  // any name that comes or goes
	wholeSet ConditionKind = "set"     // anything that is taken away, if the landing overwrites in the folder
	indexed  ConditionKind = "indexed" // none; release 0.7.0 stored these
)

// ConditionOn returns the request's condition on the head's tree, or nil.
func (c *Commit) ConditionOn(ctx context.Context, head object.ID) (_ *Condition, err error) {
	condition := &Condition{Scope: c.Scope, Folder: c.Scope, Exclusions: c.intent.Exclusions}
	switch {
	case c.Sync:
		condition.Kind = synced
	case c.Expect != nil && c.intent.Listed != nil:
		condition.Kind, condition.Folder = listed, *c.intent.Listed
	case c.Expect != nil:
		condition.Kind = checked
	case c.intent.WholeSet:
		condition.Kind = wholeSet
	default:
		return nil, nil
	}
	condition.Seen, err = manifest.Tree{Nodes: c.nodes, Root: head}.Folder(ctx, string(condition.Folder))
	return condition, err
}

// covers reports whether a later condition speaks for all that an earlier one did, unless its source excludes that.
func (c Condition) covers(earlier Condition) bool {
	seesAll := c.Kind == synced || c.Kind == checked || (c.Kind == listed && earlier.Kind == listed)
	return seesAll && manifest.Within(string(earlier.Folder), string(c.Folder))
}

// excludesNoMoreThan may err towards no.
func (c Condition) excludesNoMoreThan(earlier Condition) bool {
	own, other := cmp.Or(c.Exclusions, new(control.Exclusions)), cmp.Or(earlier.Exclusions, new(control.Exclusions))
	return len(own.Patterns)+len(own.Files) == 0 ||
		(c.Scope == earlier.Scope && slices.Equal(own.Patterns, other.Patterns) && slices.Equal(own.Files, other.Files))
}

func (c Condition) isBrokenBy(change manifest.Change) bool {
	switch c.Kind {
	case synced:
		return isLeaf(change.New)
	case listed:
		return comesOrGoes(change)
	case wholeSet:
		return isLeaf(change.Old)
	default:
		return true
	}
}

func comesOrGoes(c manifest.Change) bool {
	return c.Old.Kind == manifest.Absent || c.New.Kind == manifest.Absent
}

func (c Condition) refusal(path string) error {
	why := map[ConditionKind]string{
		synced:   "its --sync lacks that; stage it again with the newest --base",
		checked:  "its --check has not seen that; run checkout in its tree, and stage it again with --check",
		listed:   "its incremental tar lists that otherwise; stage a plain tar with --sync",
		wholeSet: "--overwrite would mix its working copy's changes with that; take the paths that conflict out with stage remove, run checkout in that tree, stage it again, and land without --overwrite",
	}
	cause := "a version"
	if c.Kind == synced && c.EarlierEnded {
		cause = "a drop or a version"
	}
	return refuse(fail.ErrConflict, "conflict: nothing was published, because %s has changed %q since revision %d was staged, and %s", cause, path, c.Revision, why[c.Kind])
}

// stagedConditionsHold makes it a conflict if the head no longer has what a revision relied on. An overwrite
// doesn't win those: the way on is to stage the change again, where all the rules see it.
func stagedConditionsHold(t *transaction) rule {
	if t.Staged == nil || t.rehearsal != nil {
		return rule{}
	}
	inForce := conditionsByFolder{}
	return rule{
		first: func(ctx context.Context) error {
			if err := t.checkStagedCopies(ctx); err != nil {
				return err
			}
			return t.checkConditions(ctx, inForce)
		},
		moved: func(ctx context.Context, m move) error { return t.checkConditionsMoved(ctx, inForce, m) },
	}
}

// conditionsByFolder has each condition under its Folder.
type conditionsByFolder map[string][]Condition

// over yields those on a path, and on the folders above it.
func (all conditionsByFolder) over(path string) iter.Seq[Condition] {
	return func(yield func(Condition) bool) {
		for ; ; path = manifest.Parent(path) {
			for _, c := range all[path] {
				if !yield(c) {
					return
				}
			}
			if path == "" {
				return
			}
		}
	}
}

// checkConditions notes those that count in inForce.
func (t *transaction) checkConditions(ctx context.Context, inForce conditionsByFolder) error {
	for c, err := range t.Staged.Conditions(ctx) {
		if err != nil {
			return err
		}
		folder := string(c.Folder)
		counts := c.Kind != indexed && (c.Kind != wholeSet || t.overwrittenIn[folder])
		for later := range inForce.over(folder) {
			if later.covers(c) {
				counts, c.later = counts && !later.excludesNoMoreThan(c), append(c.later, later)
			}
		}
		if !counts {
			continue
		}
		if err := t.checkCondition(ctx, c, t.changesSince(ctx, c)); err != nil {
			return err
		}
		inForce[folder] = append(inForce[folder], c)
	}
	return nil
}

// checkConditionsMoved checks those in whose folders a move has changed something.
func (t *transaction) checkConditionsMoved(ctx context.Context, inForce conditionsByFolder, m move) error {
	if len(inForce) == 0 {
		return nil
	}
	checked := map[uint64]bool{} // by revision
	for change, err := range m.changes(ctx) {
		if err != nil {
			return err
		}
		for c := range inForce.over(change.Path) {
			if checked[c.Revision] {
				continue
			}
			checked[c.Revision] = true
			if err := t.checkCondition(ctx, c, m.changes(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// changesSince yields what has happened to a condition's folder.
func (t *transaction) changesSince(ctx context.Context, c Condition) Changes {
	return func(yield func(manifest.Change, error) bool) {
		now, err := t.before.Folder(ctx, string(c.Folder))
		if err != nil {
			yield(manifest.Change{}, err)
			return
		}
		then := c.Seen
		if c.Kind == synced && (now != then || c.EarlierEnded) { // which names all that may be there, and so needs no old node
			then = object.ID{}
		}
		for change, err := range t.diffIn(ctx, string(c.Folder), then, now) {
			if errors.Is(err, errDamaged) && !then.IsZero() { // it may have expired
				err = c.refusal("/" + string(c.Folder))
			}
			if !yield(change, err) {
				return
			}
		}
	}
}

// speaksFor returns a test of whether a change is to a path that a condition's source has, and no later one's.
func (t *transaction) speaksFor(c Condition) changeTest {
	var sources []*transaction
	for _, of := range slices.Concat([]Condition{c}, c.later) {
		source := &transaction{Commit: New(t.store, Request{Request: control.Request{Scope: of.Scope, Intent: &control.Intent{Exclusions: of.Exclusions}}})}
		source.exclusions.transaction = source
		sources = append(sources, source)
	}
	return func(ctx context.Context, change manifest.Change) (bool, error) {
		for i, source := range sources {
			if matters, err := source.mattersToSource(ctx, change); err != nil || matters != (i == 0) {
				return false, err
			}
		}
		return true, nil
	}
}

func (t *transaction) checkCondition(ctx context.Context, c Condition, changes Changes) error {
	speaksFor := t.speaksFor(c)
	for change, err := range changes {
		if err != nil {
			return err
		}
		if !manifest.Within(change.Path, string(c.Folder)) || !c.isBrokenBy(change) {
			continue
		}
		matters, err := speaksFor(ctx, change)
		if err != nil {
			return err
		}
		if !matters {
			continue
		}
		named, err := t.Staged.Naming(ctx, change.Path)
		if err != nil {
			return err
		}
		takenOutSince := named.HeldFrom <= c.Revision && c.Revision < named.Last
		if !named.Held && !takenOutSince {
			return c.refusal(change.Path)
		}
	}
	return nil
}

// checkStagedCopies refuses to land a copy whose source has changed or gone, unless a later revision or the head has dealt with its destination.
func (t *transaction) checkStagedCopies(ctx context.Context) error {
	dests := map[uint64]bool{} // of later copies, by hash
	for copied, err := range t.Staged.Copies(ctx) {
		if err != nil {
			return err
		}
		dest := maphash.String(readSeed, copied.Dest)
		if dests[dest] {
			continue
		}
		dests[dest] = true
		t.reads.add(copied.Source.Path, false)
		source, sourceErr := t.before.Find(ctx, copied.Source.Path)
		held, destErr := t.before.Find(ctx, copied.Dest)
		if err := errors.Join(sourceErr, destErr); err != nil {
			return err
		}
		if source.Same(copied.Source.Entry) || held.Same(copied.Source.Entry) {
			continue
		}
		named, err := t.Staged.Naming(ctx, copied.Dest)
		if err != nil {
			return err
		}
		if named.Changed <= copied.Revision {
			return refuse(fail.ErrConflict, "conflict: nothing was published, because a version has changed or deleted %q since revision %d copied it; "+
				"take %q out with stage remove, or copy it again with publish --stage %s --overwrite", copied.Source.Path, copied.Revision, copied.Dest, t.FromStage.Name)
		}
	}
	return nil
}
