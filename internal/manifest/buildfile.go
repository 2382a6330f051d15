package manifest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/object"
)

// pipelineStep is how many bytes of chunks go from one goroutine to the next
// at a time. A smaller file is built on its caller's.
const pipelineStep = 512 << 10

// BuildFile cuts a file into objects, passes each to put after the ones it
// points to, and returns the file's entry. Calls of put never overlap.
//
// Cutting, hashing the chunks and hashing the whole cost about the same, so
// for a large file they run side by side.
func BuildFile(r io.Reader, put func(object.Object) error) (Entry, error) {
	b := &fileBuilder{list: builder{chunkList: true, put: put}}
	err := object.Split(r, b.cut)
	if b.toName != nil {
		close(b.toName)
		close(b.toSum)
		if failure := b.helpers.Wait(); failure != nil {
			err = failure
		}
	}
	if err == nil {
		err = b.name(b.held)
	}
	file := Entry{Kind: File, Size: b.size, Sum: emptySum}
	switch {
	case err != nil || b.chunks == 0:
	case b.chunks == 1: // most files are hashed once
		file.Sum = b.last
	default:
		b.sum(b.held)
		var top Link
		top, err = b.list.finish()
		file.Sum, file.Tree = object.ID(b.whole.Sum(nil)), top.ID
	}
	return file, err
}

type fileBuilder struct {
	size, passed uint64   // bytes cut, and of those, handed to the helpers
	held         [][]byte // the chunks in between
	chunks       int

	helpers       errgroup.Group
	toName, toSum chan [][]byte // nil until the helpers start
	failed        atomic.Bool

	list  builder   // name's
	last  object.ID // name's
	whole hash.Hash // sum's
}

func (b *fileBuilder) cut(chunk []byte) error {
	if b.size += uint64(len(chunk)); b.size > MaxFileSize {
		return errors.New("the file is over the limit of 1 TiB")
	}
	if b.held, b.chunks = append(b.held, bytes.Clone(chunk)), b.chunks+1; b.size-b.passed <= pipelineStep {
		return nil
	}
	if b.toName == nil {
		b.toName = b.help(b.name)
		b.toSum = b.help(func(chunks [][]byte) error { b.sum(chunks); return nil })
	}
	b.toName <- b.held
	b.toSum <- b.held
	if b.held, b.passed = nil, b.size; b.failed.Load() {
		return errStopped
	}
	return nil
}

// help starts a goroutine that does work until it fails, and drains the rest.
func (b *fileBuilder) help(work func([][]byte) error) chan [][]byte {
	steps := make(chan [][]byte, 1)
	b.helpers.Go(func() (err error) {
		for chunks := range steps {
			if err == nil {
				err = work(chunks)
			}
			if err != nil {
				b.failed.Store(true)
			}
		}
		return err
	})
	return steps
}

// name hashes chunks, puts them and lists them.
func (b *fileBuilder) name(chunks [][]byte) error {
	for _, data := range chunks {
		chunk := object.New(data)
		if err := b.list.put(chunk); err != nil {
			return err
		}
		b.last = chunk.ID
		b.list.addLink(0, Link{ID: chunk.ID, Size: uint64(len(data))})
	}
	return b.list.err
}

func (b *fileBuilder) sum(chunks [][]byte) {
	if b.whole == nil {
		b.whole = sha256.New()
	}
	for _, data := range chunks {
		b.whole.Write(data)
	}
}
