package object

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/base/fail"
)

// MaxSize is the most plain bytes that an object may hold.
const MaxSize = 512 << 10

// Object is a record whose bytes are known to match its ID. Only [New],
// [Object.Compress] and [Record.Verify] make one. Its slices are shared and
// must not be changed.
type Object struct {
	Record
	Plain []byte
	// CRC, unless 0, is the record's [Record.Checksum] from before its hash was checked. See [Record.VerifyToStore].
	CRC uint32
}

// Getter returns verified objects.
type Getter interface {
	Get(ctx context.Context, id ID) (Object, error)
}

// New hashes plain and returns it as an object. It keeps plain without copying.
func New(plain []byte) Object {
	return Object{Record: Record{ID: Sum(plain), Codec: Raw, Size: len(plain), Data: plain}, Plain: plain}
}

// Clone returns the object with Data in memory of its own. Plain moves with it
// only under the raw codec.
func (o Object) Clone() Object {
	o.Data = bytes.Clone(o.Data)
	if o.Codec == Raw {
		o.Plain = o.Data
	}
	return o
}

// Verify decodes the record, in no more memory than its stated size, and checks
// the result against its ID.
func (r Record) Verify() (Object, error) { return r.VerifyInto(nil) }

// VerifyInto is [Record.Verify] with any decoded bytes in buf, if they fit. It may
// overwrite any of buf's capacity.
func (r Record) VerifyInto(buf []byte) (Object, error) {
	plain, err := r.Decode(buf)
	if err != nil {
		return Object{}, err
	}
	if Sum(plain) != r.ID {
		return Object{}, r.mismatch()
	}
	return Object{Record: r, Plain: plain}, nil
}

// VerifyToStore is [Record.VerifyInto] that first makes the CRC under which a store will keep the record.
// In that order, a bit that flips at any moment fails one of the two checks, so readers may go by the CRC alone.
func (r Record) VerifyToStore(buf []byte) (Object, error) {
	crc := r.Checksum()
	o, err := r.VerifyInto(buf)
	if err != nil {
		return Object{}, err
	}
	o.CRC = crc
	return o, nil
}

// Decode returns the plain bytes as [Record.VerifyInto] does, but doesn't hash them. It is for a
// record that was verified before, and is known to be unchanged.
func (r Record) Decode(buf []byte) ([]byte, error) {
	if err := r.checkHeader(len(r.Data)); err != nil {
		return nil, err
	}
	plain := r.Data
	switch r.Codec {
	case Missing:
		return nil, fail.As(fail.ErrNotFound, "object %s is missing", r.ID)
	case Zstd:
		const slack = 32 // with this much to spare, the decoder copies in whole words
		buf = slices.Grow(buf[:0], r.Size)
		var err error
		if plain, err = decompress(r.Data, buf[:0:min(cap(buf), r.Size+slack)]); err != nil {
			return nil, fail.As(fail.ErrCorrupt, "object %s does not decompress: %w", r.ID, err)
		}
	}
	if len(plain) != r.Size {
		return nil, r.mismatch()
	}
	return slices.Clip(plain), nil
}

func (r Record) mismatch() error {
	return fail.As(fail.ErrCorrupt, "object %s does not match its hash", r.ID)
}

// decoders are made at the start, since a channel made lazily would belong to one test's synctest bubble.
var decoders = func() []decoder {
	all := make([]decoder, runtime.GOMAXPROCS(0))
	for i := range all {
		all[i].Decoder = must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxSize), zstd.WithDecodeAllCapLimit(true)))
	}
	return all
}()

// A decoder makes a second caller wait.
type decoder struct {
	*zstd.Decoder
	callers atomic.Int64
	_       [48]byte // a cache line each
}

// lastDecoders give each core the one whose tables are in its cache. A shared decoder takes its tables in rotation.
var lastDecoders sync.Pool

func decompress(frame, into []byte) ([]byte, error) {
	d, _ := lastDecoders.Get().(*decoder)
	if d == nil || d.callers.Load() > 0 {
		d = idlestDecoder()
	}
	defer lastDecoders.Put(d)
	d.callers.Add(1)
	defer d.callers.Add(-1)
	return d.DecodeAll(frame, into)
}

func idlestDecoder() *decoder {
	idlest := &decoders[0]
	for i := range decoders {
		if decoders[i].callers.Load() < idlest.callers.Load() {
			idlest = &decoders[i]
		}
	}
	return idlest
}

// must is for constructors that fail only on bad constants.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
