package origin

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
)

// A stageDisclosure is the landing or the spreading of a stage, which makes its files public.
type stageDisclosure struct {
	*publishService
	grant   control.Grant
	at      control.StageRevision
	allowed func(path string) bool
}

// check refuses it if another stage had one of those files first, and is under embargo.
// Two that each had one first wait for each other, until someone says which may go.
func (d stageDisclosure) check(ctx context.Context) error {
	others := embargoedStages(d.replica.stages())
	if len(others) < 2 || !slices.Contains(others, d.at.Name) { // any other was checked at each addition
		return nil
	}
	defer d.activity.begin()()
	own, release, err := d.replica.acquireStage(d.at)
	if err != nil {
		return err
	}
	defer release()
	for _, other := range slices.DeleteFunc(others, func(name string) bool { return name == own.Name }) {
		if err := d.checkAgainst(ctx, own, other); err != nil {
			return explainUnread(other, err)
		}
	}
	return nil
}

func (d stageDisclosure) checkAgainst(ctx context.Context, own state.Stage, name string) error {
	other, release, err := d.replica.acquireStage(control.StageRevision{Name: name})
	if errors.Is(err, fail.ErrNotFound) { // it has ended meanwhile
		return nil
	}
	if err != nil {
		return err
	}
	defer release()
	suspects, err := d.stagedLater(ctx, own, other)
	if err != nil {
		return err
	}
	staged, err := d.stagedAmong(ctx, d.grant, other, suspects)
	if err != nil || len(staged) == 0 {
		return err
	}
	return fail.As(fail.ErrConflict, "stage %s has these files, which are under embargo in stage %s; take them out of the first, "+
		`or land or spread the second, or to disclose them now run "slipway stage spread %s --allow-staged":%s`, own.Name, name, own.Name, listEmbargoed(staged, ""))
}

// stagedLater returns a path for each private file that a stage would land, and that another may have had before it.
func (d stageDisclosure) stagedLater(ctx context.Context, own, other state.Stage) (map[object.ID]string, error) {
	ours, err := d.stagedSums.of(ctx, d.stageObjects(), own)
	if err != nil {
		return nil, err
	}
	theirs, err := d.stagedSums.of(ctx, d.stageObjects(), other)
	if err != nil {
		return nil, err
	}
	later, files := ours.laterThan(theirs), map[object.ID]string{}
	if len(later) == 0 {
		return files, nil
	}
	for c, err := range d.stageObjects().Changes(ctx, own) {
		if err != nil {
			return nil, err
		}
		if _, listed := later[[8]byte(c.New.Sum[:])]; listed && !d.allowed(c.Path) && d.isSecret(ctx, c.New) {
			files[c.New.Sum] = c.Path
		}
	}
	return files, nil
}
