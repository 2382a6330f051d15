package commit

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/protocol/control"
)

var errOlderIndex = errors.New("older index")

// maxDates keeps a version's entry within the log's limit, at 85 bytes each.
const maxDates = 20_000

// checkDates refuses to give apt a Release with an earlier Date than it has been given at that path. apt would silently
// keep the index that it has, and then get 404 for the packages that only that index names. It returns the dates to remember.
func (t *transaction) checkDates(ctx context.Context, step *indexguard.Step, known checkpoint.PathView) ([]checkpoint.SuiteDate, error) {
	var unseen, seen []checkpoint.SuiteDate // by whether the new tree has a file with that date
	past := pastFolders{t.store, map[string][]pastFolder{}}
	for suite, err := range step.ChangedSuites(ctx) {
		if err != nil {
			return nil, err
		}
		next, err := t.dateOf(ctx, suite.After.Entry)
		if err != nil && !t.DryRun { // which gives the dates of the files that have one
			return nil, &indexguard.UnavailableError{Path: suite.After.Path, Changed: true, Err: err}
		}
		remembered, isKnown := known.SuiteDate(suite.Folder)
		// The head's own file counts too, since releases before 0.8.0 remembered no dates.
		highest, err := t.dateOf(ctx, suite.Before.Entry)
		if err != nil && next != nil && !isKnown && !t.AllowOlderIndex {
			return nil, Damaged(err)
		}
		if next != nil && highest == nil && !isKnown && !suite.Hidden && !t.AllowOlderIndex {
			highest = t.lastDate(ctx, past.at(ctx, suite.Folder))
		}
		if t.Returned && isKnown && next != nil && next.Unix < remembered && (highest == nil || highest.Unix <= next.Unix) {
			continue // the later date is of another missed version, which may follow
		}
		if isKnown && !suite.Hidden && (highest == nil || remembered > highest.Unix) {
			highest = &control.IndexDate{Unix: remembered}
		}
		if next != nil && highest != nil && next.Unix < highest.Unix && !t.AllowOlderIndex {
			return nil, refuse(errOlderIndex, "nothing was published: the date of %q would go back from %s to %s, so apt would ignore it and fail to install; "+
				"sign the index again (in a revert, with --run COMMAND), or add --allow-older-index", suite.After.Path, highest, next)
		}
		dates := &unseen
		if next != nil {
			if highest = next; !isKnown || remembered < next.Unix {
				dates = &seen
			}
		}
		if highest != nil && !suite.Hidden && (!isKnown || highest.Unix != remembered) {
			*dates = append(*dates, checkpoint.SuiteDate{Folder: checkpoint.HashPath(suite.Folder), Unix: highest.Unix})
		}
	}
	if len(unseen) > maxDates && !t.AllowOlderIndex {
		return nil, refuse(fail.ErrUsage, "nothing was published: it deletes %d apt suites whose dates the origin has yet to remember; "+
			"delete up to %d at a time, or add --allow-older-index", len(unseen), maxDates)
	}
	dates := append(unseen, seen...) // of which those left out are remembered when their files change or go
	return dates[:min(len(dates), maxDates)], ctx.Err()
}

// dateOf returns the Date in a file's first chunk, or nil.
func (t *transaction) dateOf(ctx context.Context, file manifest.Entry) (*control.IndexDate, error) {
	if file.Kind != manifest.File {
		return nil, nil
	}
	if date, given := t.intent.Dates[file.Sum]; given && t.DryRun {
		return &date, nil
	}
	text, err := readStart(ctx, t.store.Files(), file, 1)
	return control.ParseIndexDate(text), err
}
