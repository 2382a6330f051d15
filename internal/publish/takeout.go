package publish

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// TakeOut removes the request's stage's changes at and beneath some paths. Where it has none it does nothing, so it may be run again.
func (p *Publisher) TakeOut(ctx context.Context, paths []string) error {
	if err := durable.MkdirAll(p.StateDir, 0o700); err != nil {
		return err
	}
	var out *takeOut
	defer func() { out.close() }()
	var read control.StageRevision
	err := p.Origin.ReadStage(ctx, control.StageRevision{Name: p.Request.Stage}, func(stage control.Stage, staged changes) error {
		out.close()
		read, out = stage.StageRevision, newTakeOut(paths, workcopy.NewEdits(p.StateDir))
		return out.gather(staged)
	})
	if err != nil {
		return err
	}
	var named []control.Path
	for _, path := range slices.Sorted(slices.Values(paths)) {
		if out.held[path] {
			named = append(named, control.Path(path))
		} else {
			p.Logger.Warn("the stage has nothing at this path", "stage", p.Request.Stage, "path", path)
		}
	}
	if len(named) == 0 {
		return p.Report(control.Outcome{Staged: &read})
	}
	p.Request.Overwrite, p.Request.AllowMassDelete = true, true
	return p.run(ctx, source{read: func(_ context.Context, d *draft) error {
		d.request.Intent.Delete, d.request.Intent.TakesOut = named, true // the stage may land meanwhile
		d.request.Intent.UndoesDeletions = out.undoesDeletions
		return addAll(d.edits, "", out.deletions.Changes(""))
	}}, noOutbox{})
}

// A takeOut has a deletion for each of the stage's changes that is to go. One for a whole folder would have the origin read the head's files in it.
type takeOut struct {
	held            map[string]bool // by each path that was asked for
	deletions       *workcopy.Edits
	undoesDeletions bool
}

func newTakeOut(paths []string, into *workcopy.Edits) *takeOut {
	t := &takeOut{held: map[string]bool{}, deletions: into}
	for _, path := range paths {
		t.held[path] = false
	}
	return t
}

func (t *takeOut) close() {
	if t != nil {
		t.deletions.Close()
	}
}

func (t *takeOut) gather(staged changes) error {
	var above []manifest.Change // the folders that the stage takes away, and that a file which stays would need
	for c, err := range staged {
		if err != nil {
			return err
		}
		above = slices.DeleteFunc(above, func(folder manifest.Change) bool { return !manifest.Within(c.Path, folder.Path) })
		if !t.mark(c.Path) {
			if c.Old.Kind == manifest.Dir && c.New.Kind != manifest.Dir {
				above = append(above, c)
			}
			continue
		}
		out := manifest.Change{Path: c.Path, Old: c.New}
		if c.New.Kind == manifest.Absent {
			if err := t.putBack(above); err != nil {
				return err
			}
			out.Old, above, t.undoesDeletions = c.Old, nil, true
		}
		if err := t.deletions.Add(out); err != nil {
			return err
		}
	}
	return nil
}

// putBack stages folders again. To take their deletions out would take out all that the stage has added to them since.
func (t *takeOut) putBack(folders []manifest.Change) error {
	for _, c := range folders {
		if c.New.Kind != manifest.Absent {
			return fail.As(fail.ErrConflict, "nothing was taken out, because the stage puts a %s in place of the folder %q; take that out instead", c.New.Kind, c.Path)
		}
		if err := t.deletions.Add(manifest.Change{Path: c.Path, New: manifest.Entry{Kind: manifest.Dir}}); err != nil {
			return err
		}
	}
	return nil
}

// mark reports whether a path is at or beneath one that was asked for.
func (t *takeOut) mark(path string) (asked bool) {
	for ; path != ""; path = manifest.Parent(path) {
		if _, found := t.held[path]; found {
			t.held[path], asked = true, true
		}
	}
	return asked
}

// noOutbox is for a request that is harmless to make twice, and so needs no receipt.
type noOutbox struct{}

func (noOutbox) save(context.Context, control.Ticket, *draft) (*control.Outcome, error) {
	return nil, nil
}
func (noOutbox) remove(*workcopy.Edits, bool) error                      { return nil }
func (noOutbox) repeated(context.Context, *workcopy.Edits, uint64) error { return nil }
