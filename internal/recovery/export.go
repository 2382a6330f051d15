package recovery

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/origin/dropped"
	"github.com/harborline/slipway/internal/recovery/plan"
)

const (
	deletedSuffix = dropped.DeletedSuffix
	absentSuffix  = dropped.AbsentSuffix
)

// exportFiles returns the exports that the data folder has.
func (r *run) exportFiles() (files []string) {
	names, _ := fs.Glob(os.DirFS(r.DataDir), "dropped-*.tar") // the pattern is sound
	for _, name := range names {
		files = append(files, filepath.Join(r.DataDir, name))
	}
	return files
}

func (r *run) exportFile(export plan.Export) string {
	return filepath.Join(r.DataDir, dropped.History(export).FileName())
}

func writeExport(ctx context.Context, trees *salvage, export plan.Export, name string) error {
	return dropped.History(export).Save(ctx, trees.store, trees.takenDown, name)
}
