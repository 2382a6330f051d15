package commit

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

var errOlderIndex = errors.New("older index")

// indexDatesAdvance refuses to replace an apt Release file by one with an earlier Date, directly or through a symlink.
// apt would silently keep the index that it has, and then get 404 for the packages that only that index names.
func indexDatesAdvance(t *transaction) rule {
	if t.AllowOlderIndex {
		return rule{}
	}
	relinked := false
	return rule{
		changed: func(ctx context.Context, c manifest.Change) error {
			relinked = relinked || relinks(c)
			if err := t.checkIndexDate(ctx, c); err != nil {
				return err
			}
			if err := t.checkPulledIndex(ctx, c); err != nil {
				return err
			}
			return t.checkDatePastStage(ctx, c)
		},
		last: func(ctx context.Context) error {
			if !relinked && !t.otherDateFell {
				return nil
			}
			return t.checkRelinkedDates(ctx)
		},
		moved: func(ctx context.Context, m move) error {
			if !relinked && !t.otherDateFell {
				return nil
			}
			return m.overlaps(ctx, t.mayMoveAnIndex)
		},
	}
}

// mayMoveAnIndex reports whether a change may alter the dates that are found through some symlink.
func (t *transaction) mayMoveAnIndex(ctx context.Context, c manifest.Change) (bool, error) {
	if c.New.Kind != manifest.File {
		return c.New.Kind == manifest.Symlink || relinks(c), nil
	}
	date, err := t.dateOf(ctx, c.New)
	return date != nil || err != nil, nil
}

var releaseNames = []string{"InRelease", "Release"}

func isRelease(file string) bool { return slices.Contains(releaseNames, path.Base(file)) }

// checkIndexDate judges one replaced file. A symlink anywhere may give a file an index's name,
// so one with an index's fields counts under any.
func (t *transaction) checkIndexDate(ctx context.Context, c manifest.Change) error {
	if c.Old.Kind != manifest.File || c.New.Kind != manifest.File {
		return nil
	}
	next, err := t.dateOf(ctx, c.New)
	if err != nil {
		return t.unreadIndex(c.Path, err)
	}
	if next == nil || t.store.Withdrawn(c.Old) { // whose date went with its bytes
		return nil
	}
	current, err := t.dateOf(ctx, c.Old)
	if !isRelease(c.Path) && !next.Release {
		t.otherDateFell = t.otherDateFell || current == nil || next.Unix < current.Unix // one that can't be read counts as later
		return nil
	}
	if err != nil {
		return Damaged(err)
	}
	if current == nil || next.Unix >= current.Unix {
		return nil
	}
	return olderIndex(c.Path, current.String(), next)
}

func olderIndex(path, from string, to *control.IndexDate) error {
	return refuse(errOlderIndex, "nothing was published: the date of %q would go back from %s to %s, so apt would ignore it and fail to install; "+
		"sign the index again (in a revert, with --run COMMAND), or add --allow-older-index", path, from, to)
}

// pulledSearch is how many of the newest versions are searched for an index that has gone: over two days' worth.
const pulledSearch = 1000

// checkPulledIndex judges an index whose predecessor was deleted or taken down. apt keeps that one all the same.
func (t *transaction) checkPulledIndex(ctx context.Context, c manifest.Change) error {
	if !isRelease(c.Path) || c.New.Kind != manifest.File || (c.Old.Kind != manifest.Absent && !t.store.Withdrawn(c.Old)) {
		return nil
	}
	next, err := t.dateOf(ctx, c.New)
	if err != nil {
		return t.unreadIndex(c.Path, err)
	}
	if next == nil {
		return nil
	}
	last, erased := t.lastUnerased(ctx, c)
	// An erased file's date went with its bytes, but it was signed before it was published.
	// If its stamp is still to come, any index from the last hour counts as fresh.
	const hour = 3600
	mayBeOlder := next.Unix < erased.Stamp && (erased.Stamp <= t.now || next.Unix < t.now-hour)
	if erased.Kind == manifest.File && (last.Sum == c.New.Sum || mayBeOlder) {
		return olderIndex(c.Path, "that of a file which was taken down", next)
	}
	if last.Kind != manifest.File {
		return nil
	}
	if date, _ := t.dateOf(ctx, last); date != nil && next.Unix < date.Unix {
		return olderIndex(c.Path, date.String(), next)
	}
	return nil
}

// lastUnerased returns the last file that a changed path has had, and the newest erased one that it passed over, if any.
// It also passes over a version that is damaged or expires meanwhile, which should stop no publish.
func (t *transaction) lastUnerased(ctx context.Context, c manifest.Change) (_, erased manifest.Entry) {
	roots := t.store.Roots()
	for _, root := range slices.Backward(roots[max(len(roots)-pulledSearch, 0):]) {
		file, _ := asRead(ctx, manifest.Tree{Nodes: t.store.Nodes(), Root: root.Tree}, c.Path)
		if file.Kind != manifest.File {
			continue
		}
		if file.Sum == c.New.Sum || !t.store.Withdrawn(file) {
			return file, erased
		}
		erased = cmp.Or(erased, file)
	}
	return manifest.Entry{}, erased
}

// checkDatePastStage holds a landing's own file against the head's, which is the one that readers have, whatever the stage made of it.
func (t *transaction) checkDatePastStage(ctx context.Context, c manifest.Change) error {
	if stageIsIn := t.withStaged.Nodes != nil; t.Staged == nil || !stageIsIn || c.New.Kind != manifest.File {
		return nil
	}
	published, err := asRead(ctx, t.before, c.Path)
	if err != nil {
		return err
	}
	return t.checkIndexDate(ctx, manifest.Change{Path: c.Path, Old: published, New: c.New})
}

// unreadIndex says what follows if a new file can't be read.
func (t *transaction) unreadIndex(path string, cause error) error {
	switch {
	case t.DryRun: // which gives the dates of those that have one
		return nil
	case !isRelease(path): // the check of its hash will fail
		return nil
	case errors.Is(cause, fail.ErrNotFound):
		return fail.As(control.ErrIncomplete, "the leader lacks %q: %v", path, cause)
	}
	return cause
}

// dateOf returns the Date in a file's first chunk, or nil.
func (t *transaction) dateOf(ctx context.Context, file manifest.Entry) (*control.IndexDate, error) {
	if date, given := t.intent.Dates[file.Sum]; given && t.DryRun {
		return &date, nil
	}
	text, err := readStart(ctx, t.store.Files(), file, 1)
	return control.ParseIndexDate(text), err
}
