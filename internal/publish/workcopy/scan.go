package workcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

const (
	// batchSize is how many names make one task.
	batchSize = 256
	// largeFile is the size from which reading a file is a task of its own.
	largeFile = 1 << 20
)

// maxVisited is how many of a directory's recorded names are held, in about
// 10 MB. Any that sort later are looked up one by one. A test lowers it.
var maxVisited = 1 << 18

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
	// the record. It is called from many goroutines, and may see a path twice.
	Unknown func(path string) error
	// NewSink, if set, gives each worker a place for the objects of the files it reads.
	NewSink func() manifest.Sink
	// Build, if set, takes the place of [manifest.StreamFile], and may refuse a file.
	Build Builder
	// Exclude, unless nil, leaves paths out, and so do the tree's ignore files.
	// What the record has at such a path stays as it is.
	Exclude *pathlist.Rules
	// AllowPrivate names the closed paths that may be published.
	AllowPrivate PrivatePaths
	// KeepTimes stamps each new entry with its modification time.
	KeepTimes bool
	// Copies, if set, gathers renamed and copied directories, whose objects then
	// don't reach the sink. It costs a pass over the record, so it is not for use with Only.
	Copies *Copies
	Into   *Edits
	Tally  *Tally

	// obstacles has a non-directory above one of Only's paths scanned too.
	obstacles bool
	// wanted makes this a checkout's scan. That compares the excluded paths which are recorded
	// or in this set, and adds the others as they stand, unread.
	wanted map[string]bool
	// noModes says that the disk of the tree's top keeps none, so a recorded file's executable bit stands.
	noModes bool
}

// Unrecorded scans a tree that has no record, so that everything in it is new.
func (s Scan) Unrecorded(ctx context.Context, tree string) error { return s.run(ctx, tree, record{}) }

// Scan finds the working copy's edits. It refuses a tree that the record may not describe.
func (c *Copy) Scan(ctx context.Context, s Scan) error {
	if err := c.refuseStale(); err != nil {
		return err
	}
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	s.noModes = c.keepsNoModes()
	if err := s.run(ctx, c.Tree, rec); err != nil {
		return err
	}
	if s.Only == nil {
		c.clearsStale = unproven // once all of its edits have landed, the record describes this tree
	}
	return c.refuseStale() // it may have been refilled meanwhile
}

// A workerPool is the workers of one scan. They take the tree in no order, so that
// none waits for another; the edits are sorted afterwards.
type workerPool struct {
	Scan
	top   fileSystem
	ctx   context.Context
	abort context.CancelCauseFunc
	tasks chan task
	open  sync.WaitGroup // tasks not yet finished

	treeIsOpen func() (bool, error) // see [isOpen]
}

type task struct {
	in *folder
	do func(*worker) error
}

type worker struct {
	*workerPool
	record *cursor
	files  fileHasher
	sums   fileHasher
	buffer [8 << 10]byte // about batchSize directory entries
}

