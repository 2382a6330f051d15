package bench

import (
	"context"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// source is the publisher's stand-in tree.
type source struct {
	first, now standin.State
	dir        string
	written    bool            // dir holds the tree
	edited     map[string]bool // since first
}

func newSource(o Options) *source {
	return &source{first: o.Tree, now: o.Tree, dir: filepath.Join(o.Scratch, "source"), edited: map[string]bool{}}
}

// write makes the loose files, once.
func (s *source) write(ctx context.Context) error {
	if s.written {
		return nil
	}
	s.written = true
	return standin.WriteDir(ctx, s.dir, s.now.Tree().All())
}

// A change is the files that a small change wrote.
type change struct {
	files   []standin.File
	payload int64 // their bytes, apart from the index
}

func (c change) paths() string {
	var list strings.Builder
	for _, f := range c.files {
		list.WriteString(f.Path + "\n")
	}
	return list.String()
}

// edit makes the next small change.
func (s *source) edit(ctx context.Context) (change, error) {
	next := s.now.Next(standin.Small)
	s.now = next.After
	c := change{next.Files(), next.Size()}
	if !s.written {
		return c, nil
	}
	for _, f := range c.files {
		s.edited[f.Path] = true
	}
	return c, standin.WriteDir(ctx, s.dir, slices.Values(c.files))
}

// rewind undoes every change.
func (s *source) rewind(ctx context.Context) error {
	s.now = s.first
	if len(s.edited) == 0 {
		return nil
	}
	defer clear(s.edited)
	return standin.WriteDir(ctx, s.dir, func(yield func(standin.File) bool) {
		for f := range s.first.Tree().All() {
			if s.edited[f.Path] && !yield(f) {
				return
			}
		}
	})
}

// popular draws n of the tree's small files as readers would.
func popular(tree *standin.Tree, n int) (files []standin.File) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for len(files) < n {
		if f := tree.Popular(random); f.Size <= smallFile {
			files = append(files, f)
		}
	}
	return files
}

// scattered returns about n files from all over the tree.
func (s *source) scattered(n int) (files []standin.File) {
	for f := range s.now.Tree().All() {
		if f.Target == "" && rand.IntN(s.now.Files+1) < n {
			files = append(files, f)
		}
	}
	return files
}

func contentSize(files iter.Seq[standin.File]) (size int64) {
	for f := range files {
		size += f.Size
	}
	return size
}

// spaceTaken adds up the blocks under dir.
func spaceTaken(dir string) (int64, error) {
	var total atomic.Int64
	err := eachFile(dir, func(_ string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err == nil {
			total.Add(info.Sys().(*syscall.Stat_t).Blocks * 512)
		}
		return err
	})
	return total.Load(), err
}

// removeTree is [os.RemoveAll] on many cores.
func removeTree(dir string) error {
	_ = eachFile(dir, func(path string, _ fs.DirEntry) error { return os.Remove(path) }) // what is left fails below
	return os.RemoveAll(dir)
}

// eachFile visits all but the folders under dir, several folders at a time.
func eachFile(dir string, visit func(path string, entry fs.DirEntry) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	var walk func(dir string) error
	walk = func(dir string) error {
		entries, err := os.ReadDir(dir)
		for i := 0; err == nil && i < len(entries); i++ {
			path := filepath.Join(dir, entries[i].Name())
			if !entries[i].IsDir() {
				err = visit(path, entries[i])
			} else if !group.TryGo(func() error { return walk(path) }) {
				err = walk(path)
			}
		}
		return err
	}
	group.Go(func() error { return walk(dir) })
	return group.Wait()
}
