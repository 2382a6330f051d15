package session

import (
	"context"
	"errors"
	"iter"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// batchesInFlight is how many batches a download fetches and writes at once:
// 128 MiB or 32,768 files a round trip. Bytes go to disk as they arrive.
const batchesInFlight = 32

// Hooks let a caller follow a download. Any may be nil.
type Hooks struct {
	// Before is called, from any goroutine, just before a file or symlink takes
	// its name in the open directory dirfd. An error ends the download.
	Before func(item manifest.Item, dirfd int, name string) error
	// Rename is then called from the same goroutine, and must call rename to give it that
	// name. Until then it has the name temp, in the same directory.
	Rename func(item manifest.Item, temp string, rename func() error) error
	// Done is called for each item once it is in place, in order and from one
	// goroutine, with its status as of then.
	Done func(manifest.Item, *unix.Stat_t) error
}

// batch is about batchBytes of work: small items, or part of a large file.
type batch struct {
	parts    []part
	size     uint64
	finished chan struct{}
}

func (b *batch) items() []manifest.Item {
	items := make([]manifest.Item, len(b.parts))
	for i, p := range b.parts {
		items[i] = p.Item
	}
	return items
}

// part is the chunks of an output that start in [from, to).
type part struct {
	*output
	from, to uint64
}

// Download writes items, which should be in tree order, under their paths in
// dir. It replaces files and symlinks, and makes directories as needed. It
// follows no symlink beneath dir, and a file takes its name only when whole.
// Nothing is synced.
func (s *Session) Download(ctx context.Context, dir string, items iter.Seq2[manifest.Item, error], hooks Hooks) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	top, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer top.Close()
	d := &download{session: s, top: top, hooks: hooks}
	defer d.discardPartials()

	group, ctx := errgroup.WithContext(s.reader.timed(ctx))
	group.SetLimit(batchesInFlight + 1)
	started := make(chan *batch, 2*batchesInFlight)
	group.Go(func() error { return d.report(ctx, started) })
	err = cut(d.distinct(items), func(b *batch) error {
		select {
		case started <- b:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			return s.unlessTakenDown(ctx, b.items(), func() error { return d.write(ctx, b) })
		})
		return ctx.Err()
	})
	close(started)
	if failure := group.Wait(); failure != nil {
		return failure
	}
	return err
}

// cut groups items into batches.
func cut(items iter.Seq2[manifest.Item, error], emit func(*batch) error) error {
	b := &batch{finished: make(chan struct{})}
	for item, err := range items {
		if err != nil {
			return err
		}
		out := &output{Item: item, fd: noFD}
		if item.Kind == manifest.File {
			out.length = item.Size
		}
		for from := uint64(0); ; {
			to := min(from+batchBytes, out.length)
			if len(b.parts) == fetch.MaxBatch || b.size+to-from > batchBytes {
				if err := emit(b); err != nil {
					return err
				}
				b = &batch{finished: make(chan struct{})}
			}
			b.parts = append(b.parts, part{out, from, to})
			b.size += to - from
			from = to
			if from == out.length {
				break
			}
		}
	}
	return emit(b)
}

type download struct {
	session  *Session
	top      *os.File
	hooks    Hooks
	partials sync.Map // of *output, those with a temporary name
}

func (d *download) write(ctx context.Context, b *batch) error {
	at := d.cursor()
	defer at.close()
	spans := make([]span, 0, len(b.parts))
	for _, p := range b.parts {
		if p.length > 0 {
			p.rebuilding.Do(func() { d.session.rebuild(ctx, p.Item) })
			spans = append(spans, span{p.Entry, p.from, p.to})
		}
	}
	if err := d.session.loadLists(ctx, spans); err != nil {
		return err
	}

	var pieces []piece
	var owners []*output
	for _, p := range b.parts {
		if p.length == 0 {
			if err := d.create(at, p.output); err != nil {
				return err
			}
			continue
		}
		more, err := d.session.pieces(ctx, span{p.Entry, p.from, p.to})
		if err != nil {
			return err
		}
		for _, piece := range more {
			if piece.Offset >= p.from { // else the part before has it
				pieces = append(pieces, piece)
				owners = append(owners, p.output)
			}
		}
	}
	fill := func(i int, content []byte) error {
		return d.fill(at, owners[i], content, pieces[i].Offset)
	}
	remote, runs := d.session.plan(pieces)
	if err := d.session.fetchPieces(ctx, remote, func(i int, o object.Object) error { return fill(i, o.Plain) }); err != nil {
		return err
	}
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	for _, r := range runs {
		content := buffer[:]
		if err := d.session.readRun(ctx, r, content); err != nil {
			return err
		}
		for _, p := range r {
			if err := fill(p.index, content[:p.Size]); err != nil {
				return err
			}
			content = content[p.Size:]
		}
	}
	close(b.finished)
	return nil
}

// report goes through finished batches in order. It calls Done, and dates each
// directory once nothing more will be written in it.
func (d *download) report(ctx context.Context, started <-chan *batch) error {
	at := d.cursor()
	defer at.close()
	var open []manifest.Item
	leave := func(next string) (err error) {
		for ; len(open) > 0 && !manifest.Within(next, open[len(open)-1].Path); open = open[:len(open)-1] {
			err = errors.Join(err, at.date(open[len(open)-1]))
		}
		return err
	}
	for b := range started {
		select {
		case <-b.finished:
		case <-ctx.Done():
			return ctx.Err()
		}
		for _, p := range b.parts {
			if p.to < p.length {
				continue
			}
			if err := leave(p.Path); err != nil {
				return err
			}
			switch p.Kind {
			case manifest.Dir:
				open = append(open, p.Item)
			case manifest.File:
				d.session.saveList(ctx, p.Item)
			}
			if d.hooks.Done != nil {
				if err := d.hooks.Done(p.Item, p.status); err != nil {
					return err
				}
			}
		}
	}
	return leave("")
}
