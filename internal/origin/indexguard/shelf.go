package indexguard

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/distro/indexfile"
)

const (
	// shelfFormat ends each file's name. It must change with what a parser makes of any file, and with how marks are made.
	shelfFormat = ".7"
	// maxShelfBytes has room for over a thousand of Debian's lists.
	maxShelfBytes = 1 << 30
	// shelfGrace is how long a summary stays that the head has no use for, since a request or a stage may.
	shelfGrace = time.Hour
	// maxSpareBytes bounds those of lists that have been replaced, or that a dry run has sent. Few are needed again.
	maxSpareBytes = 16 << 20
)

// A shelf is a folder with what would take long to work out again after a restart. Each file is about
// content with some hash, and has a checksum, so one that is old, lost or damaged costs only time.
type shelf struct {
	dir   string // or empty, for one that keeps nothing
	bytes atomic.Int64

	mu                   sync.Mutex
	spare                map[content]int // the sizes of some summaries
	spareBytes, maxSpare int
}

// markSpare notes a summary that the head may soon have no use for.
func (s *shelf) markSpare(key content) {
	size := s.size(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > 0 && s.spare[key] == 0 {
		s.spare[key], s.spareBytes = size, s.spareBytes+size
	}
}

// takeSpare returns those and forgets them, once they are too many.
func (s *shelf) takeSpare() (spare map[content]int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spareBytes > s.maxSpare {
		spare, s.spare, s.spareBytes = s.spare, map[content]int{}, 0
	}
	return spare
}

// dropSpare deletes the spare summaries that a tree has no use for, once they are too many.
func (v view) dropSpare() {
	spare := v.shelf.takeSpare()
	if spare == nil {
		return
	}
	for i := range v.onShelf {
		delete(spare, i.content())
	}
	for key, size := range spare {
		if os.Remove(filepath.Join(v.shelf.dir, key.fileName())) == nil { // or else tidy will
			v.shelf.bytes.Add(-int64(size))
		}
	}
}

// onShelf yields the indexes whose summaries may be there.
func (v view) onShelf(yield func(*index) bool) {
	for _, kind := range []labelKind{shelved, unread} {
		for path := range v.labelled(kind.of("")) {
			for _, i := range v.mark(path).indexes {
				if !yield(i) {
					return
				}
			}
		}
	}
}

var errNoShelf = errors.New("there is no room for it")

func (k content) fileName() string { return fmt.Sprintf("%s-%d%s", k.top, k.format, shelfFormat) }

// put makes a file as it is written, so that a large one takes no memory.
func (s *shelf) put(name string, write func(io.Writer) error) error {
	if s.dir == "" || s.bytes.Load() > maxShelfBytes {
		return errNoShelf
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.dir, "new")
	if err != nil {
		return err
	}
	sum := checksum(name)
	if err = write(io.MultiWriter(file, sum)); err == nil {
		_, err = file.Write(sum.Sum(nil))
	}
	size, _ := file.Seek(0, io.SeekCurrent) // or else tidy will count it
	s.bytes.Add(size)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(s.dir, name))
	}
	if err != nil {
		_ = os.Remove(file.Name()) // or tidy will
	}
	return err
}

func checksum(name string) hash.Hash {
	sum := crc32.NewIEEE()
	sum.Write([]byte(name))
	return sum
}

// get returns nil for a file that is missing or damaged.
func (s *shelf) get(name string) *bytes.Buffer {
	if s.dir == "" {
		return nil
	}
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	end, sum := max(len(data)-crc32.Size, 0), checksum(name)
	if sum.Write(data[:end]); err != nil || !bytes.Equal(data[end:], sum.Sum(nil)) {
		return nil
	}
	return bytes.NewBuffer(data[:end])
}

func (s *shelf) putSummary(key content, known *summary, names []byte) error {
	return s.put(key.fileName(), func(w io.Writer) error {
		err := gob.NewEncoder(w).Encode(known)
		if err == nil {
			_, err = w.Write(names)
		}
		return err
	})
}

func (s *shelf) summary(key content) (_ *summary, names indexfile.Names, found bool) {
	known := &summary{isShelved: true}
	in := s.get(key.fileName())
	if in == nil || gob.NewDecoder(in).Decode(known) != nil {
		return known, nil, false
	}
	rest := in.Bytes()
	names = make(indexfile.Names, len(rest)/8)
	for i := range names {
		names[i] = indexfile.Name(binary.LittleEndian.Uint64(rest[8*i:]))
	}
	return known, names, true
}

// size is 0 for a summary that it lacks.
func (s *shelf) size(key content) int {
	info, err := os.Stat(filepath.Join(s.dir, key.fileName()))
	if err != nil {
		return 0
	}
	return int(info.Size())
}

// tidy keeps or deletes some files by name, and deletes the others once they have had their time.
func (s *shelf) tidy(keeps map[string]bool) error {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var total int64
	for _, entry := range entries {
		info, statErr := entry.Info()
		switch keep, isNamed := keeps[entry.Name()]; {
		case statErr != nil: // it has been renamed
		case keep || (!isNamed && time.Since(info.ModTime()) < shelfGrace):
			total += info.Size()
		default:
			err = errors.Join(err, os.Remove(filepath.Join(s.dir, entry.Name())))
		}
	}
	s.bytes.Store(total)
	return err
}
