package workcopy

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/internal/manifest"
)

const (
	// batchSize is how many names make one task.
	batchSize = 256
	// largeFile is the size from which reading a file is a task of its own.
	largeFile = 1 << 20
)

// Workers is how many goroutines read files. There are several even on one
// core, since a cold disk wants many requests at once.
func Workers() int { return min(max(runtime.GOMAXPROCS(0), 8), 32) }

// Tally counts work done, for a status line.
type Tally struct{ Paths, Bytes atomic.Uint64 }

// Reset starts the count again.
func (t *Tally) Reset() {
	t.Paths.Store(0)
	t.Bytes.Store(0)
}

func (t *Tally) String() string {
	return fmt.Sprintf("%s paths, %s", humanize.Comma(int64(t.Paths.Load())), humanize.Bytes(t.Bytes.Load()))
}

// A Scan finds where a tree differs from a record.
type Scan struct {
	// Only, if set, limits the scan to the paths of these changes and whatever
	// lies beneath them. It must not be Into.
	Only *Edits
	// Unknown, if set, sees each of Only's paths that is neither on disk nor in
	// the record. It is called from many goroutines.
	Unknown func(path string) error
	// NewSink, if set, gives each worker a place for the objects of the files it reads.
	NewSink func() manifest.Sink
	Into    *Edits
	Tally   *Tally

	// obstacles has a non-directory above one of Only's paths scanned too.
	obstacles bool
}

// Unrecorded scans a tree that has no record, so that everything in it is new.
func (s Scan) Unrecorded(ctx context.Context, tree string) error { return s.run(ctx, tree, record{}) }

// Scan scans the working copy.
func (c *Copy) Scan(ctx context.Context, s Scan) error {
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	return s.run(ctx, c.tree, rec)
}

// A crew is the workers of one scan. They take the tree in no order, so that
// none waits for another; the edits are sorted afterwards.
type crew struct {
	Scan
	ctx   context.Context
	abort context.CancelCauseFunc
	tasks chan task
	open  sync.WaitGroup // tasks not yet finished
}

type task struct {
	in *folder
	do func(*worker) error
}

type worker struct {
	*crew
	record *cursor
	sink   manifest.Sink
	buffer [8 << 10]byte // about batchSize directory entries
}

func (s Scan) run(parent context.Context, tree string, rec record) error {
	root, err := openRoot(tree)
	if err != nil {
		return err
	}
	c := &crew{Scan: s, tasks: make(chan task, 4*Workers())}
	c.ctx, c.abort = context.WithCancelCause(parent)
	defer c.abort(nil)
	c.open.Add(1)
	c.tasks <- task{root, func(w *worker) error {
		if s.Only == nil {
			return w.scanFolder(root, true)
		}
		return w.scanListed(root)
	}}
	var workers sync.WaitGroup
	for range Workers() {
		workers.Go(func() { c.work(rec) })
	}
	c.open.Wait()
	close(c.tasks)
	workers.Wait()
	return context.Cause(c.ctx)
}

func (c *crew) work(rec record) {
	w := &worker{crew: c, record: rec.cursor(), sink: manifest.Discard}
	if c.NewSink != nil {
		w.sink = c.NewSink()
	}
	for t := range c.tasks {
		if err := t.do(w); err != nil || w.record.err != nil {
			c.abort(cmp.Or(w.record.err, err))
		}
		t.in.release()
		c.open.Done()
	}
	if err := w.record.close(); err != nil {
		c.abort(err)
	}
}

// share queues a task, or does it at once if the others have enough to do.
func (w *worker) share(in *folder, do func(*worker) error) error {
	if err := w.ctx.Err(); err != nil {
		return err
	}
	w.open.Add(1)
	select {
	case w.tasks <- task{in.retain(), do}:
		return nil
	default:
		in.release()
		w.open.Done()
		return do(w)
	}
}

// scanFolder visits first what the record has in dir, then whatever else the
// disk has. Neither list is ever held whole.
func (w *worker) scanFolder(dir *folder, recorded bool) error {
	var batch []known
	wide := false
	for after := ""; recorded; after, wide = batch[batchSize-1].Name, true {
		if batch = w.record.children(dir.path, after, batchSize); len(batch) < batchSize {
			break
		}
		full := batch
		if err := w.share(dir, func(w *worker) error { return w.visitAll(dir, full) }); err != nil {
			return err
		}
	}
	if err := w.visitAll(dir, batch); err != nil {
		return err
	}
	for {
		names, err := dir.names(w.buffer[:])
		if len(names) == 0 {
			return err
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			_, found := slices.BinarySearchFunc(batch, name, func(k known, name string) int { return strings.Compare(k.Name, name) })
			return found
		})
		if len(names) > 0 {
			if err := w.share(dir, func(w *worker) error { return w.visitNew(dir, names, wide) }); err != nil {
				return err
			}
		}
	}
}

func (w *worker) visitAll(dir *folder, entries []known) error {
	w.Tally.Paths.Add(uint64(len(entries)))
	for _, old := range entries {
		now, err := dir.stat(old.Name)
		if err == nil {
			err = w.visit(dir, old, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitNew visits names that the record lacks, or may lack.
func (w *worker) visitNew(dir *folder, names []string, maybeRecorded bool) error {
	slices.Sort(names)
	var entries []known
	for _, name := range names {
		if !maybeRecorded || w.record.get(manifest.Join(dir.path, name)).Kind == manifest.Absent {
			entries = append(entries, known{Entry: manifest.Entry{Name: name}})
		}
	}
	return w.visitAll(dir, entries)
}

// visit compares one name, and everything beneath it, with its record.
func (w *worker) visit(dir *folder, old, now known) error {
	switch {
	case now.Kind != manifest.File:
		if err := w.note(dir, old, now); err != nil {
			return err
		}
	case old.vouchesFor(now):
		return nil
	case now.Size < largeFile:
		if err := w.readFile(dir, old, now); err != nil {
			return err
		}
	default:
		if err := w.share(dir, func(w *worker) error { return w.readFile(dir, old, now) }); err != nil {
			return err
		}
	}
	name, recorded := now.Name, old.Kind == manifest.Dir
	switch {
	case now.Kind == manifest.Dir:
		return w.share(dir, func(w *worker) error {
			sub, err := dir.open(name)
			if err != nil {
				return err
			}
			defer sub.release()
			return w.scanFolder(sub, recorded)
		})
	case recorded:
		return w.scanFolder(dir.missing(name), true)
	}
	return nil
}

func (w *worker) readFile(dir *folder, old, file known) error {
	now, err := dir.read(w.ctx, file, w.sink, &w.Tally.Bytes)
	if err != nil {
		return err
	}
	now.Name = file.Name
	return w.note(dir, old, now)
}

// note adds an edit unless the record needs none.
func (w *worker) note(dir *folder, old, now known) error {
	if old.Same(now.Entry) && old.seen == now.seen {
		return nil
	}
	path := manifest.Join(dir.path, now.Name)
	if err := manifest.CheckPath(path); err != nil {
		return err
	}
	return w.Into.add(Edit{manifest.Change{Path: path, Old: old.Entry, New: now.Entry}, now.seen})
}
