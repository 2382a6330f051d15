package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
)

// compactAfter is how many entries that every tree has are worth merging: about three days' worth.
var compactAfter uint64 = 1000

const (
	mergedSuffix = ".merged"
	linksSuffix  = ".links"
	draftName    = "draft"
)

// A changeLog is a folder of numbered entries, from 1 up. Each is a gzip stream, for the
// checksum, of what some paths now hold, in tree order and with every folder above them.
// N.merged stands for all the entries up to N, and N.links lists the symlinks as of entry N.
//
// At about 50 bytes a path, 2 million take 100 MB.
type changeLog struct{ dir string }

// A logged is what a path holds, and the entry of the log that says so.
type logged struct {
	manifest.Item
	seq uint64
}

func (l changeLog) entryPath(seq uint64) string {
	return filepath.Join(l.dir, strconv.FormatUint(seq, 10))
}

// merged returns the last entry that has been merged, or 0.
func (l changeLog) merged() (seq uint64, _ error) {
	names, err := os.ReadDir(l.dir)
	for _, name := range names {
		if number, ok := strings.CutSuffix(name.Name(), mergedSuffix); ok {
			n, _ := strconv.ParseUint(number, 10, 64)
			seq = max(seq, n)
		}
	}
	return seq, err
}

// write makes a file of the log durably, from whatever fill adds.
func (l changeLog) write(path string, fill func(add func(manifest.Item) error) error) error {
	file, err := os.Create(filepath.Join(l.dir, draftName))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	buffered := bufio.NewWriterSize(file, 64<<10)
	packed, _ := gzip.NewWriterLevel(buffered, gzip.BestSpeed) // fails only for a bad level
	var record []byte
	err = fill(func(item manifest.Item) error {
		record = manifest.AppendChange(record[:0], manifest.Change{Path: item.Path, New: item.Entry})
		_, err := packed.Write(record)
		return err
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(packed.Close(), buffered.Flush(), file.Sync()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDir(l.dir)
}

// scan calls each with all that the entries in (after, through] say, oldest first.
func (l changeLog) scan(after, through uint64, each func(logged) error) error {
	merged, err := l.merged()
	if err != nil {
		return err
	}
	if after < merged {
		if after > 0 {
			return damaged(fmt.Errorf("a tree needs entry %d, which has been merged", after+1))
		}
		if err := scanFile(l.entryPath(merged)+mergedSuffix, merged, each); err != nil {
			return err
		}
	}
	for seq := max(after, merged) + 1; seq <= through; seq++ {
		if err := scanFile(l.entryPath(seq), seq, each); err != nil {
			return err
		}
	}
	return nil
}

func scanFile(path string, seq uint64, each func(logged) error) error {
	file, err := os.Open(path)
	if err != nil {
		return readFailure(err)
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return readFailure(fmt.Errorf("%s: %w", path, err))
	}
	for records := bufio.NewReader(unpacked); ; {
		change, err := manifest.ReadChange(records)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return readFailure(fmt.Errorf("%s: %w", path, err))
		}
		if err := each(logged{manifest.Item{Path: change.Path, Entry: change.New}, seq}); err != nil {
			return err
		}
	}
}

// net returns the last word on each path that the entries in (after, through] name. After 0, that is a whole listing.
func (l changeLog) net(after, through uint64) (pathSet, error) {
	set := newPathSet(l.dir)
	if err := l.scan(after, through, set.add); err != nil {
		set.Close()
		return pathSet{}, err
	}
	return set, nil
}

// compact merges the entries up to seq, if they are many. No tree may be below seq.
func (l changeLog) compact(seq uint64) error {
	merged, err := l.merged()
	if err != nil {
		return err
	}
	if seq < merged+compactAfter {
		return nil
	}
	listing, err := l.net(0, seq)
	if err != nil {
		return err
	}
	defer listing.Close()
	err = l.write(l.entryPath(seq)+mergedSuffix, func(add func(manifest.Item) error) error {
		for item, err := range listing.present {
			if err == nil {
				err = add(item)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	names, err := os.ReadDir(l.dir)
	for _, name := range names {
		number, isMerged := strings.CutSuffix(name.Name(), mergedSuffix)
		if strings.HasSuffix(number, linksSuffix) {
			continue
		}
		if n, _ := strconv.ParseUint(number, 10, 64); n < seq || (n == seq && !isMerged) {
			err = errors.Join(err, os.Remove(filepath.Join(l.dir, name.Name())))
		}
	}
	return err
}

// A pathSet sorts any number of paths into tree order, and keeps the last that was added of each.
type pathSet struct{ *spill.Sorter }

func newPathSet(dir string) pathSet { return pathSet{spill.New(dir)} }

func (p pathSet) add(l logged) error {
	key := strings.ReplaceAll(l.Path, "/", "\x00")
	return p.Add([]byte(key), manifest.AppendEntry(binary.BigEndian.AppendUint64(nil, l.seq), l.Entry))
}

func (p pathSet) all(yield func(logged, error) bool) {
	var last spill.Pair
	flush := func() bool {
		if last.Value == nil {
			return true
		}
		entry, _, err := manifest.ParseEntry(string(last.Value[8:]))
		item := manifest.Item{Path: strings.ReplaceAll(string(last.Key), "\x00", "/"), Entry: entry}
		return yield(logged{item, binary.BigEndian.Uint64(last.Value)}, err)
	}
	for pair, err := range p.All() {
		if err != nil {
			yield(logged{}, err)
			return
		}
		if !bytes.Equal(pair.Key, last.Key) && !flush() {
			return
		}
		last = spill.Pair{Key: append(last.Key[:0], pair.Key...), Value: append(last.Value[:0], pair.Value...)}
	}
	flush()
}

// present yields the paths that hold something.
func (p pathSet) present(yield func(manifest.Item, error) bool) {
	for l, err := range p.all {
		if (err != nil || l.Kind != manifest.Absent) && !yield(l.Item, err) {
			return
		}
	}
}

// align pairs two listings, each given as additions in tree order. The first is each change's Old, and the second its New.
func align(older, newer iter.Seq2[manifest.Change, error]) iter.Seq2[manifest.Change, error] {
	return manifest.MergeChanges(older, newer, func(a, b manifest.Change) manifest.Change {
		return manifest.Change{Path: cmp.Or(a.Path, b.Path), Old: a.New, New: b.New}
	})
}

func asChanges(items iter.Seq2[manifest.Item, error]) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for item, err := range items {
			if !yield(manifest.Change{Path: item.Path, New: item.Entry}, err) {
				return
			}
		}
	}
}
