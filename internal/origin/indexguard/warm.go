package indexguard

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/object"
)

// saveInterval keeps the saved tree among those that are retained.
const saveInterval = 10 * time.Minute

// warming is what [Guard.Warm] has done so far.
type warming struct {
	last    *catalog
	saved   *catalog
	savedAt time.Time
}

// Warm reads a tree's indexes, so that the next request need not, nor the first after a restart. Its calls may not overlap.
func (g *Guard) Warm(ctx context.Context, source Source, root object.ID) error {
	v, err := g.view(ctx, source, root)
	if err == nil && v.damage != nil {
		v, err = g.surveyAgain(ctx, source, root)
	}
	if err != nil {
		return err
	}
	for path := range v.labelled(unread.of("")) {
		for _, i := range v.mark(path).indexes {
			var earlier []*index
			if last := g.warming.last; last != nil && last.mark(path) != nil {
				earlier = last.mark(path).indexes
			}
			_ = v.readAndProve(ctx, task{v.mark(path), i}, earlier) // a request that needs it meets the same error
		}
	}
	if v, err = g.view(ctx, source, root); err != nil {
		return err
	}
	g.warming.last = v.catalog
	v.dropSpare()
	return v.save(ctx)
}

// readAndProve is [view.readAhead] that also looks a list's names up, so that a node which is then elected has a proof for the next edit.
func (v view) readAndProve(ctx context.Context, t task, earlier []*index) error {
	if _, found := v.knownSummary(t.index.content()); found {
		return nil
	}
	c := (&round{Step: &Step{before: v, after: v, excuses: new(excuses)}}).newCheck(v.finder(ctx), t)
	c.isNew = true
	return v.withList(ctx, t.index, earlier, func(known *summary, list *indexfile.List, _ *indexfile.Meter) error {
		if known.HasOtherSums || list.Bytes() < v.provenBytes || t.index.format == indexfile.Release { // the first would hash its pool
			return nil
		}
		return c.judgeList(known, list, lastVersion{})
	})
}

// surveyAgain replaces what is known of the trees, once their damage has been repaired.
func (g *Guard) surveyAgain(ctx context.Context, source Source, root object.ID) (view, error) {
	v, err := g.survey(ctx, source, root)
	if err == nil && v.damage == nil {
		g.catalogs.clear()
		g.latest.Store(v.catalog)
	}
	return v, err
}

// save shelves the catalog once more paths have changed than it has marks, so that its work too follows the changes.
func (v view) save(ctx context.Context) error {
	w := &v.warming
	isDue := w.saved == nil || (w.saved.root != v.root && v.moved-w.saved.moved >= v.marks.Len()) || time.Since(w.savedAt) >= saveInterval
	if isWhole := v.damage == nil; v.shelf.dir == "" || !isWhole || !isDue {
		return nil
	}
	keeps := map[string]bool{catalogFile: true}
	for i := range v.onShelf {
		keeps[i.content().fileName()] = !v.isWithdrawn(ctx, i.file)
	}
	err := v.shelf.tidy(keeps)
	if err == nil && (w.saved == nil || w.saved.root != v.root) {
		err = v.shelf.putCatalog(v.catalog)
	}
	if err == nil {
		w.saved, w.savedAt = v.catalog, time.Now()
	}
	return err
}
