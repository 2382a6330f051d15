package session

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
)

// maxStreams is at how many places one file can be read at once.
const maxStreams = 16

// File reads one file's verified bytes. It is safe for concurrent use. A read
// that fails may be repeated.
type File struct {
	// MaxAhead bounds read-ahead, and so memory. Lower it before the first read.
	MaxAhead uint64

	session *Session
	item    manifest.Item
	ctx     context.Context
	close   context.CancelCauseFunc

	mu      sync.Mutex
	streams []*stream
}

// Open returns a reader of a file in this version. ctx bounds all its reads.
func (s *Session) Open(ctx context.Context, file manifest.Item) *File {
	f := &File{MaxAhead: maxAhead, session: s, item: file}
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
	err = f.within(offset, uint64(len(p)), func(from, to uint64) error {
		st, streams := f.join(from, to)
		st.turn.Lock()
		defer st.turn.Unlock()
		defer f.leave(st)
		st.limit = max(f.MaxAhead/uint64(streams), minAhead)
		return st.checkAndRead(from, to, func(data []byte) error {
			n += copy(p[n:], data)
			return nil
		})
	})
	if err != nil {
		return n, err
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// CopyTo writes the file from offset on to w. It has a stream of its own, so that
// no other read waits for w.
func (f *File) CopyTo(w io.Writer, offset int64) (n int64, err error) {
	err = f.within(offset, f.item.Size, func(from, to uint64) error {
		st := f.newStream(0)
		defer st.reset()
		return st.checkAndRead(from, to, func(data []byte) error {
			written, err := w.Write(data)
			n += int64(written)
			return err
		})
	})
	return n, err
}

// within runs read on any part of a range that the file has.
func (f *File) within(offset int64, length uint64, read func(from, to uint64) error) error {
	if err := context.Cause(f.ctx); err != nil {
		return err
	}
	from := uint64(offset)
	to := min(uint64(offset)+length, f.item.Size)
	if from >= to {
		return f.session.hold.touch(f.ctx)
	}
	return read(from, to)
}

// checkAndRead reads unless the version has expired or the file is taken down, all under one clock.
func (st *stream) checkAndRead(from, to uint64, use func([]byte) error) error {
	s, ctx := st.session, st.clock.Attach(st.ctx)
	st.clock.Resume()
	defer st.clock.Pause()
	if err := s.hold.begin(ctx); err != nil {
		return err
	}
	defer s.hold.end()
	if err := s.CheckOrders(ctx, st.item.Entry); err != nil {
		return err
	}
	err := st.read(from, to, func(data []byte) error {
		st.clock.Pause()
		defer st.clock.Resume()
		return use(data)
	})
	if !noServerGave(err) {
		return err
	}
	stamp := manifest.Tree{Nodes: s.atHand, Root: s.root.Tree}.OwnStamp(ctx, st.item.Path, st.item.Entry)
	return s.explain(ctx, err, func(orders trust.Takedowns) error { return blameOrder(orders, st.item.Sum, stamp, err) })
}

func (f *File) newStream(behind uint64) *stream {
	clock := f.session.reader.newSilence()
	clock.Pause()
	return &stream{File: f, clock: clock, abandon: func() {}, limit: f.MaxAhead, behind: behind}
}

// join picks the stream for a read: one that is at that place, or else an idle
// one. Only when all are busy elsewhere does it add another.
func (f *File) join(offset, end uint64) (st *stream, streams int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.streams, func(st *stream) bool { return st.from <= offset && offset <= st.to+keptBehind })
	if i >= 0 {
		st = f.streams[i]
	} else {
		i = slices.IndexFunc(f.streams, func(st *stream) bool { return st.readers == 0 })
		if i < 0 && len(f.streams) < maxStreams {
			i = len(f.streams)
			f.streams = append(f.streams, f.newStream(keptBehind))
		}
		i = max(i, 0)
		st = f.streams[i]
		st.from = offset
		st.to = end
	}
	st.readers++
	f.streams = append(slices.Delete(f.streams, i, i+1), st) // the longest unused come first
	return st, len(f.streams)
}

// leave ends a read, whose turn it still is.
func (f *File) leave(st *stream) {
	f.mu.Lock()
	defer f.mu.Unlock()
	st.readers--
	if len(st.window) > 0 {
		st.from = st.window[0].offset
		st.to = st.next
	}
}
