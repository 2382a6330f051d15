package mount

import (
	"context"
	"errors"
	"io/fs"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// Up to openFiles large files are read ahead, each by up to fileAhead.
	openFiles = 16
	fileAhead = 8 << 20
)

// contents reads files by inode, and keeps the last few large ones open.
type contents struct {
	files *lru.Cache[uint64, *session.File] // by inode
}

func newContents() *contents {
	files, _ := lru.NewWithEvict(openFiles, func(_ uint64, f *session.File) { _ = f.Close() }) // fails only for a size below 1
	return &contents{files}
}

// read fills p, or as much of it as the file has from offset on.
func (c *contents) read(ctx context.Context, n inode, p []byte, offset uint64) (int, error) {
	if offset >= n.Size {
		return 0, nil
	}
	p = p[:min(uint64(len(p)), n.Size-offset)]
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
