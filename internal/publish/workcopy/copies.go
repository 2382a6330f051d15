package workcopy

import (
	"cmp"
	"path/filepath"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
)

// A new directory is often a recorded one, renamed or copied. A scan that finds
// the original need not offer the files' objects, which the origin has, nor even
// read a file that has only moved. See journal/renames.md.

// maxOriginals bounds the recorded directories that a new one is compared with.
const maxOriginals = 16

// A sizedDir is a directory, and the entries and file bytes beneath it.
type sizedDir struct {
	path        string
	count, size uint64
}

// Copies gathers, for one scan of a whole tree, the new directories that are
// copies of recorded ones, or nearly. The zero value is ready to use.
type Copies struct {
	index    sync.Once
	recorded []sizedDir // the large ones

	mu        sync.Mutex
	originals map[string]sizedDir // by the copy's path
}

// Found reports whether the scan took anything for a copy.
func (c *Copies) Found() bool { return c != nil && len(c.originals) > 0 }

// findOriginal returns the recorded directory that a new one resembles, or "".
func (w *worker) findOriginal(parent *folder, name string) string {
	dir := sizedDir{path: manifest.Join(parent.path, name)}
	sample := dir.measure(parent, name)
	if dir.count < manifest.MinCopy {
		return ""
	}
	c := w.Copies
	c.index.Do(func() { c.recorded = largeDirs(w.record) })

	// Among similar directories, one that has left the disk is the likeliest.
	var moved, present []sizedDir
	for _, r := range c.recorded {
		switch {
		case distance(r.count, dir.count) > dir.count/10:
		case exists(filepath.Join(parent.root, r.path)):
			present = append(present, r)
		default:
			moved = append(moved, r)
		}
	}
	bySize := func(a, b sizedDir) int { return cmp.Compare(distance(a.size, dir.size), distance(b.size, dir.size)) }
	slices.SortStableFunc(moved, bySize)
	slices.SortStableFunc(present, bySize)
	candidates := slices.Concat(moved, present)
	for _, candidate := range candidates[:min(len(candidates), maxOriginals)] {
		shared := 0
		for _, e := range sample {
			recorded := w.record.get(manifest.Join(candidate.path, e.Name))
			if recorded.Kind == e.Kind && recorded.Size == e.Size {
				shared++
			}
		}
		if 2*shared >= len(sample) {
			c.add(dir.path, candidate)
			return candidate.path
		}
	}
	return ""
}

func (c *Copies) add(path string, original sizedDir) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.originals == nil {
		c.originals = map[string]sizedDir{}
	}
	c.originals[path] = original
}

func distance(a, b uint64) uint64 { return max(a, b) - min(a, b) }

// measure adds a subdirectory on disk to the totals, and returns some of its
// entries. It passes over faults, which the scan proper reports.
func (d *sizedDir) measure(parent *folder, name string) (sample []fileState) {
	dir, err := parent.enter(name)
	if err != nil {
		return nil
	}
	defer dir.release()
	buffer := make([]byte, 8<<10)
	for {
		names, _ := dir.names(buffer)
		if len(names) == 0 {
			return sample
		}
		for _, name := range names {
			e, statErr := dir.stat(name)
			excluded, err := dir.excludes(name, e.Kind)
			if excluded || err != nil || statErr != nil {
				continue
			}
			d.count++
			d.size += e.Size
			if len(sample) < batchSize {
				sample = append(sample, e)
			}
			if e.Kind == manifest.Dir {
				d.measure(dir, name)
			}
		}
	}
}

// largeDirs reads the whole record, for the directories that could be an original.
func largeDirs(record *cursor) (large []sizedDir) {
	var open []sizedDir // those above the current entry
	closeUntil := func(path string) {
		for len(open) > 0 && !manifest.Within(path, open[len(open)-1].path) {
			if dir := open[len(open)-1]; dir.count >= manifest.MinCopy-manifest.MinCopy/10 {
				large = append(large, dir)
			}
			open = open[:len(open)-1]
		}
	}
	for path, e := range record.entries {
		closeUntil(path)
		for i := range open {
			open[i].count++
			open[i].size += e.Size
		}
		if e.Kind == manifest.Dir {
			open = append(open, sizedDir{path: path})
		}
	}
	closeUntil("")
	return large
}

// likelyContent returns a recorded file that one on disk is probably the same as.
func (w *worker) likelyContent(dir *folder, old, file fileState) (_ fileState, ok bool) {
	if dir.original != "" {
		original := w.record.get(manifest.Join(dir.original, file.Name))
		return original, original.Kind == manifest.File && original.Size == file.Size
	}
	// Making a copy with hard links moves the change times of the originals, and no more.
	// A small file costs little to read twice.
	onlyLinked := old.seen != (fingerprint{}) && slices.Equal(old.seen[1:], file.seen[1:])
	return old, old.Kind == manifest.File && old.Size == file.Size && old.Exec == file.Exec && (onlyLinked || file.Size < largeFile)
}

// readLikely reads a file whose content the origin probably has. Only if that turns out
// to be wrong is the file searched and cut, and its objects offered.
func (w *worker) readLikely(dir *folder, likely, file fileState) (fileState, error) {
	if likely.provesUnchanged(file) { // renaming a directory leaves its files' fingerprints alone
		file.Sum = likely.Sum
		file.Tree = likely.Tree
		return file, nil
	}
	now, err := w.sums.read(w.ctx, dir, file)
	if err != nil {
		return fileState{}, err
	}
	if now.Sum != likely.Sum {
		return w.files.read(w.ctx, dir, file)
	}
	now.Tree = likely.Tree
	return now, nil
}
