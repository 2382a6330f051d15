package recovery

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/recovery/plan"
)

// These end the name of the file beside an export that lists paths, each ended by a NUL: those that the
// history deleted or, if the export isn't exact, those that it only lacks.
const (
	deletedSuffix = ".deleted"
	absentSuffix  = ".absent"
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
	return filepath.Join(r.DataDir, fmt.Sprintf("dropped-%d-%.8s.tar", export.Head.Version, export.Head.ID()))
}

// writeExport saves what a dropped history added or changed as a tar, less the files that are taken down.
func writeExport(ctx context.Context, trees *salvage, export plan.Export, name string) error {
	file, err := os.Create(name + ".part")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriter(file)
	archive := tar.NewWriter(buffered)
	var deleted []byte
	for c, err := range manifest.Diff(ctx, trees.store.Nodes(), export.Base.Tree, export.Head.Tree) {
		if err != nil {
			return err
		}
		if c.New.Kind == manifest.Absent {
			deleted = append(append(deleted, c.Path...), 0)
			continue
		}
		if ref, _ := c.New.Ref(); c.New.Kind == manifest.File && trees.takenDown(ref) {
			continue
		}
		if err := archive.WriteHeader(headerOf(c.Path, c.New)); err != nil {
			return err
		}
		if err := copyContent(ctx, archive, trees, c.New); err != nil {
			return err
		}
	}
	if err := errors.Join(archive.Close(), buffered.Flush(), file.Sync()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), name); err != nil {
		return err
	}
	suffix := deletedSuffix
	if !export.Exact {
		suffix = absentSuffix
	}
	return durable.WriteFile(name+suffix, deleted, 0o644) // this syncs the folder
}

func headerOf(path string, e manifest.Entry) *tar.Header {
	header := &tar.Header{Name: path, Mode: 0o755, ModTime: time.Unix(e.Stamp, 0), Format: tar.FormatGNU}
	switch e.Kind {
	case manifest.Dir:
		header.Typeflag = tar.TypeDir
	case manifest.Symlink:
		header.Typeflag, header.Linkname = tar.TypeSymlink, e.Target
	default:
		header.Typeflag, header.Size = tar.TypeReg, int64(e.Size)
		if !e.Exec {
			header.Mode = 0o644
		}
	}
	return header
}

func copyContent(ctx context.Context, to io.Writer, trees *salvage, e manifest.Entry) error {
	if e.Kind != manifest.File {
		return nil
	}
	for chunk, err := range manifest.Chunks(ctx, trees.store.Nodes(), e, 0) {
		if err != nil {
			return err
		}
		data, err := manifest.ReadChunk(ctx, trees.store, chunk)
		if err != nil {
			return err
		}
		if _, err := to.Write(data); err != nil {
			return err
		}
	}
	return nil
}
