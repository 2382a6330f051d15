// Package checkpoint is one signed statement of all that the origin decides besides the tree:
// the head, takedowns, grants, members and recent ids. With it and the head's objects, an origin
// can start again. It holds no secret. The package does no I/O.
//
// A checkpoint is a signed note and a table of records, whose digest is in the note. Invariants:
//   - A record is only ever added or overwritten, and bears the number of the checkpoint that did
//     so. Whoever has a checkpoint can therefore give the changes since any earlier one.
//   - Records are opaque until [Checkpoint.Contents] reads them, so a mirror keeps and passes on
//     sections that it doesn't know.
//   - [Compare] alone decides how two checkpoints are related.
//
// docs/reference/formats/checkpoint.md is the specification.
package checkpoint

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// MaxSize bounds an encoded checkpoint, in bytes.
const MaxSize = 32 << 20

// ErrMismatch means that the records don't add up to the signed digest. They were damaged, or
// are the changes since another checkpoint than the one that they were applied to.
var ErrMismatch = fail.As(fail.ErrCorrupt, "the checkpoint's records don't match its note")

// A Checkpoint is whole and verified. It is immutable, and shares most of its memory with the one
// that it was made from. Nil stands for none, and every method accepts it.
type Checkpoint struct {
	signed  trust.SignedCheckpoint
	pos     Position
	records *node
	tags    []Tag // decoded from the records
	used    [budgets]uint64
	// moved are the subjects of the warrants that have a [Warrant.Order].
	moved []object.ID
}

// followedBy returns the checkpoint that some changes have made of c.
func (c *Checkpoint) followedBy(signed trust.SignedCheckpoint, records *node, changes []record) (*Checkpoint, error) {
	tags, err := c.tagsAfter(changes)
	if err != nil {
		return nil, err
	}
	return &Checkpoint{signed, PositionOf(signed.Checkpoint), records, tags, c.usedAfter(changes), c.movedAfter(changes)}, nil
}

// Signed returns the note, and what it says.
func (c *Checkpoint) Signed() trust.SignedCheckpoint {
	if c == nil {
		return trust.SignedCheckpoint{}
	}
	return c.signed
}

// Position returns the checkpoint's place in the order.
func (c *Checkpoint) Position() Position {
	if c == nil {
		return Position{}
	}
	return c.pos
}

func (c *Checkpoint) table() *node {
	if c == nil {
		return nil
	}
	return c.records
}

// Encode returns the note and the records that changed after checkpoint number after.
// With 0 that is the whole checkpoint. It costs what it returns.
func (c *Checkpoint) Encode(after uint64) []byte {
	data, _ := c.EncodeWithin(after, MaxSize)
	return data
}

// EncodeWithin is Encode, but gives up once the result is longer than limit.
func (c *Checkpoint) EncodeWithin(after uint64, limit int) (data []byte, fits bool) {
	if c == nil {
		return nil, true
	}
	if whole := binary.MaxVarintLen64 + len(c.signed.Note) + int(c.records.bytes()); after == 0 && whole <= limit {
		data = make([]byte, 0, whole)
	}
	data = appendBytes(data, c.signed.Note)
	for r := range c.records.changedAfter(after) {
		data = r.appendTo(data)
		if len(data) > limit {
			return nil, false
		}
	}
	return data, true
}

// Write is Encode to a stream, in little memory.
func (c *Checkpoint) Write(to io.Writer, after uint64) error {
	return c.WriteFrom(to, after, Cut{})
}

// Shared returns the number to give Encode for a reader who holds the checkpoint at held.
func (c *Checkpoint) Shared(held Position) uint64 {
	if relation := Compare(c, held); relation != Same && relation != Behind {
		return 0
	}
	return held.Seq
}

// Open verifies what [Checkpoint.Encode] returned. base is the checkpoint that the changes
// follow, or nil if data is whole. As with [trust.Chain.OpenCheckpoint], the key may have retired.
func Open(chain *trust.Chain, base *Checkpoint, data []byte) (*Checkpoint, error) {
	return Partial{}.Open(chain, base, data)
}

// openChanges verifies the note at the start of data, and reads the records after it.
func openChanges(chain *trust.Chain, data []byte) (signed trust.SignedCheckpoint, changes []record, err error) {
	if len(data) > MaxSize {
		return signed, nil, fail.As(fail.ErrCorrupt, "the checkpoint has %d bytes; the limit is %d", len(data), MaxSize)
	}
	in := reader{data: data}
	note := in.bytes()
	if in.err != nil {
		return signed, nil, fmt.Errorf("checkpoint: %w", in.err)
	}
	if signed, err = chain.OpenCheckpoint(note); err != nil {
		return signed, nil, err
	}
	if uint64(len(in.data)) > signed.Size {
		return signed, nil, ErrMismatch
	}
	if changes, err = readRecords(&in, signed.Seq); err != nil {
		return signed, nil, fmt.Errorf("checkpoint %d: %w", signed.Seq, err)
	}
	return signed, changes, nil
}

// readRecords reads to the end, or up to an error. The records must be in the table's order, and from checkpoints 1 to last.
func readRecords(in *reader, last uint64) ([]record, error) {
	var records []record
	for len(in.data) > 0 {
		r := newRecord(string(in.bytes()), in.number(), string(in.bytes()))
		if in.err != nil {
			return records, in.err
		}
		if r.key == "" || r.seq == 0 || r.seq > last {
			return records, errMalformed
		}
		if len(records) > 0 && compareRecords(records[len(records)-1], r) >= 0 {
			return records, errMalformed
		}
		records = append(records, r)
	}
	return records, nil
}

var errMalformed = fail.As(fail.ErrCorrupt, "malformed record")

// A reader takes fields off the front of data. After an error it returns zeros.
type reader struct {
	data []byte
	err  error
}

// number reads a varint in its shortest form.
func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.data)
	if size <= 0 || (size > 1 && r.data[size-1] == 0) {
		r.data, r.err = nil, errMalformed
		return 0
	}
	r.data = r.data[size:]
	return n
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.data)) {
		r.data, r.err = nil, errMalformed
		return nil
	}
	taken := r.data[:n:n]
	r.data = r.data[n:]
	return taken
}

func (r *reader) bytes() []byte { return r.take(r.number()) }

func (r *reader) fill(array []byte) { copy(array, r.take(uint64(len(array)))) }

// list reads a count, and calls item that many times.
func (r *reader) list(item func()) {
	for n := r.number(); n > 0 && r.err == nil; n-- {
		item()
	}
}

func appendBytes[T string | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}
