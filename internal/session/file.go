package session

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

const (
	// Read-ahead starts at minAhead and quadruples while reads stay in order.
	// maxAhead fills 1 Gbit/s at a round trip of 300 ms.
	minAhead = 256 << 10
	maxAhead = 64 << 20
	// keptBehind lets reads that are slightly out of order, as the kernel's
	// are, count as in order.
	keptBehind = 2 << 20
	// listsAhead is how many windows' worth of chunk list is fetched at a time.
	listsAhead = 8
	// cachedAhead is how far ahead the disk cache is read and hashed, a run to a
	// core. Fresh memory costs more than the hash, so a few buffers go round.
	cachedAhead = 8 * object.MaxSize
)

// File reads one file's verified bytes. It is safe for concurrent use. A read
// that fails may be repeated.
type File struct {
	// MaxAhead bounds read-ahead, and so memory. Lower it before the first read.
	MaxAhead uint64

	session *Session
	item    manifest.Item
	ctx     context.Context
	close   context.CancelCauseFunc

	mu       sync.Mutex
	window   []*arrival // consecutive chunks, fetched or on their way
	unread   []*run     // those of them that the disk cache has, not yet begun
	begun    []*run
	fetching context.Context
	abandon  context.CancelFunc
	next     uint64 // where the window ends
	listed   uint64 // the chunk list is at hand up to here
	ahead    uint64
}

// arrival is a chunk whose data or err is set once ready is closed.
type arrival struct {
	manifest.Chunk
	ready chan struct{}
	data  []byte
	err   error
}

// run is some arrivals that are read from the disk cache into one buffer.
type run struct {
	pieces   []piece
	arrivals arrivals
	buffer   *object.Buffer
	finished atomic.Bool
}

// Open returns a reader of a file in this version. ctx bounds all its reads.
func (s *Session) Open(ctx context.Context, file manifest.Item) *File {
	f := &File{MaxAhead: maxAhead, session: s, item: file, abandon: func() {}}
	f.ctx, f.close = context.WithCancelCause(ctx)
	return f
}

// Close stops any read-ahead.
func (f *File) Close() error {
	f.close(fs.ErrClosed)
	return nil
}

// ReadAt implements [io.ReaderAt].
func (f *File) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, errors.New("negative offset")
	}
	err = f.each(uint64(offset), uint64(len(p)), func(data []byte) error {
		n += copy(p[n:], data)
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// CopyTo writes the file from offset on to w.
func (f *File) CopyTo(w io.Writer, offset int64) (n int64, err error) {
	err = f.each(uint64(offset), f.item.Size, func(data []byte) error {
		written, err := w.Write(data)
		n += int64(written)
		return err
	})
	return n, err
}

// each passes on the bytes of a range, in order.
func (f *File) each(offset, length uint64, use func([]byte) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := context.Cause(f.ctx); err != nil {
		return err
	}
	if err := f.session.hold.begin(f.ctx); err != nil {
		return err
	}
	defer f.session.hold.end()
	for end := min(offset+length, f.item.Size); offset < end; {
		a, err := f.await(offset, end-offset)
		if err != nil {
			f.window = nil // the next read starts afresh
			return err
		}
		data := a.data[offset-a.Offset : min(end-a.Offset, a.Size)]
		if err := use(data); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
	return nil
}

// await returns the chunk that holds offset, for a reader that wants length bytes.
func (f *File) await(offset, length uint64) (*arrival, error) {
	if len(f.window) == 0 || offset < f.window[0].Offset || offset > f.next+keptBehind {
		f.abandon()
		f.fetching, f.abandon = context.WithCancel(f.ctx)
		f.window, f.next, f.listed, f.ahead = nil, offset, 0, min(length, f.MaxAhead)
		f.unread, f.begun = nil, nil
		if offset == 0 {
			f.ahead = max(f.ahead, minAhead)
		}
		if err := f.extend(offset + f.ahead); err != nil {
			return nil, err
		}
	} else if offset+f.ahead-min(f.ahead/2, requestBytes) >= f.next && f.next < f.item.Size {
		f.ahead = min(max(4*f.ahead, length, minAhead), f.MaxAhead)
		if err := f.extend(offset + f.ahead); err != nil {
			return nil, err
		}
	}
	for f.window[0].Offset+f.window[0].Size+keptBehind < offset {
		f.window[0] = nil
		f.window = f.window[1:]
	}
	f.turnRuns(offset)
	a := f.window[sort.Search(len(f.window), func(i int) bool { return f.window[i].Offset > offset })-1]
	<-a.ready
	return a, a.err
}

// turnRuns takes back the buffers that have left the window, and begins the runs
// that a reader at offset is nearing.
func (f *File) turnRuns(offset uint64) {
	for ; len(f.begun) > 0 && f.begun[0].pieces[len(f.begun[0].pieces)-1].Offset < f.window[0].Offset; f.begun[0], f.begun = nil, f.begun[1:] {
		if r := f.begun[0]; r.finished.Load() {
			r.buffer.Return()
		}
	}
	for ; len(f.unread) > 0 && f.unread[0].pieces[0].Offset < offset+cachedAhead; f.unread[0], f.unread = nil, f.unread[1:] {
		r, ctx := f.unread[0], f.fetching
		r.buffer, f.begun = object.BorrowBuffer(), append(f.begun, r)
		go func() {
			r.arrivals.fail(r.pieces, f.session.readRun(ctx, r.pieces, r.buffer, r.arrivals.fill))
			r.finished.Store(true)
		}()
	}
}

// extend starts to fetch the chunks from the window's end up to an offset.
func (f *File) extend(to uint64) error {
	s, ctx := f.session, f.fetching
	if to > f.listed {
		f.listed = to + listsAhead*f.ahead
		if err := s.loadLists(ctx, []span{{f.item.Entry, f.next, f.listed}}); err != nil {
			return err
		}
		if f.listed >= f.item.Size {
			f.listed = manifest.MaxFileSize + maxAhead
			s.saveList(ctx, f.item)
		}
	}
	pieces, err := s.pieces(ctx, span{f.item.Entry, f.next, to})
	if err != nil {
		return err
	}
	due := make(arrivals, len(pieces))
	for i, p := range pieces {
		due[i] = &arrival{Chunk: p.Chunk, ready: make(chan struct{})}
		f.next = p.Offset + p.Size
	}
	f.window = append(f.window, due...)
	remote, runs := s.plan(pieces)
	for _, pieces := range runs {
		f.unread = append(f.unread, &run{pieces: pieces, arrivals: due})
	}
	go func() { due.fail(remote, s.fetchPieces(ctx, remote, due.fill)) }()
	return nil
}

// arrivals are those still due, by the index of their pieces.
type arrivals []*arrival

func (due arrivals) fill(i int, o object.Object) error {
	a := due[i]
	due[i], a.data = nil, o.Plain
	close(a.ready)
	return nil
}

// fail gives err to those of the pieces that haven't come.
func (due arrivals) fail(pieces []piece, err error) {
	for _, p := range pieces {
		if a := due[p.index]; a != nil {
			a.err = err
			close(a.ready)
		}
	}
}
