package mount

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/session"
)

const (
	// Up to openFiles large files are read ahead, each by up to fileAhead.
	openFiles = 16
	fileAhead = 8 << 20
	// A block is a run of neighbours in tree order. Once blockReads of its small
	// files have been read, someone is copying the tree, and the rest are
	// fetched together.
	blockRanks    = 512
	blockReads    = 3
	blockBytes    = 4 << 20
	watchedBlocks = 64
)

// contents reads files for a kernel that never says when it opens or closes one.
type contents struct {
	files  *lru.Cache[uint64, *session.File] // by inode
	blocks *lru.Cache[uint64, *atomic.Int32] // reads so far
}

func newContents() *contents {
	files, _ := lru.NewWithEvict(openFiles, func(_ uint64, f *session.File) { _ = f.Close() }) // these fail only for a size below 1
	blocks, _ := lru.New[uint64, *atomic.Int32](watchedBlocks)
	return &contents{files, blocks}
}

// read fills p, or as much of it as the file has from offset on.
func (c *contents) read(ctx context.Context, n inode, p []byte, offset uint64) (int, error) {
	if offset >= n.Size {
		return 0, nil
	}
	p = p[:min(uint64(len(p)), n.Size-offset)]
	if n.Tree.IsZero() {
		c.noteSmallRead(ctx, n)
	}
	open := func() *session.File {
		file := n.session.Open(ctx, manifest.Item{Entry: n.Entry})
		file.MaxAhead = fileAhead
		return file
	}
	if uint64(len(p)) < n.Size {
		file, ok := c.files.Get(n.number())
		if !ok {
			file = open()
			if earlier, raced, _ := c.files.PeekOrAdd(n.number(), file); raced {
				_ = file.Close()
				file = earlier
			}
		}
		count, err := file.ReadAt(p, int64(offset))
		if err == nil || !evicted(err) {
			return count, err
		}
	}
	file := open()
	defer file.Close()
	return file.ReadAt(p, int64(offset))
}

// evicted reports whether a read may have failed because its file made way for another.
func evicted(err error) bool { return errors.Is(err, fs.ErrClosed) || errors.Is(err, context.Canceled) }

func (c *contents) noteSmallRead(ctx context.Context, n inode) {
	block := n.number() / blockRanks
	c.blocks.ContainsOrAdd(block, new(atomic.Int32))
	if reads, ok := c.blocks.Get(block); !ok || reads.Add(1) != blockReads {
		return
	}
	var files []manifest.Entry
	var size uint64
	from := n.rank - n.rank%blockRanks
	// This is only a guess, so a failure is left for the read that needs it.
	_ = n.ranks.visit(n.root, from, from+blockRanks, true, func(e ranked) error {
		if e.Kind == manifest.File && e.Tree.IsZero() && size+e.Size <= blockBytes {
			files, size = append(files, e.Entry), size+e.Size
		}
		return nil
	})
	_ = n.session.PrefetchEntries(ctx, files)
}
