package landing

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"math/rand/v2"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A maker returns the entry of the file with a serial number, and gives put the objects that are its own.
type maker func(serial uint64, put func(object.Object) error) (manifest.Entry, error)

func noise(seed, serial uint64, size int64) io.Reader {
	var key [32]byte
	binary.BigEndian.PutUint64(binary.BigEndian.AppendUint64(key[:0], seed)[8:16], serial)
	return io.LimitReader(rand.NewChaCha8(key), size)
}

// realFiles makes files that share nothing.
func realFiles(seed uint64, size int64) maker {
	return func(serial uint64, put func(object.Object) error) (manifest.Entry, error) {
		return manifest.BuildFile(noise(seed, serial, size), put)
	}
}

// A template makes files that differ only in a short last chunk, at a cost that doesn't depend on their size.
type template struct {
	sample  []byte // a whole file
	entry   manifest.Entry
	start   hash.Hash       // has taken in all but the last chunk
	objects []object.Object // the last chunk, and then the nodes above it
}

const serialSize = 8

// sharedRun returns bytes that end where a chunk does, as near to a size as some tries can get, and then a serial number's worth more.
func sharedRun(seed uint64, size int64) (best []byte, _ error) {
	const tries = 100
	distance := func(run []byte) int64 { return max(int64(len(run))-size, size-int64(len(run))) }
	for try := range uint64(tries) {
		content, _ := io.ReadAll(noise(seed+uint64(size), try, size+2*object.MaxSize)) // which can't fail
		at := 0
		err := object.SplitRuns(bytes.NewReader(content), func(run *object.Run) error {
			defer run.Return()
			for _, chunk := range run.Chunks {
				if at += len(chunk); at+serialSize <= len(content) && (best == nil || distance(content[:at+serialSize]) < distance(best)) {
					best = content[:at+serialSize]
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return best, nil
}

// newTemplate returns one for files of about a size.
func newTemplate(seed uint64, size int64) (*template, error) {
	sample, err := sharedRun(seed, size)
	if err != nil {
		return nil, err
	}
	t := &template{sample: sample, start: sha256.New()}
	t.start.Write(sample[:len(sample)-serialSize])
	t.entry, err = manifest.BuildFile(bytes.NewReader(t.sample), func(o object.Object) error {
		if last := len(t.objects) - 1; o.Size == serialSize || (last >= 0 && bytes.Contains(o.Plain, t.objects[last].ID[:])) {
			t.objects = append(t.objects, o)
		}
		return nil
	})
	return t, err
}

// make is a [maker].
func (t *template) make(serial uint64, put func(object.Object) error) (manifest.Entry, error) {
	whole, err := t.start.(hash.Cloner).Clone()
	if err != nil {
		return manifest.Entry{}, err
	}
	own := object.New(binary.BigEndian.AppendUint64(nil, serial))
	whole.Write(own.Plain)
	for i, node := range t.objects[1:] {
		if err := put(own); err != nil {
			return manifest.Entry{}, err
		}
		own = object.New(bytes.Replace(node.Plain, t.objects[i].ID[:], own.ID[:], 1))
	}
	file := t.entry
	file.Sum, file.Tree = object.ID(whole.Sum(nil)), own.ID
	return file, put(own)
}
