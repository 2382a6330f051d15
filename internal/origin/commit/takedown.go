package commit

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// nothingTakenDown refuses to bring withdrawn bytes back.
func nothingTakenDown(t *transaction) rule {
	return rule{asked: t.refuseErased, changed: t.refuseTakenDown}
}

func (t *transaction) refuseTakenDown(_ context.Context, c manifest.Change) error {
	if c.New.Kind != manifest.File {
		return nil
	}
	if err := t.Takedowns.Check(c.New.Sum); err != nil {
		return refuse(fail.ErrTakenDown, "%q can't be published: its bytes were %w", c.Path, err)
	}
	if t.KeepTimes && t.store.Withdrawn(c.New) {
		return refuse(fail.ErrTakenDown, "%q was once taken down, and can't be published with a time from before that", c.Path)
	}
	return nil
}

// refuseErased refuses a revert or copy that restores a file which a takedown has erased. Lifting
// the order brings no bytes back, and neither uploads any.
func (t *transaction) refuseErased(_ context.Context, c manifest.Change) error {
	restored := (t.Undoes != "" || t.isCopy(c)) && c.New.Kind == manifest.File && c.New.Stamp > 0
	if !restored {
		return nil
	}
	erased := t.Takedowns.Explain(c.New.Sum, c.New.Stamp, nil)
	if erased == nil {
		return nil
	}
	held, err := t.store.Holds(c.New)
	if err != nil {
		return err
	}
	if held {
		return nil
	}
	return refuse(fail.ErrTakenDown, "%q can't be restored: its bytes were %w", c.Path, erased)
}
