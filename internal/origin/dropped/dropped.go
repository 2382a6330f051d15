// Package dropped saves the changes of a history that a recovery didn't keep, so that they can be published again.
package dropped

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// These end the name of the file beside a tar that lists paths, each ended by a NUL: those that the
// history deleted or, if its base isn't exact, those that it only lacks.
const (
	DeletedSuffix = ".deleted"
	AbsentSuffix  = ".absent"
)

// A History leads from Base to Head.
type History struct {
	Head, Base trust.SignedRoot
	Exact      bool // whether Base is the last version that was kept of it
}

// FileName returns the name of its tar in a data folder.
func (h History) FileName() string {
	return fmt.Sprintf("dropped-%d-%.8s.tar", h.Head.Version, h.Head.ID())
}

// ListSuffix returns what the name of the list adds to that of the tar.
func (h History) ListSuffix() string {
	if h.Exact {
		return DeletedSuffix
	}
	return AbsentSuffix
}

// Save writes what the history added or changed as a tar, less the files that are taken down, and then the list beside it.
func (h History) Save(ctx context.Context, objects *store.Store, takenDown func(manifest.Ref) bool, name string) error {
	file, err := os.Create(name + ".part")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriter(file)
	archive := tar.NewWriter(buffered)
	var deleted []byte
	for c, err := range manifest.Diff(ctx, objects.Nodes(), h.Base.Tree, h.Head.Tree) {
		if err != nil {
			return err
		}
		if c.New.Kind == manifest.Absent {
			deleted = append(append(deleted, c.Path...), 0)
			continue
		}
		if ref, _ := c.New.Ref(); c.New.Kind == manifest.File && takenDown(ref) {
			continue
		}
		if err := archive.WriteHeader(headerOf(c.Path, c.New)); err != nil {
			return err
		}
		if err := copyContent(ctx, archive, objects, c.New); err != nil {
			return err
		}
	}
	if err := errors.Join(archive.Close(), buffered.Flush(), file.Sync()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), name); err != nil {
		return err
	}
	return durable.WriteFile(name+h.ListSuffix(), deleted, 0o644) // this syncs the folder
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

func copyContent(ctx context.Context, to io.Writer, objects *store.Store, e manifest.Entry) error {
	if e.Kind != manifest.File {
		return nil
	}
	for chunk, err := range manifest.Chunks(ctx, objects.Nodes(), e, 0) {
		if err != nil {
			return err
		}
		data, err := manifest.ReadChunk(ctx, objects, chunk)
		if err != nil {
			return err
		}
		if _, err := to.Write(data); err != nil {
			return err
		}
	}
	return nil
}
