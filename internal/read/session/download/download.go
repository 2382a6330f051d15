// Package download writes files beneath a folder. No path leads it outside that folder,
// and a file takes its name only when it is whole.
package download

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// batchBytes is how much content is asked of the source at a time.
	batchBytes = 4 << 20
	// batchesInFlight is how many batches a download fetches and writes at once:
	// 128 MiB or 32,768 files a round trip. Bytes go to disk as they arrive.
	batchesInFlight = 32
)

// A Source gives verified content. Its methods are called from many goroutines.
type Source interface {
	// Guard runs write, unless one of the items may not be read.
	Guard(ctx context.Context, items []manifest.Item, write func() error) error
	// Begin is called once for a file that has content, before any of that is read.
	Begin(ctx context.Context, file manifest.Item)
	// Read calls fill, never concurrently, for each chunk of each of the ranges.
	Read(ctx context.Context, ranges []Range, fill func(index int, chunk []byte, offset uint64) error) error
	// End is called once a file is in place.
	End(ctx context.Context, file manifest.Item)
}

// A Range is the chunks of a file that start in [From, To).
type Range struct {
	File     manifest.Entry
	From, To uint64
	// Earlier, if set, is what an earlier download left of the file. Any part of it may be wrong.
	Earlier io.ReaderAt
}

// Hooks let a caller follow and adjust a download. Any may be unset.
type Hooks struct {
	// Sync puts each file's content on the disk before it takes its name.
	Sync bool
	// Resume keeps what has arrived of a large file under its [ResumableName], and goes on from that.
	// No other download may be writing in the folder.
	Resume bool
	// Ready makes whole files, symlinks and new empty directories wait under their temporary names until their batch has ended.
	// It is then called, from any goroutine, with those names by path.
	Ready func(temps map[string]string) error
	// Before is called, from any goroutine, just before one of those takes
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

// Write writes items, which should be in tree order, under their paths in
// dir. It replaces files and symlinks, and makes directories as needed. It
// follows no symlink beneath dir, and a file takes its name only when whole.
func Write(ctx context.Context, source Source, dir string, items iter.Seq2[manifest.Item, error], hooks Hooks) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	top, err := os.OpenFile(dir, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer top.Close()
	d := &writer{source: source, top: top, hooks: hooks}
	defer d.discardPartials()

	group, ctx := errgroup.WithContext(ctx)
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
			return source.Guard(ctx, b.items(), func() error { return d.write(ctx, b) })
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
	last := new(output)
	for item, err := range items {
		if err != nil {
			return err
		}
		last.filled = manifest.Within(item.Path, last.Path)
		out := &output{Item: item, fd: noFD}
		last = out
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

type writer struct {
	source   Source
	top      *os.File
	hooks    Hooks
	partials sync.Map // of *output, those with a temporary name
}

func (d *writer) write(ctx context.Context, b *batch) error {
	at := d.cursor()
	defer at.close()
	err := d.fetch(ctx, at, b)
	if err := cmp.Or(err, d.placeWaiting(at)); err != nil { // what has arrived is kept in any case
		return err
	}
	close(b.finished)
	return nil
}

func (d *writer) placeWaiting(at *cursor) error {
	if len(at.waiting) == 0 {
		return nil
	}
	temps := map[string]string{}
	for _, out := range at.waiting {
		temps[out.Path] = out.temp
	}
	if err := d.hooks.Ready(temps); err != nil {
		return err
	}
	for _, out := range at.waiting {
		name, err := at.beside(out.Path)
		if err != nil {
			return at.failure(out.Path, err)
		}
		if err := d.place(at, out, name); err != nil {
			return err
		}
	}
	return nil
}

func (d *writer) fetch(ctx context.Context, at *cursor, b *batch) error {
	ranges := make([]Range, 0, len(b.parts))
	owners := make([]*output, 0, len(b.parts))
	for _, p := range b.parts {
		if p.length == 0 {
			if err := d.create(at, p.output); err != nil {
				return err
			}
			continue
		}
		earlier, err := d.resume(at, p.output)
		if err != nil {
			return err
		}
		p.begun.Do(func() { d.source.Begin(ctx, p.Item) })
		ranges = append(ranges, Range{p.Entry, p.from, p.to, earlier})
		owners = append(owners, p.output)
	}
	fill := func(i int, chunk []byte, offset uint64) error { return d.fill(at, owners[i], chunk, offset) }
	return d.source.Read(ctx, ranges, fill)
}

// report goes through finished batches in order. It calls Done, and dates each
// directory once nothing more will be written in it.
func (d *writer) report(ctx context.Context, started <-chan *batch) error {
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
				d.source.End(ctx, p.Item)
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
