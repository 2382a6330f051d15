package manifest

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
)

// A Sink takes the parts of files. Its calls never overlap.
type Sink interface {
	// Put takes an object, after those that it points to. The bytes are only lent.
	Put(o object.Object) error
	// Leaf names the object just put as the next piece of a chunk list's lowest level.
	Leaf(id object.ID, firstOfFile bool)
}

// PutFunc is a Sink that takes no notice of leaves.
type PutFunc func(object.Object) error

// Put calls the function.
func (f PutFunc) Put(o object.Object) error { return f(o) }

// Leaf does nothing.
func (PutFunc) Leaf(object.ID, bool) {}

// Discard is a Sink that keeps nothing.
var Discard Sink = PutFunc(func(object.Object) error { return nil })

// BuildFile is [StreamFile] for a put that keeps its objects.
func BuildFile(r io.Reader, put func(object.Object) error) (Entry, error) {
	return StreamFile(r, PutFunc(func(o object.Object) error { return put(o.Clone()) }))
}

// StreamFile cuts a file into objects, and returns its entry.
//
// Cutting, hashing the whole and hashing the chunks cost about the same, so a
// file of several runs passes through a goroutine for each.
func StreamFile(r io.Reader, sink Sink) (Entry, error) {
	b := &fileBuilder{sink: sink, file: Entry{Kind: File, Sum: emptySum}}
	err := object.SplitRuns(r, b.take)
	if b.stages != nil {
		close(b.runs)
		if failure := b.stages.Wait(); failure != nil {
			err = failure
		}
	}
	if err != nil {
		return b.file, err
	}
	if b.whole == nil {
		return b.file, nil
	}
	top, err := b.list.finish()
	b.file.Sum = object.ID(b.whole.Sum(nil))
	b.file.Tree = top.ID
	return b.file, err
}

type fileBuilder struct {
	sink    Sink
	file    Entry
	whole   hash.Hash // nil for a file of one object
	list    builder
	sawLeaf bool // a leaf has been reported

	stages  *errgroup.Group // nil for a file of one run
	stopped <-chan struct{}
	runs    chan *object.Run
}

func (b *fileBuilder) take(run *object.Run) error {
	for _, chunk := range run.Chunks {
		b.file.Size += uint64(len(chunk))
	}
	switch {
	case b.file.Size > MaxFileSize:
		return errors.New("the file is over the limit of 1 TiB")
	case b.stages != nil:
	case run.Last && len(run.Chunks) <= 1: // most files are hashed once
		defer run.Return()
		if len(run.Chunks) == 0 {
			return nil
		}
		only := object.New(run.Chunks[0])
		b.file.Sum = only.ID
		return b.sink.Put(only)
	default:
		b.whole = sha256.New()
		b.list = builder{chunkList: true, put: b.putNode}
		if run.Last {
			b.hashWhole(run)
			return b.addChunks(run)
		}
		b.startStages()
	}
	return sendRun(b.runs, run, b.stopped)
}

func (b *fileBuilder) startStages() {
	stages, ctx := errgroup.WithContext(context.Background())
	b.stages = stages
	b.stopped = ctx.Done()
	b.runs = make(chan *object.Run, 1)
	summed := make(chan *object.Run, 1)
	stages.Go(func() error {
		defer close(summed)
		for run := range b.runs {
			b.hashWhole(run)
			if err := sendRun(summed, run, b.stopped); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error {
		for run := range summed {
			if err := b.addChunks(run); err != nil {
				return err
			}
		}
		return nil
	})
}

func sendRun(to chan<- *object.Run, run *object.Run, stopped <-chan struct{}) error {
	select {
	case to <- run:
		return nil
	case <-stopped:
		return errStopped
	}
}

func (b *fileBuilder) hashWhole(run *object.Run) {
	for _, chunk := range run.Chunks {
		b.whole.Write(chunk)
	}
}

// addChunks hashes a run's chunks, puts them and lists them.
func (b *fileBuilder) addChunks(run *object.Run) error {
	defer run.Return()
	for _, data := range run.Chunks {
		chunk := object.New(data)
		if err := b.sink.Put(chunk); err != nil {
			return err
		}
		b.list.addLink(0, Link{ID: chunk.ID, Size: uint64(len(data))})
	}
	return b.list.err
}

func (b *fileBuilder) putNode(node object.Object) error {
	if err := b.sink.Put(node); err != nil {
		return err
	}
	if height := node.Plain[2]; height == 0 {
		b.sink.Leaf(node.ID, !b.sawLeaf)
		b.sawLeaf = true
	}
	return nil
}
