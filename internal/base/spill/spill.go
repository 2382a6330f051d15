// Package spill sorts any number of key-value pairs in bounded memory.
//
// Pairs collect in a buffer; a full buffer is sorted and written out as a run,
// and reading merges the runs. Runs are unlinked files, so that a killed
// process leaves nothing behind, and a small sort never touches the disk.
package spill

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// runSize makes 20 million pairs of 200 bytes into 120 runs.
const runSize = 32 << 20

// A Sorter takes pairs from any number of goroutines, then gives them back by
// key, bytewise. Pairs with equal keys keep the order of their adding.
type Sorter struct {
	dir     string
	runSize int

	adding sync.Mutex // guards buffer
	buffer buffer

	writing sync.Mutex // guards the rest; taken under adding, so runs keep their order
	runs    []*os.File
	spare   buffer // the last to be written
}

// New returns a Sorter that keeps its runs in dir.
func New(dir string) *Sorter { return &Sorter{dir: dir, runSize: runSize} }

// Add copies in a pair whose key and value are each at most 64 KiB.
func (s *Sorter) Add(key, value []byte) error {
	s.adding.Lock()
	s.buffer.add(key, value)
	if len(s.buffer.data) < s.runSize {
		s.adding.Unlock()
		return nil
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	full := s.buffer
	s.buffer = buffer{s.spare.data[:0], s.spare.starts[:0]}
	s.spare = full
	s.adding.Unlock()

	run, err := os.CreateTemp(s.dir, "sort-*")
	if err != nil {
		return err
	}
	s.runs = append(s.runs, run)
	return errors.Join(os.Remove(run.Name()), writeRun(run, full.all))
}

// Save writes the pairs to a file, and syncs its content, for [Load].
func (s *Sorter) Save(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(writeRun(file, s.All()), file.Sync(), file.Close())
}

// Load returns a Sorter that holds the pairs of a saved one.
func Load(path string) (*Sorter, error) {
	run, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s := New(filepath.Dir(path))
	s.runs = append(s.runs, run)
	return s, nil
}

// Close frees the runs.
func (s *Sorter) Close() {
	for _, run := range s.runs {
		run.Close()
	}
	s.runs = nil
	s.buffer = buffer{}
	s.spare = buffer{}
}

// A pair is stored as two 32-bit lengths, the key and the value.
const headerSize = 8

func (p Pair) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(p.Key)))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(p.Value)))
	return append(append(dst, p.Key...), p.Value...)
}

func lengths(header []byte) (key, value uint32) {
	return binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
}

type buffer struct {
	data   []byte
	starts []uint32 // of the pairs in data
}

func (b *buffer) add(key, value []byte) {
	if need := headerSize + len(key) + len(value); cap(b.data)-len(b.data) < need {
		b.data = slices.Grow(b.data, need+min(len(b.data), runSize-len(b.data))) // append's small steps would copy it five times over
	}
	b.starts = append(b.starts, uint32(len(b.data)))
	b.data = Pair{key, value}.append(b.data)
}

func (b *buffer) pair(start uint32) Pair {
	k, v := lengths(b.data[start:])
	body := b.data[start+headerSize:]
	return Pair{Key: body[:k], Value: body[k : k+v]}
}

func (b *buffer) sort() {
	slices.SortFunc(b.starts, func(x, y uint32) int {
		return cmp.Or(bytes.Compare(b.pair(x).Key, b.pair(y).Key), cmp.Compare(x, y))
	})
}

// all sorts the buffer and yields its pairs.
func (b *buffer) all(yield func(Pair, error) bool) {
	b.sort()
	for _, start := range b.starts {
		if !yield(b.pair(start), nil) {
			return
		}
	}
}

func writeRun(run io.Writer, pairs iter.Seq2[Pair, error]) error {
	w := bufio.NewWriterSize(run, 64<<10)
	for pair, err := range pairs {
		if err != nil {
			return err
		}
		if _, err := w.Write(pair.append(w.AvailableBuffer())); err != nil {
			return err
		}
	}
	return w.Flush()
}