func (s Scan) run(parent context.Context, tree string, rec record) error {
	root, err := openRoot(tree)
	if err != nil {
		return err
	}
	root.exclusions.rules = s.Exclude
	c := &workerPool{Scan: s, top: root.fileSystem, tasks: make(chan task, 4*Workers())}
	c.treeIsOpen = sync.OnceValues(func() (bool, error) { return isOpen(tree) })
	c.ctx, c.abort = context.WithCancelCause(parent)
	defer c.abort(nil)
	c.open.Add(1)
	c.tasks <- task{root, func(w *worker) error {
		if s.Only == nil {
			return w.scanFolder(root, nil, true)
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

func (c *workerPool) work(rec record) {
	w := &worker{workerPool: c, record: rec.cursor(), files: discardingHasher(&c.Tally.Bytes), sums: summingHasher(&c.Tally.Bytes)}
	if c.NewSink != nil {
		w.files.sink = c.NewSink()
	}
	if c.Build != nil {
		w.files.build = c.Build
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

// submit queues a task, or does it at once if the others have enough to do.
func (w *worker) submit(in *folder, do func(*worker) error) error {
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
// disk has. If omitted is set, the record's side has yet to be read.
func (w *worker) scanFolder(dir *folder, recorded page, omitted bool) error {
	names, err := dir.names(w.buffer[:])
	if err != nil {
		return err
	}
	dir.spellings.first = slices.Clone(names)
	var visited []string // in order, up to maxVisited or so
	remember := func(piece page) {
		if len(visited) < maxVisited {
			for child := range piece.children {
				visited = append(visited, child.Name)
			}
		}
	}
	if omitted {
		for piece := range w.record.pages(dir.path) {
			remember(piece)
			if err := w.submit(dir, func(w *worker) error { return w.visitRecorded(dir, piece) }); err != nil {
				return err
			}
		}
	}
	remember(recorded)
	if err := w.visitRecorded(dir, recorded); err != nil {
		return err
	}
	for len(names) > 0 {
		if batch := names; len(batch) < batchSize/4 { // not worth a task
			err = w.visitNew(dir, batch, visited)
		} else {
			err = w.submit(dir, func(w *worker) error { return w.visitNew(dir, batch, visited) })
		}
		if err != nil {
			return err
		}
		if names, err = dir.names(w.buffer[:]); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) visitRecorded(dir *folder, entries page) error {
	count := uint64(0)
	for old, beneath := range entries.children {
		if err := w.visitName(dir, old, beneath); err != nil {
			return err
		}
		count++
	}
	w.Tally.Paths.Add(count)
	return nil
}

// visitNew visits those of the names that the record lacks.
func (w *worker) visitNew(dir *folder, names, visited []string) error {
	slices.Sort(names)
	for _, name := range names {
		at, found := slices.BinarySearch(visited, name)
		if found || (at == len(visited) && at >= maxVisited && w.record.get(manifest.Join(dir.path, name)).Kind != manifest.Absent) {
			continue
		}
		w.Tally.Paths.Add(1)
		if err := w.visitName(dir, &pageEntry{fileState: fileState{Entry: manifest.Entry{Name: name}}}, nil); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) visitName(dir *folder, old *pageEntry, beneath page) error {
	now, skip, err := w.examine(dir, &old.fileState)
	if err != nil {
		return err
	}
	if skip {
		return nil
	}
	return w.compare(dir, old.fileState, now, beneath, old.omitted)
}

// visit compares one name, and everything beneath it, with its record.
func (w *worker) visit(dir *folder, old, now fileState) error {
	return w.compare(dir, old, now, nil, old.Kind == manifest.Dir)
}

func (w *worker) compare(dir *folder, old, now fileState, beneath page, omitted bool) (err error) {
	recorded := old.Kind == manifest.Dir
	name := now.Name
	var gone *folder
	if recorded && now.Kind != manifest.Dir {
		if gone, err = w.enterGone(dir, now); err != nil {
			return err
		}
	}
	switch {
	case gone != nil && gone.stays():
	case now.Kind != manifest.File:
		err = w.addEdit(dir, old, now)
	case now.Size < largeFile:
		err = w.readFile(dir, old, now)
	default:
		err = w.submitFile(dir, old, now)
	}
	switch {
	case err != nil:
	case now.Kind == manifest.Dir:
		closed := w.closedAt(dir, now)
		return w.submit(dir, func(w *worker) error {
			sub, err := dir.enter(name)
			if err != nil {
				return err
			}
			defer sub.release()
			sub.closed = closed
			sub.isNew = !recorded
			if dir.original != "" {
				sub.original = manifest.Join(dir.original, name)
			} else if w.Copies != nil && sub.isNew && !dir.isNew {
				sub.original = w.findOriginal(dir, name)
			}
			return w.scanFolder(sub, beneath, omitted)
		})
	case recorded:
		return w.scanFolder(gone, beneath, omitted)
	}
	return err
}

// submitFile is apart so that its closure moves only large files' entries to the heap.
func (w *worker) submitFile(dir *folder, old, file fileState) error {
	return w.submit(dir, func(w *worker) error { return w.readFile(dir, old, file) })
}

func (w *worker) readFile(dir *folder, old, file fileState) (err error) {
	var now fileState
	if refusal := w.checkPrivate(dir, file); refusal != nil { // before any of it is uploaded
		err = refusal
		if dir.closed == "" && file.Size <= MaxKeyFile {
			_, keyErr := fileHasher{w.files.build, manifest.Discard, &w.Tally.Bytes}.read(w.ctx, dir, file)
			err = cmp.Or(keyErr, refusal)
		}
	} else if likely, ok := w.likelyContent(dir, old, file); ok {
		now, err = w.readLikely(dir, likely, file)
	} else {
		now, err = w.files.read(w.ctx, dir, file)
	}
	if errors.Is(err, ErrSecret) && old.Kind == manifest.File && old.Size == file.Size {
		// A file that is as the record has it isn't sent, whatever it holds.
		again, readErr := discardingHasher(&w.Tally.Bytes).read(w.ctx, dir, file)
		if readErr == nil && old.Same(again.Entry) {
			return w.addEdit(dir, old, again)
		}
	}
	if err != nil {
		return err
	}
	return w.addEdit(dir, old, now)
}

// addEdit adds an edit unless the record needs none.
func (w *worker) addEdit(dir *folder, old, now fileState) error {
	if old.Same(now.Entry) && old.seen == now.seen {
		return nil
	}
	if !old.Same(now.Entry) {
		if err := w.checkPrivate(dir, now); err != nil {
			return err
		}
	}
	path := manifest.Join(dir.path, now.Name)
	if err := manifest.CheckPath(path); err != nil {
		return err
	}
	if w.KeepTimes {
		now.Stamp = manifest.StampOf(now.modified)
	}
	return w.Into.add(Edit{Change: manifest.Change{Path: path, Old: old.Entry, New: now.Entry}, seen: now.seen})
}
