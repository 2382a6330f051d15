package standin

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/pathlist"
)

// batches groups files into units of work of a few megabytes.
func batches(files iter.Seq[File]) iter.Seq[[]File] {
	const batchFiles, batchBytes = 512, 4 << 20
	return func(yield func([]File) bool) {
		var batch []File
		var size int64
		for f := range files {
			batch = append(batch, f)
			size += f.Size
			if len(batch) == batchFiles || size >= batchBytes {
				if !yield(batch) {
					return
				}
				batch = nil
				size = 0
			}
		}
		yield(batch)
	}
}

func inParallel(ctx context.Context, files iter.Seq[File], do func(File) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), 16))
	for batch := range batches(files) {
		if running.Err() != nil {
			break
		}
		group.Go(func() error {
			for _, f := range batch {
				if err := do(f); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (f File) mode() fs.FileMode {
	if f.Exec {
		return 0o755
	}
	return 0o644
}

// WriteTar writes the files as a tar stream, in order.
func WriteTar(ctx context.Context, w io.Writer, files iter.Seq[File]) error {
	const ahead = 6             // batches being rendered while one is written
	const maxRendered = 8 << 20 // a larger file is streamed when its turn comes
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	buffers := sync.Pool{New: func() any { return new(bytes.Buffer) }}
	writes := make(chan func() error, ahead)
	go func() {
		defer close(writes)
		for batch := range batches(files) {
			var streamed []File
			if last := len(batch) - 1; last >= 0 && batch[last].Size > maxRendered { // it ends its batch
				streamed = batch[last:]
				batch = batch[:last]
			}
			buffer := buffers.Get().(*bytes.Buffer)
			rendered := make(chan error, 1)
			go func() { rendered <- writeMembers(buffer, batch) }()
			write := func() error {
				if err := <-rendered; err != nil {
					return err
				}
				defer buffers.Put(buffer)
				if _, err := buffer.WriteTo(w); err != nil {
					return err
				}
				return writeMembers(w, streamed)
			}
			select {
			case writes <- write:
			case <-ctx.Done():
				return
			}
		}
	}()
	for write := range writes {
		if err := write(); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return tar.NewWriter(w).Close()
}

// WriteTarFile writes the files as a tar archive at path.
func WriteTarFile(ctx context.Context, path string, files []File) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(WriteTar(ctx, f, slices.Values(files)), f.Close())
}

// writeMembers writes a stretch of a tar stream, without the end marker.
func writeMembers(w io.Writer, files []File) error {
	archive := tar.NewWriter(w)
	for _, f := range files {
		header := tar.Header{Name: f.Path, Size: f.Size, Mode: int64(f.mode()), ModTime: time.Unix(0, 0)}
		if f.Target != "" {
			header.Typeflag = tar.TypeSymlink
			header.Linkname = f.Target
		}
		if err := archive.WriteHeader(&header); err != nil {
			return err
		}
		if _, err := f.WriteTo(archive); err != nil {
			return err
		}
	}
	return archive.Flush()
}

// WriteDir writes the files under dir, overwriting those that are there.
func WriteDir(ctx context.Context, dir string, files iter.Seq[File]) error {
	return inParallel(ctx, files, func(f File) error {
		path := filepath.Join(dir, f.Path)
		err := f.create(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = os.MkdirAll(filepath.Dir(path), 0o755)
			if err == nil {
				err = f.create(path)
			}
		}
		return err
	})
}

func (f File) create(path string) error {
	if f.Target != "" {
		return os.Symlink(f.Target, path)
	}
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, f.mode())
	if err != nil {
		return err
	}
	_, err = f.WriteTo(out)
	return errors.Join(err, out.Close())
}

// ReadState reads a serial file.
func ReadState(path string) (State, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return State{}, err
	}
	return ParseState(text)
}

// CheckDir reports a way in which dir differs from the tree that its serial
// names, and returns how many files that tree has.
func CheckDir(ctx context.Context, dir string) (files int, err error) {
	state, err := ReadState(filepath.Join(dir, SerialPath))
	if err != nil {
		return 0, err
	}
	tree := state.Tree()
	if err := inParallel(ctx, tree.All(), func(f File) error { return f.check(filepath.Join(dir, f.Path)) }); err != nil {
		return 0, err
	}
	found := 0
	err = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == pathlist.TokenDir {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			found++
		}
		return err
	})
	for range tree.All() {
		files++
	}
	if err != nil {
		return files, err
	}
	if found != files {
		return files, fmt.Errorf("%s holds %d files, not %d", dir, found, files)
	}
	return files, nil
}

func (f File) check(path string) error {
	if f.Target != "" {
		target, err := os.Readlink(path)
		if err != nil {
			return err
		}
		if target != f.Target {
			return fmt.Errorf("%s points to %q, not %q", path, target, f.Target)
		}
		return nil
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() || info.Mode()&0o100 != f.mode()&0o100 || !bytes.Equal(content, f.Bytes()) {
		return fmt.Errorf("%s has the wrong mode or content", path)
	}
	return nil
}
