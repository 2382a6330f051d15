package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

// Adopt copies into the store whatever it lacks of a tree and can find in dir,
// a plain copy that may be stale, partial or changing. Each file is looked for
// at its own path, and an edited one still gives its unchanged chunks. Adopt
// only reads dir, and passes over what it can't. It adds the bytes taken to adopted.
//
// The tree's nodes must be in the store, as they are after a [ScanMissing].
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
	wanted, err := lackedChunks(ctx, s, file.Entry)
	if err != nil {
		return err
	}
	if len(wanted) == 0 {
		return nil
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
		chunk := object.New(bytes.Clone(data))
		if _, found := slices.BinarySearch(wanted, prefixOf(chunk.ID)); !found {
			return ctx.Err()
		}
		var held bool // if the file repeats it
		held, storeErr = s.Has(chunk.ID)
		if storeErr == nil && !held {
			storeErr = s.Put(chunk.Compress())
			if storeErr == nil {
				adopted.Add(uint64(chunk.Size))
			}
		}
		return cmp.Or(storeErr, ctx.Err())
	})
	return cmp.Or(storeErr, ctx.Err())
}

// lackedChunks returns the sorted prefixes of a file's chunks that the store lacks. Eight
// bytes each keep the list of a huge file small, and a false match only stores garbage.
func lackedChunks(ctx context.Context, s *store.Store, file manifest.Entry) (lacked []uint64, _ error) {
	for chunk, err := range manifest.Chunks(ctx, s.Nodes(), file, 0) {
		if err != nil {
			return nil, err
		}
		held, err := s.Has(chunk.ID)
		if err != nil {
			return nil, err
		}
		if !held {
			lacked = append(lacked, prefixOf(chunk.ID))
		}
	}
	slices.Sort(lacked)
	return lacked, nil
}

func prefixOf(id object.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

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
