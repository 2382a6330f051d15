package origin

import (
	"context"
	"errors"
	"io"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
)

// This file is for a request whose name an earlier one has used.

// recall looks in the permanent record for a named request that the state has forgotten.
func (p *publication) recall(ctx context.Context, forgotten state.Result) state.Result {
	defer p.activity.begin()()
	version, err := p.findNamed(ctx)
	if err != nil {
		return state.Result{Err: err}
	}
	if version == 0 {
		return forgotten
	}
	root, _ := p.replica.root(version)
	outcome := control.Outcome{Version: version, Root: root.Note, Made: true, Repeated: true}
	return state.Result{Settlement: control.Settlement{Landed: true, Outcome: outcome}}
}

// findNamed returns the version that the permanent record has under the request's name, or 0.
func (p *publication) findNamed(ctx context.Context) (uint64, error) {
	query := control.RecordQuery{Name: p.by.Name, ID: p.Name}
	for {
		page, err := p.replica.searchRecord(ctx, query)
		switch {
		case err != nil:
			return 0, err
		case len(page.Acts) > 0:
			return page.Acts[0].Version, nil
		case page.Next == 0:
			return 0, nil
		}
		query.Next = page.Next
	}
}

// checkRepeat refuses to give an earlier request's outcome to plainly another change.
func (p *publication) checkRepeat(ctx context.Context, body io.Reader, outcome control.Outcome) error {
	defer p.activity.begin()()
	if p.changes == nil {
		if err := p.receiveChanges(ctx, body); err != nil {
			return err
		}
	}
	if done, err := p.checkStageRepeat(ctx, outcome); done {
		return err
	}
	earlier, known, err := p.findEarlier(ctx, outcome)
	if errors.Is(err, fail.ErrCorrupt) {
		return awaitRepair(err)
	}
	if err != nil {
		return err
	}
	if !known {
		return nil
	}
	err = p.newJudge(nil).CheckRepeat(ctx, earlier)
	if refusal, refused := errors.AsType[commit.Refusal](err); refused {
		return control.Decided{Err: refusal} // no request with that name can land
	}
	if errors.Is(err, fail.ErrNotFound) { // the version was lost before its paths were recorded
		return nil
	}
	return err
}

// findEarlier looks up what an earlier request did. That isn't known if the record has lost it.
func (p *publication) findEarlier(ctx context.Context, outcome control.Outcome) (_ commit.Earlier, known bool, _ error) {
	earlier := commit.Earlier{Version: outcome.Version, Made: outcome.Made, Paths: func(func(control.Path, error) bool) {}}
	root, err := p.acquire(ctx, outcome.Version)
	if errors.Is(err, fail.ErrExpired) {
		earlier.Expired = true
		root, err = p.acquire(ctx, p.replica.head().Version)
	}
	if err != nil {
		return earlier, false, err
	}
	earlier.Tree = root.Tree
	if !outcome.Made {
		return earlier, true, nil
	}
	found, err := p.findRecorded(ctx, outcome.Version)
	if err != nil {
		return earlier, false, err
	}
	if found == nil || found.PathsUnknown {
		return earlier, false, nil
	}
	earlier.Paths = found.AllPaths
	if found.Action == control.Reverted {
		earlier.Undoes = found.Subject
	}
	// A version that a recovery took from mirrors has no name in the record, which then can't say whether it was a revert.
	return earlier, found.ID != "" || p.Undoes == "", nil
}

// findRecorded returns the record's entry for the earlier request, or nil. A recovery's own version
// stands for those that it renumbered, but their paths are recorded under their first numbers.
func (p *publication) findRecorded(ctx context.Context, version uint64) (*record.Version, error) {
	current := p.replica.record()
	release, err := p.replica.recordRefs.Keep(current.Tree)
	p.onClose(release)
	if err != nil {
		return nil, err
	}
	found, err := record.FindVersion(ctx, p.replica.store, current, version)
	if err != nil {
		return nil, err
	}
	if found == nil || found.Action != control.Recovered {
		return found, nil
	}
	if version, err = p.findNamed(ctx); err != nil {
		return nil, err
	}
	if version == 0 {
		return nil, nil
	}
	return record.FindVersion(ctx, p.replica.store, current, version)
}
