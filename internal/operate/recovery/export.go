package recovery

import (
	"context"
	"path/filepath"

	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/dropped"
)

const (
	deletedSuffix = dropped.DeletedSuffix
	absentSuffix  = dropped.AbsentSuffix
)

// exportFiles returns the exports that the data folder has.
func (r *run) exportFiles() []string { return dropped.Tars(r.DataDir) }

func (r *run) exportFile(export plan.Export) string {
	return filepath.Join(r.DataDir, dropped.History(export).FileName())
}

func writeExport(ctx context.Context, trees *salvage, export plan.Export, name string) error {
	from := dropped.Source{Objects: trees.store, Nodes: trees.store.Nodes(), TakenDown: trees.takenDown}
	_, err := dropped.History(export).Save(ctx, from, name)
	return err
}
