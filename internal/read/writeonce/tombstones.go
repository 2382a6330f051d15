package writeonce

import (
	"maps"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
)

const (
	// A checkpoint takes tombstones of files until they take filesSize, and doubts about single paths until doubtsSize.
	// After that there is one doubt about the whole tree. So no deletion is refused for want of room.
	filesSize  = checkpoint.MaxSize / 4
	doubtsSize = checkpoint.MaxSize * 5 / 16
	// maxAtOnce keeps one version's tombstones, at 160 bytes of JSON each, well within a log entry.
	maxAtOnce = 10_000
	// never is the oldest stamp at a path where nothing is.
	never = math.MaxInt64
)

// doubts has a stamp for each of some paths.
type doubts map[string]int64

func (d doubts) add(path string, stamp int64) {
	if known, found := d[path]; !found || stamp < known {
		d[path] = stamp
	}
}

// Tombstones returns what a checkpoint of some size must gain, given the stamp that later files will have at least.
// If the deleted files don't fit, it has doubts about their folders instead, or about the folders above those.
func (l *Ledger) Tombstones(size uint64, stamp int64) (all []checkpoint.Tombstone) {
	exact, wide := maps.Clone(l.doubted), doubts{}
	filesFit := fits(len(l.deleted), size, filesSize)
	for _, path := range slices.Sorted(maps.Keys(l.deleted)) {
		switch sum, known := l.past.Tombstone(path); {
		case known && sum != l.deleted[path]: // the name was used again before a lost version came back
			exact.add(path, never)
		case known:
		case filesFit:
			all = append(all, checkpoint.Tombstone{Path: checkpoint.HashPath(path), Sum: l.deleted[path]})
		default:
			wide.add(manifest.Parent(path), stamp)
		}
	}
	kept := l.fitDoubts(exact, wide, size, stamp)
	if fits(len(all)+len(kept)+len(l.suspects), size, filesSize) {
		for _, path := range l.suspects {
			kept.add(path, 0)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(kept)) {
		all = append(all, doubt(path, kept[path]))
	}
	return append(all, l.folderMarks(size, len(all))...)
}

// fitDoubts returns the time from which to doubt each path. Until those fit, it moves them up a folder, where they spare
// older files. The exact ones that cover older files move last.
func (l *Ledger) fitDoubts(exact, wide doubts, size uint64, stamp int64) doubts {
	for {
		all := maps.Clone(wide)
		for path := range exact {
			all.add(path, 0)
		}
		maps.DeleteFunc(all, func(path string, since int64) bool {
			known, found := doubtAt(l.past, path)
			return found && known <= since
		})
		if _, top := all[""]; fits(len(all), size, doubtsSize) || top && len(all) == 1 {
			return all
		}
		wider, moved := doubts{}, false
		for path, since := range wide {
			wider.add(manifest.Parent(path), since)
			moved = moved || path != ""
		}
		for _, from := range []int64{stamp, 0} {
			for path, oldest := range exact {
				if oldest >= from {
					wider.add(manifest.Parent(path), min(oldest, stamp))
					delete(exact, path)
					moved = true
				}
			}
			if moved {
				break
			}
		}
		wide = wider
	}
}

func fits(count int, size, limit uint64) bool {
	return count == 0 || count <= maxAtOnce && size+uint64(count)*checkpoint.PathRecordSize <= limit
}
