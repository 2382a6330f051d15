package export

import (
	"iter"
	"math"
	"math/bits"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
)

// redatable reports whether a recovery gives an unchanged file a later time, which takes a copy.
// Packages are most of a tree, and no tool asks for one by time.
func redatable(path string, file manifest.Entry, maxSize uint64) bool {
	return file.Size <= maxSize && !filename.IsVersioned(path)
}

// redateLimit returns the size up to which the redatable files of a version fit in half the free space.
// With no limit, an export that lacks room for them all could never leave a lost version.
func (e *Export) redateLimit(version iter.Seq2[manifest.Change, error]) (maxSize uint64, _ error) {
	const block = 4096
	var needed [65]uint64 // by the number of bits in a file's size
	for c, err := range version {
		if err != nil {
			return 0, err
		}
		if c.New.Kind == manifest.File && redatable(c.Path, c.New, math.MaxUint64) {
			needed[bits.Len64(c.New.Size)] += c.New.Size + block
		}
	}
	free, err := e.opts.freeSpace(e.dir)
	if err != nil {
		return 0, err
	}
	var total uint64
	for length, size := range needed {
		if total += size; total > free/2 {
			e.logger.Warn("the disk lacks room to redate every file after the recovery, so the larger ones keep their times", "above", maxSize)
			break
		}
		maxSize = 1<<length - 1
	}
	return maxSize, nil
}

func freeSpace(dir string) (uint64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	return disk.Bavail * uint64(disk.Bsize), err
}
