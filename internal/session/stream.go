package session

import (
	"context"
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

// stream reads ahead of one place in a file.
type stream struct {
	*File
	// Under File.mu:
	from, to uint64 // about what the window holds, or is about to
	readers  int

	turn     sync.Mutex // held for a read, and guards the rest
	window   []*arrival // consecutive chunks, fetched or on their way
	unread   []*run     // those of them that the disk cache has, not yet begun
	begun    []*run
	fetching context.Context
	abandon  context.CancelFunc
	next     uint64 // where the window ends
	listed   uint64 // the chunk list is at hand up to here
	ahead    uint64
	limit    uint64 // of ahead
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

// read passes on the bytes in [offset, end), in order.
func (st *stream) read(offset, end uint64, use func([]byte) error) error {
	for offset < end {
		a, err := st.await(offset, end-offset)
		if err != nil {
			st.window = nil // the next read starts afresh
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
func (st *stream) await(offset, length uint64) (*arrival, error) {
	if len(st.window) == 0 || offset < st.window[0].Offset || offset > st.next+keptBehind {
		st.abandon()
		st.fetching, st.abandon = context.WithCancel(st.ctx)
		st.window, st.next, st.listed, st.ahead = nil, offset, 0, min(length, st.limit)
		st.unread, st.begun = nil, nil
		if offset == 0 {
			st.ahead = max(st.ahead, minAhead)
			if cacheable(st.item.Entry) && len(st.session.reader.cachedList(st.item.Path)) > 0 {
				st.ahead = st.limit // it was read before, so all its changes are asked for at once
			}
		}
		if err := st.extend(offset + st.ahead); err != nil {
			return nil, err
		}
	} else if offset+st.ahead-min(st.ahead/2, requestBytes) >= st.next && st.next < st.item.Size {
		st.ahead = min(max(4*st.ahead, length, minAhead), st.limit)
		if err := st.extend(offset + st.ahead); err != nil {
			return nil, err
		}
	}
	for st.window[0].Offset+st.window[0].Size+keptBehind < offset {
		st.window[0] = nil
		st.window = st.window[1:]
	}
	st.turnRuns(offset)
	a := st.window[sort.Search(len(st.window), func(i int) bool { return st.window[i].Offset > offset })-1]
	<-a.ready
	return a, a.err
}

// turnRuns takes back the buffers that have left the window, and begins the runs
// that a reader at offset is nearing.
func (st *stream) turnRuns(offset uint64) {
	for ; len(st.begun) > 0 && st.begun[0].pieces[len(st.begun[0].pieces)-1].Offset < st.window[0].Offset; st.begun[0], st.begun = nil, st.begun[1:] {
		if r := st.begun[0]; r.finished.Load() {
			r.buffer.Return()
		}
	}
	for ; len(st.unread) > 0 && st.unread[0].pieces[0].Offset < offset+cachedAhead; st.unread[0], st.unread = nil, st.unread[1:] {
		r, ctx := st.unread[0], st.fetching
		r.buffer, st.begun = object.BorrowBuffer(), append(st.begun, r)
		go func() {
			r.arrivals.fail(r.pieces, st.session.readRun(ctx, r.pieces, r.buffer, r.arrivals.fill))
			r.finished.Store(true)
		}()
	}
}

// extend starts to fetch the chunks from the window's end up to an offset.
func (st *stream) extend(to uint64) error {
	s, ctx := st.session, st.fetching
	if to > st.listed {
		st.listed = to + listsAhead*st.ahead
		if err := s.loadLists(ctx, []span{{st.item.Entry, st.next, st.listed}}); err != nil {
			return err
		}
		if st.listed >= st.item.Size {
			st.listed = manifest.MaxFileSize + maxAhead
			s.saveList(ctx, st.item)
		}
	}
	pieces, err := s.pieces(ctx, span{st.item.Entry, st.next, to})
	if err != nil {
		return err
	}
	due := make(arrivals, len(pieces))
	for i, p := range pieces {
		due[i] = &arrival{Chunk: p.Chunk, ready: make(chan struct{})}
		st.next = p.Offset + p.Size
	}
	st.window = append(st.window, due...)
	remote, runs := s.plan(pieces)
	for _, pieces := range runs {
		st.unread = append(st.unread, &run{pieces: pieces, arrivals: due})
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
