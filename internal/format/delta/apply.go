package delta

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
)

// ApplyOptions says where [Apply] gets its bases and puts its objects, and what it may spend.
type ApplyOptions struct {
	Bases object.Getter
	// Put takes each rebuilt object, uncompressed. Its bytes are only lent, and calls may overlap.
	Put func(object.Object) error
	// MaxWork is the patch's [Stats.Work]. A patch that asks for more is malformed.
	MaxWork uint64
	// Workers is how many segments are applied at once. It must be at least 1.
	Workers int
}

// errNoBase is a segment that may be sound, but needs an object that can't be read.
var errNoBase = errors.New("a base is missing")

var (
	errTooMuchWork = malformed("it takes more work than it declared")
	errWrongBytes  = malformed("it rebuilds the wrong bytes")
)

func unlessNoBase(err error) error {
	if errors.Is(err, errNoBase) {
		return nil
	}
	return err
}

// Apply rebuilds the objects of every segment whose bases it can read. It stops
// with fail.ErrCorrupt at one that is wrong.
func Apply(ctx context.Context, patch io.Reader, o ApplyOptions) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(o.Workers)
	in := bufio.NewReader(patch)
	for work := uint64(0); running.Err() == nil; {
		s, err := readSegment(in)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		work += s.work()
		if work > o.MaxWork {
			return cmp.Or(group.Wait(), errTooMuchWork)
		}
		group.Go(func() error { return unlessNoBase(s.apply(running, o.Bases, o.Put)) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// readSegment returns [io.EOF] only between segments.
func readSegment(in *bufio.Reader) (*segment, error) {
	encoded, err := readSized(in, maxEncoded)
	if err != nil {
		return nil, err
	}
	return decodeSegment(encoded)
}

// readSized reads a length, and so many bytes. It returns [io.EOF] only if there is nothing.
func readSized(in *bufio.Reader, limit uint64) ([]byte, error) {
	if _, err := in.Peek(1); err != nil {
		return nil, err
	}
	size, err := binary.ReadUvarint(in)
	if err != nil || size > limit {
		return nil, malformed("a segment's size is cut short, or past the limit")
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(in, encoded); err != nil {
		return nil, malformed(fmt.Sprint("a segment is cut short: ", err))
	}
	return encoded, nil
}

// scratch is the memory for a segment's steps. Fresh pages would cost as much as the steps do.
type scratch struct {
	bases, tokens, target, blocks []byte
	zstdScratch
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *segment) apply(ctx context.Context, bases object.Getter, put func(object.Object) error) error {
	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	memory.bases = slices.Grow(memory.bases[:0], s.baseSize)
	for _, id := range s.bases {
		base, err := bases.Get(ctx, id)
		if err != nil {
			return fmt.Errorf("%w: %w", errNoBase, err)
		}
		if len(memory.bases)+base.Size > s.baseSize {
			return malformed("its bases are larger than it declared")
		}
		memory.bases = append(memory.bases, base.Plain...)
	}
	output, err := s.rebuild(memory)
	if err != nil {
		return err
	}
	objects := make([]object.Object, len(s.outputs))
	ids := make([]object.ID, len(s.outputs))
	for i, size := range s.outputs {
		objects[i] = object.New(output[:size:size])
		ids[i] = objects[i].ID
		output = output[size:]
	}
	if checksumOf(ids) != s.check {
		return errWrongBytes
	}
	for _, o := range objects {
		if err := put(o); err != nil {
			return err
		}
	}
	return nil
}

// rebuild returns the objects' bytes, end to end, given those of the bases.
func (s *segment) rebuild(m *scratch) ([]byte, error) {
	m.target = slices.Grow(m.target[:0], s.targetSize)
	if s.steps == nil {
		return s.appendTarget(m.target, m.bases, func(match) {})
	}
	return s.steps.rebuild(s, m)
}

// outputIn cuts the objects' bytes from the blocks that hold them.
func (s *segment) outputIn(blocks []byte, skip int) ([]byte, error) {
	end := skip + s.outputSize()
	if end > len(blocks) {
		return nil, malformed("its blocks end before its objects")
	}
	return blocks[skip:end], nil
}
