package stripe

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

const (
	// maxHeld bounds the memory of an assembler's blobs. Each counts as at least a unit, until it is forgotten.
	maxHeld = 96 << 20
	// blobLife is how long a blob's pieces have to arrive, and its outcome is kept for their copies.
	blobLife = 10 * time.Second
)

// An Assembler joins pieces. The zero value is ready, and safe for concurrent use.
type Assembler struct {
	mu    sync.Mutex
	blobs map[string]*assembly
	held  int
}

type assembly struct {
	size    int
	data    []byte // nil once it is whole
	arrived []bool // by unit
	lacking int    // units
	used    chan struct{}
	err     error // from its use
}

// Add takes a piece, and reports whether its blob is whole. If so, it returns once use has been
// called on the blob, by this call or another, and with that outcome.
func (a *Assembler) Add(ctx context.Context, p Piece, use func(blob []byte) error) (whole bool, _ error) {
	if p.Size == 0 && len(p.Data) == 0 {
		return false, nil
	}
	b, data, err := a.place(p)
	if b == nil {
		return false, err
	}
	if data != nil {
		b.err = use(data)
		close(b.used)
		a.release(len(data))
	}
	select {
	case <-b.used:
		return true, b.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// place returns the piece's blob if that is whole, and its bytes if this piece has made it so.
func (a *Assembler) place(p Piece) (_ *assembly, data []byte, _ error) {
	inBlob := p.Size <= MaxBlob && p.Offset >= 0 && p.Offset < p.Size && len(p.Data) <= p.Size-p.Offset
	if !inBlob || p.Offset%unit != 0 || (len(p.Data)%unit != 0 && p.Offset+len(p.Data) != p.Size) {
		return nil, nil, fail.As(fail.ErrUsage, "%d bytes at %d are no piece of a blob of %d", len(p.Data), p.Offset, p.Size)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	b, err := a.open(p)
	if err != nil {
		return b, nil, err
	}
	if b.lacking == 0 {
		return b, nil, nil
	}
	copy(b.data[p.Offset:], p.Data)
	for i := p.Offset / unit; i < unitsIn(p.Offset+len(p.Data)); i++ {
		if !b.arrived[i] {
			b.arrived[i] = true
			b.lacking--
		}
	}
	if b.lacking > 0 {
		return nil, nil, nil
	}
	data, b.data = b.data, nil
	return b, data, nil
}

// open returns a piece's blob, which it begins if need be. It needs mu.
func (a *Assembler) open(p Piece) (*assembly, error) {
	if b := a.blobs[p.Blob]; b != nil {
		if b.size != p.Size {
			return nil, fail.As(fail.ErrUsage, "a blob of %d bytes has a piece of one of %d", b.size, p.Size)
		}
		return b, nil
	}
	if a.held+unit+p.Size > maxHeld {
		return nil, fail.As(fail.ErrUnavailable, "too many blobs are arriving in pieces")
	}
	if a.blobs == nil {
		a.blobs = map[string]*assembly{}
	}
	units := unitsIn(p.Size)
	b := &assembly{size: p.Size, data: make([]byte, p.Size), arrived: make([]bool, units), lacking: units, used: make(chan struct{})}
	name := p.Blob
	a.blobs[name] = b
	a.held += unit + p.Size
	time.AfterFunc(blobLife, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.blobs, name)
		a.held -= unit + len(b.data)
	})
	return b, nil
}

func (a *Assembler) release(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held -= bytes
}
