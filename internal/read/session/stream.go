package session

import (
	"context"
	"errors"
	"runtime"
	"sort"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session/silence"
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
)

// cachedAhead is how far ahead the disk cache is read and hashed, a run to a
// core. Fresh memory costs more than the hash, so a few buffers go round.
var cachedAhead = uint64(min(max(runtime.NumCPU(), 8), 16)) * object.MaxSize

// stream reads ahead of one place in a file.
type stream struct {
	*File
	clock *silence.Clock // paused unless a reader is waiting
	// Under File.mu:
	from, to uint64 // about what the window holds, or is about to
	readers  int

	turn     sync.Mutex // held for a read, and guards the rest
	window   []*arrival // consecutive, here or on their way
	unread   []*arrival // the runs among them that have not been begun
	fetching context.Context
	abandon  context.CancelFunc
	next     uint64 // where the window ends
	listed   uint64 // the chunk list is at hand up to here
	ahead    uint64
	limit    uint64 // of ahead
	behind   uint64 // how much is kept of what has been read
}

// arrival is a chunk from a server, or a run. Its data or err is set once ready is closed.
type arrival struct {
	offset, end uint64
	run         run
	buffer      *object.Buffer // if data is in one
	ready       chan struct{}
	data        []byte
	err         error
}

func newArrival(first, last piece) *arrival {
	return &arrival{offset: first.Offset, end: last.Offset + last.Size, ready: make(chan struct{})}
}

// begin reads a run.
func (a *arrival) begin(ctx context.Context, s *Session) {
	if size := a.end - a.offset; size < object.MaxSize/4 {
		a.data = make([]byte, size)
	} else {
		a.buffer = object.BorrowBuffer()
		a.data = a.buffer[:size]
	}
	go func() {
		a.err = s.readRun(ctx, a.run, a.data)
		close(a.ready)
	}()
}

// release gives back the buffer, unless it is still being filled.
func (a *arrival) release() {
	select {
	case <-a.ready:
		if a.buffer != nil {
			a.buffer.Return()
		}
	default:
	}
}

// read passes on the bytes in [offset, end), in order.
func (st *stream) read(offset, end uint64, use func([]byte) error) error {
	for offset < end {
		a, err := st.obtain(offset, end-offset)
		if err != nil {
			st.reset() // the next read starts afresh
			return err
		}
		data := a.data[offset-a.offset : min(end, a.end)-a.offset]
		if err := use(data); err != nil {
			return err
		}
		offset += uint64(len(data))
	}
	return nil
}

// obtain is await, but what was read ahead in vain is asked for again,
// since a server may be back by now.
func (st *stream) obtain(offset, length uint64) (*arrival, error) {
	readAhead := st.indexOf(offset) < len(st.window)
	a, err := st.await(offset, length)
	if err == nil {
		return a, nil
	}
	if !readAhead || errors.Is(err, silence.ErrTimedOut) {
		return nil, err
	}
	st.reset()
	return st.await(offset, length)
}

// indexOf returns the place in the window of the first arrival that ends after an offset.
func (st *stream) indexOf(offset uint64) int {
	return sort.Search(len(st.window), func(i int) bool { return st.window[i].end > offset })
}

// reset ends the read-ahead, and empties the window.
func (st *stream) reset() {
	st.abandon()
	for _, a := range st.window {
		a.release()
	}
	st.window = nil
	st.unread = nil
}

// await returns the arrival that holds offset, for a reader that wants length bytes.
func (st *stream) await(offset, length uint64) (*arrival, error) {
	if len(st.window) == 0 || offset < st.window[0].offset || offset > st.next+keptBehind {
		st.reset()
		st.fetching, st.abandon = context.WithCancel(st.clock.Attach(st.ctx))
		st.next = offset
		st.listed = 0
		st.ahead = min(length, st.limit)
		if offset == 0 {
			st.session.rebuild(st.fetching, st.item)
			st.ahead = max(st.ahead, minAhead)
			if cacheable(st.item.Entry) && len(st.session.reader.cachedList(st.item.Path)) > 0 {
				st.ahead = st.limit // it was read before, so all its changes are asked for at once
			}
		}
		if err := st.extend(offset + st.ahead); err != nil {
			return nil, err
		}
	} else if offset+st.ahead-min(st.ahead/2, batchBytes) >= st.next && st.next < st.item.Size {
		st.ahead = min(max(4*st.ahead, length, minAhead), st.limit)
		if err := st.extend(offset + st.ahead); err != nil {
			return nil, err
		}
	}
	for st.window[0].end+st.behind <= offset {
		takeFirst(&st.window).release()
	}
	for len(st.unread) > 0 && st.unread[0].offset < offset+cachedAhead {
		takeFirst(&st.unread).begin(st.fetching, st.session)
	}
	a := st.window[st.indexOf(offset)]
	<-a.ready
	return a, a.err
}

// takeFirst removes the first arrival from a queue, leaving no reference to its data.
func takeFirst(queue *[]*arrival) *arrival {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return first
}

// extend starts to fetch the chunks from the window's end up to an offset.
func (st *stream) extend(to uint64) error {
	if to <= st.next { // its share of read-ahead has shrunk
		return nil
	}
	s := st.session
	ctx := st.fetching
	if to > st.listed {
		st.listed = to + listsAhead*st.ahead
		if err := s.loadLists(ctx, []span{{st.item.Entry, st.next, st.listed}}); err != nil {
			return err
		}
		if st.listed >= st.item.Size {
			st.listed = manifest.MaxFileSize + maxAhead
			defer s.saveList(ctx, st.item) // once the chunks have been asked for
		}
	}
	pieces, err := s.pieces(ctx, span{st.item.Entry, st.next, to})
	if err != nil {
		return err
	}
	remote, runs := s.plan(pieces)
	due := make(arrivals, len(pieces))
	for i := 0; i < len(pieces); {
		var a *arrival
		if len(runs) > 0 && runs[0][0].index == i {
			r := runs[0]
			a = newArrival(r[0], r[len(r)-1])
			runs = runs[1:]
			i += len(r)
			a.run = r
			st.unread = append(st.unread, a)
		} else {
			a = newArrival(pieces[i], pieces[i])
			due[i] = a
			i++
		}
		st.window = append(st.window, a)
		st.next = a.end
	}
	go func() { due.fail(s.fetchPieces(ctx, remote, due.fill)) }()
	return nil
}

// arrivals are the chunks still due from a server, by the index of their pieces.
type arrivals []*arrival

func (due arrivals) fill(i int, o object.Object) error {
	a := due[i]
	due[i] = nil
	a.data = o.Plain
	close(a.ready)
	return nil
}

// fail gives err to those that haven't come.
func (due arrivals) fail(err error) {
	for _, a := range due {
		if a != nil {
			a.err = err
			close(a.ready)
		}
	}
}
