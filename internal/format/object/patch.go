package object

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/base/fail"
)

// A Patch carries objects to someone who holds similar ones, its bases. It is
// for the wire only: a store never holds one. docs/reference/formats/tree.md has the layout.
//
// The objects are compressed together, with all the bases as the dictionary, so
// nobody has to work out which base goes with which object.
type Patch []byte

const (
	patchVersion = 1
	// MaxPatched bounds a patch's objects, and its bases. MaxSize bounds the bytes of each.
	MaxPatched = 1024
)

// ErrNoBase means that a patch may be sound, but needs an object that can't be read.
var ErrNoBase = errors.New("a patch's base is missing")

// NewPatch encodes objects against bases. It returns nil if either are past the
// limits, or damaged.
func NewPatch(objects, bases []Record) Patch {
	plain, objectsOK := join(objects)
	dictionary, basesOK := join(bases)
	if !objectsOK || !basesOK {
		return nil
	}
	p := binary.BigEndian.AppendUint16(Patch{patchVersion}, uint16(len(bases)))
	for _, base := range bases {
		p = append(p, base.ID[:]...)
	}
	p = binary.BigEndian.AppendUint16(p, uint16(len(objects)))
	for _, o := range objects {
		p = binary.BigEndian.AppendUint32(p, uint32(o.Size))
	}
	// Building the encoder's tables takes most of the time, so the fastest level is preferred.
	// Its tables are too small to index a long dictionary, though.
	level := zstd.SpeedFastest
	if len(dictionary) > 64<<10 {
		level = zstd.SpeedDefault
	}
	encoder := must(zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, dictionary), zstd.WithEncoderLevel(level), zstd.WithWindowSize(2*MaxSize),
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true)))
	return encoder.EncodeAll(plain, p)
}

// join returns the records' plain bytes end to end, if they fit in a patch.
func join(records []Record) (plain []byte, ok bool) {
	for i, r := range records {
		o, err := r.Verify()
		if err != nil || i == MaxPatched || len(plain)+o.Size > MaxSize {
			return nil, false
		}
		plain = append(plain, o.Plain...)
	}
	return plain, true
}

// Apply returns the patch's objects, uncompressed. Each is named by its own
// hash, so the caller must check that those are the names it wants.
func (p Patch) Apply(ctx context.Context, held Getter) ([]Record, error) {
	if len(p) == 0 || p[0] != patchVersion {
		return nil, malformedPatch("its version is unknown")
	}
	baseIDs, rest, basesOK := cutList(p[1:], len(ID{}))
	sizes, frame, sizesOK := cutList(rest, 4)
	if !basesOK || !sizesOK {
		return nil, malformedPatch("a list is too long, or cut short")
	}
	var total uint64
	for _, size := range sizes {
		total += uint64(binary.BigEndian.Uint32(size))
	}
	if total > MaxSize {
		return nil, malformedPatch("its objects are too large")
	}

	var dictionary []byte
	for _, id := range baseIDs {
		base, err := held.Get(ctx, ID(id))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoBase, err)
		}
		if len(dictionary)+base.Size > MaxSize {
			return nil, malformedPatch("its bases are too large")
		}
		dictionary = append(dictionary, base.Plain...)
	}
	decoder := must(zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, dictionary), zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderMaxMemory(2*MaxSize), zstd.WithDecodeAllCapLimit(true)))
	defer decoder.Close()
	plain, err := decoder.DecodeAll(frame, make([]byte, 0, total))
	if err != nil || uint64(len(plain)) != total {
		return nil, malformedPatch("it does not decompress to its stated size")
	}

	objects := make([]Record, len(sizes))
	for i, size := range sizes {
		n := binary.BigEndian.Uint32(size)
		objects[i] = New(plain[:n:n]).Record
		plain = plain[n:]
	}
	return objects, nil
}

// cutList takes a two-byte count, and that many items of one width, off b.
func cutList(b []byte, width int) (items [][]byte, rest []byte, ok bool) {
	if len(b) < 2 {
		return nil, nil, false
	}
	count := int(binary.BigEndian.Uint16(b))
	end := 2 + count*width
	if count > MaxPatched || end > len(b) {
		return nil, nil, false
	}
	return slices.Collect(slices.Chunk(b[2:end], width)), b[end:], true
}

func malformedPatch(why string) error { return fail.As(fail.ErrCorrupt, "malformed patch: %s", why) }
