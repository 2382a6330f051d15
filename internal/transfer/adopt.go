package transfer

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// maxListedFile is the largest file whose missing chunks are listed in memory.
// Every chunk of a larger one is adopted, and the collector frees the surplus.
const maxListedFile = 1 << 30

// Adopt copies into the store whatever it lacks of a tree and can find in dir,
// a plain copy that may be stale, partial or changing. Each file is looked for
// at its own path, and an edited one still gives its unchanged chunks. Adopt
// only reads dir, and passes over what it can't. It adds the bytes taken to adopted.
//
// The tree's nodes must be in the store, as they are after a [Survey].
func Adopt(ctx context.Context, s *store.Store, tree object.ID, dir string, adopted *atomic.Uint64) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()

	group, ctx := errgroup.WithContext(ctx)
	workers := min(2*runtime.GOMAXPROCS(0), 8) // each may hold a compressor and 2 MiB of a file
	files := make(chan manifest.Item, 256)
	for range workers {
		group.Go(func() error {
			for file := range files {
				if err := adoptFile(ctx, s, root, file, adopted); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(files)
		for item, err := range (manifest.Tree{Nodes: s.NodesLessWithdrawn(), Root: tree}).Walk(ctx, "") {
			if err != nil {
				return err
			}
			if item.Kind == manifest.File {
				select {
				case files <- item:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func adoptFile(ctx context.Context, s *store.Store, root *os.Root, file manifest.Item, adopted *atomic.Uint64) error {
	wanted := map[object.ID]bool{}
	listed := file.Size <= maxListedFile
	if listed {
		for chunk, err := range manifest.Chunks(ctx, s.Nodes(), file.Entry, 0) {
			if err != nil {
				return err
			}
			if held, err := s.Has(chunk.ID); err != nil {
				return err
			} else if !held {
				wanted[chunk.ID] = true
			}
		}
		if len(wanted) == 0 {
			return nil
		}
	}
	local, ok := openRegular(root, file.Path)
	if !ok {
		return nil
	}
	defer local.Close()

	// Reading stops once it can only find bytes that the file has since lost.
	source := io.LimitReader(local, int64(2*file.Size+object.MaxSize))
	var storeErr error
	_ = object.Split(source, func(data []byte) error { // what can't be read is downloaded instead
		if chunk := object.New(bytes.Clone(data)); wanted[chunk.ID] || !listed {
			delete(wanted, chunk.ID)
			storeErr = s.Put(chunk.Compress())
			if storeErr == nil {
				adopted.Add(uint64(chunk.Size))
			}
		}
		return cmp.Or(storeErr, ctx.Err())
	})
	return cmp.Or(storeErr, ctx.Err())
}

func openRegular(root *os.Root, path string) (*os.File, bool) {
	// Without O_NONBLOCK, opening a pipe would wait for a writer.
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, false
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		file.Close()
		return nil, false
	}
	return file, true
}
