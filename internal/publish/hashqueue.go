package publish

import (
	"context"
	"io"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// One goroutine reads a tar. It copies the files into blocks and moves on, while other
// goroutines hash them. The blocks are reused, and their number bounds how far ahead the reader
// gets. A large file in an uncompressed tar on disk is not copied: its hasher reads it in
// place.
const (
	blockSize  = 1 << 20
	maxBlocks  = 64   // more than the hashers, each of which may hold one
	maxMembers = 1024 // in one job; a directory or a link takes no room in its block
)

// A hashJob is a run of small members that share a block, or one large file.
type hashJob struct {
	members []member
	// Their content, end to end, is in one of these.
	blocks  chan []byte
	inPlace *io.SectionReader
}

// A hashQueue carries jobs from the reader to the hashers.
type hashQueue struct {
	ctx   context.Context
	build workcopy.Builder
	jobs  chan hashJob
	free  chan []byte // blocks, nil if not yet made

	// The job that the reader is filling.
	members []member
	block   []byte
}

func newHashQueue(ctx context.Context, build workcopy.Builder) *hashQueue {
	c := &hashQueue{ctx: ctx, build: build, jobs: make(chan hashJob, maxBlocks), free: make(chan []byte, maxBlocks)}
	for range maxBlocks {
		c.free <- nil
	}
	return c
}

// add takes a member and its content.
func (c *hashQueue) add(m member, content io.Reader) (err error) {
	if uint64(len(c.block))+m.Size > blockSize || len(c.members) == maxMembers {
		if err := c.flush(); err != nil {
			return err
		}
	}
	if m.Size <= blockSize {
		c.members = append(c.members, m)
		c.block, err = c.fill(c.block, content, m.Size)
		return err
	}
	if archive, verbatim := content.(*tarStream); verbatim {
		if section := archive.detach(int64(m.Size)); section != nil {
			return send(c.ctx, c.jobs, hashJob{members: []member{m}, inPlace: section})
		}
	}
	large := hashJob{members: []member{m}, blocks: make(chan []byte, maxBlocks)}
	err = send(c.ctx, c.jobs, large)
	for left := m.Size; err == nil && left > 0; left -= min(left, blockSize) {
		var block []byte
		block, err = c.fill(nil, content, min(left, blockSize))
		if err == nil {
			large.blocks <- block
		}
	}
	return err
}

// fill appends n bytes to a block, or to a free one.
func (c *hashQueue) fill(block []byte, content io.Reader, n uint64) (_ []byte, err error) {
	if block == nil {
		if block, _, err = receive(c.ctx, c.free); err != nil {
			return nil, err
		} else if block == nil {
			block = make([]byte, 0, blockSize)
		}
	}
	end := len(block) + int(n)
	_, err = io.ReadFull(content, block[len(block):end])
	return block[:end], err
}

// flush hands over the job being filled.
func (c *hashQueue) flush() error {
	if len(c.members) == 0 {
		return nil
	}
	j := hashJob{members: c.members, blocks: make(chan []byte, 1)}
	j.blocks <- c.block
	c.members = nil
	c.block = nil
	return send(c.ctx, c.jobs, j)
}

// hash does jobs until there are no more.
func (c *hashQueue) hash(sink manifest.Sink, into *members, tally *workcopy.Tally) error {
	for {
		j, more, err := receive(c.ctx, c.jobs)
		if !more {
			return err
		}
		if err := c.do(j, sink, into, tally); err != nil {
			return err
		}
		tally.Paths.Add(uint64(len(j.members)))
	}
}

func (c *hashQueue) do(j hashJob, sink manifest.Sink, into *members, tally *workcopy.Tally) error {
	if j.inPlace != nil {
		return c.hashMembers(j.members, &inPlaceReader{ctx: c.ctx, content: j.inPlace, tally: tally}, sink, into)
	}
	content := &blockReader{hashQueue: c, blocks: j.blocks, tally: tally}
	if err := content.advance(); err != nil {
		return err
	}
	if err := c.hashMembers(j.members, content, sink, into); err != nil {
		return err
	}
	c.free <- content.block[:0]
	return nil
}

func (c *hashQueue) hashMembers(run []member, content io.Reader, sink manifest.Sink, into *members) error {
	for _, m := range run {
		if m.Kind == manifest.File {
			file, err := c.build(m.path, io.LimitReader(content, int64(m.Size)), sink)
			if err != nil {
				return err
			}
			m.Sum = file.Sum
			m.Tree = file.Tree
		}
		if err := into.add(m); err != nil {
			return err
		}
	}
	return nil
}

// A blockReader reads a job's content, and frees each block but the last.
type blockReader struct {
	*hashQueue
	blocks      chan []byte
	tally       *workcopy.Tally
	block, rest []byte
}

func (r *blockReader) advance() (err error) {
	if r.block != nil {
		r.free <- r.block[:0]
	}
	r.block, _, err = receive(r.ctx, r.blocks)
	r.rest = r.block
	r.tally.Bytes.Add(uint64(len(r.block)))
	return err
}

func (r *blockReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if err := r.advance(); err != nil {
			return 0, err
		}
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func receive[T any](ctx context.Context, from <-chan T) (value T, more bool, _ error) {
	select {
	case value, more = <-from:
		return value, more, nil
	case <-ctx.Done():
		return value, false, context.Cause(ctx)
	}
}
