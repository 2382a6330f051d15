// Package filecheck proves that an upload's files have the SHA-256 that their
// publisher claims. Stock tools trust that hash as the ETag, and nothing else
// checks it: the store verifies each chunk, but not their sum.
//
// A large file is a tree whose leaves each list a run of chunks. Hashing it whole
// is the slowest step of a small publish, so the work is cut in three ways:
//   - [Checker] resumes from the last leaf that it has hashed before.
//   - A cache keeps the decoded chunks of texts that get edited.
//   - [Prehasher] starts while the upload is still arriving.
package filecheck

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding"
	"errors"
	"fmt"
	"iter"
	"runtime"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

const (
	// runsAhead is how many runs of one file are read and decoded ahead of its hash.
	runsAhead = 8
	// runBytes is how much of a file one goroutine reads: a text file's chunks
	// are too small to be worth handing over one by one.
	runBytes = 256 << 10
	// maxMidstates take 300 bytes each, 40 MB in all. A leaf covers a whole file,
	// or about 4 MB of an archive or 500 kB of text.
	maxMidstates = 1 << 17
)

// FilesAtOnce is how many files are read side by side. With runsAhead it holds about 100 MiB at most for one publish.
func FilesAtOnce() int { return min(16, runtime.GOMAXPROCS(0)) }

// A Checker proves that chunked files have the SHA-256 that their entries claim.
// A file of one object is named by that hash, and sealing checks its size.
//
// It remembers the hash's state after each leaf of a chunk list, so it hashes a
// file only from the first leaf that it has not seen in that place. Each state
// is its own work on verified chunks, and none is taken on a publisher's word.
type Checker struct {
	objects    Uploaded
	midstates  *lru.Cache[object.ID, []byte] // by [control.Leaf.Through]
	text       *textCache
	prehashing *semaphore.Weighted // the files that every [Prehasher] is hashing
}

// New returns a checker of the files in a store.
func New(s *store.Store) *Checker {
	midstates, _ := lru.New[object.ID, []byte](maxMidstates) // fails only for a size below 1
	return &Checker{
		objects:    Uploaded{s},
		midstates:  midstates,
		text:       newTextCache(textCacheBytes),
		prehashing: semaphore.NewWeighted(maxPrehashed),
	}
}

// knows reports whether hashing can go on from the named content.
func (c *Checker) knows(through object.ID) bool {
	return through.IsZero() || c.midstates.Contains(through)
}

// CheckFiles checks each file that the changes add. It fails with
// [control.ErrIncomplete] if the store lacks part of one, or has it damaged.
func (c *Checker) CheckFiles(ctx context.Context, changes iter.Seq2[manifest.Change, error]) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(FilesAtOnce())
	for change, err := range changes {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if change.New.Kind == manifest.File {
			group.Go(func() error {
				if err := c.checkFile(ctx, change.New); err != nil {
					return fmt.Errorf("%q: %w", change.Path, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (c *Checker) checkFile(ctx context.Context, file manifest.Entry) error {
	if file.Tree.IsZero() {
		return c.objects.readBack(ctx, file)
	}
	var reading errgroup.Group
	reading.Go(func() error { return c.objects.readBack(ctx, file) })
	err := c.checkSum(ctx, file)
	return cmp.Or(reading.Wait(), err)
}

func (c *Checker) checkSum(ctx context.Context, file manifest.Entry) error {
	sum, err := c.hash(ctx, c.objects.appendChunk, object.ID{}, leaves(ctx, c.objects, file))
	switch {
	case errors.Is(err, fail.ErrNotFound):
		return Incomplete(err)
	case err == nil && sum != file.Sum:
		return fail.As(fail.ErrCorrupt, "the content does not have the SHA-256 that the publisher gave")
	}
	return err
}

// leaves yields the leaves of a file's chunk list, whose sizes are checked on the way.
func leaves(ctx context.Context, nodes manifest.Loader, file manifest.Entry) iter.Seq2[object.ID, error] {
	return func(yield func(object.ID, error) bool) {
		walk := &lastLoaded{Loader: nodes}
		for _, err := range manifest.Chunks(ctx, walk, file, 0) {
			// A node is loaded only for a leaf's first chunk, and the last one loaded is that leaf.
			if err == nil && walk.id.IsZero() {
				continue
			}
			if !yield(walk.id, err) {
				return
			}
			walk.id = object.ID{}
		}
	}
}

// lastLoaded remembers which node was loaded last.
type lastLoaded struct {
	manifest.Loader
	id object.ID
}

func (l *lastLoaded) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	l.id = id
	return l.Loader.Load(ctx, id)
}

// A segment is part of a file on its way to the hash: a known state, or else bytes.
type segment struct {
	midstate []byte
	plain    []byte
	buffer   *object.Buffer // holds plain
	ends     object.ID      // the content that it completes, if it is a leaf's last
	err      error
}

// hash returns the SHA-256 of the named content followed by some leaves. It
// hashes in order, while the chunks ahead are read and decoded side by side.
func (c *Checker) hash(ctx context.Context, from chunkReader, before object.ID, leaves iter.Seq2[object.ID, error]) (_ object.ID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := make(chan chan segment, runsAhead)
	queue := func(prepare func() segment) {
		done := make(chan segment, 1)
		ahead <- done
		go func() { done <- prepare() }()
	}
	go func() {
		defer close(ahead)
		if err := c.plan(ctx, from, before, leaves, queue); err != nil {
			queue(func() segment { return segment{err: err} })
		}
	}()

	whole := sha256.New()
	for done := range ahead {
		s := <-done
		err = cmp.Or(err, s.err)
		if err == nil && s.midstate != nil {
			err = whole.(encoding.BinaryUnmarshaler).UnmarshalBinary(s.midstate)
		}
		if err != nil {
			cancel()
			continue
		}
		whole.Write(s.plain)
		if s.buffer != nil {
			s.buffer.Return()
		}
		if !s.ends.IsZero() {
			midstate, _ := whole.(encoding.BinaryMarshaler).MarshalBinary() // never fails
			c.midstates.Add(s.ends, midstate)
		}
	}
	return object.ID(whole.Sum(nil)), err
}

// plan queues the segments of [Checker.hash].
func (c *Checker) plan(ctx context.Context, from chunkReader, before object.ID, leaves iter.Seq2[object.ID, error], queue func(func() segment)) error {
	resume := func(through object.ID) bool {
		midstate, known := c.midstates.Get(through)
		if known {
			queue(func() segment { return segment{midstate: midstate} })
		}
		return known
	}
	if !before.IsZero() && !resume(before) {
		return errors.New("the content before this leaf has been forgotten")
	}
	for id, err := range leaves {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		before = (control.Leaf{ID: id, Before: before}).Through()
		if resume(before) {
			continue
		}
		leaf, err := c.objects.Load(ctx, id)
		if err != nil {
			return err
		}
		if !leaf.ChunkList || leaf.Height > 0 {
			return fail.As(fail.ErrCorrupt, "node %s is not the leaf of a chunk list", id)
		}
		// A leaf that is sealed already and must be hashed again is in a file that
		// gets edited. Other files would only crowd the cache.
		read := from
		if reused, _ := c.objects.Whole(id); reused {
			read = c.text.wrap(from)
		}
		for links := leaf.Links; len(links) > 0; {
			run := firstRun(links)
			links = links[len(run):]
			var ends object.ID
			if len(links) == 0 {
				ends = before
			}
			queue(func() segment { return readRun(ctx, read, run, ends) })
		}
	}
	return nil
}

// firstRun returns the first chunks, up to runBytes but at least one.
func firstRun(links []manifest.Link) []manifest.Link {
	n := 1
	for size := links[0].Size; n < len(links) && size+links[n].Size <= runBytes; n++ {
		size += links[n].Size
	}
	return links[:n]
}

// A chunkReader appends a chunk's verified bytes to dst.
type chunkReader func(ctx context.Context, dst []byte, chunk manifest.Link) ([]byte, error)

func readRun(ctx context.Context, from chunkReader, run []manifest.Link, ends object.ID) segment {
	buffer := object.BorrowBuffer()
	s := segment{plain: buffer[:0], buffer: buffer, ends: ends, err: ctx.Err()}
	for i := 0; i < len(run) && s.err == nil; i++ {
		s.plain, s.err = from(ctx, s.plain, run[i])
	}
	return s
}

// Uploaded reads a store in which a damaged object is merely one to upload again.
type Uploaded struct{ *store.Store }

func (r Uploaded) appendChunk(ctx context.Context, dst []byte, chunk manifest.Link) ([]byte, error) {
	frame := object.BorrowBuffer()
	defer frame.Return()
	if record, err := r.Record(chunk.ID, frame[:]); err == nil {
		if o, err := record.VerifyInto(dst[len(dst):]); err == nil && uint64(o.Size) == chunk.Size {
			return append(dst, o.Plain...), nil
		}
	}
	// This way takes new memory, but says what is wrong and has the store note it.
	plain, err := manifest.ReadChunk(ctx, r, manifest.Chunk{ID: chunk.ID, Size: chunk.Size})
	return append(dst, plain...), err
}

// Get returns a verified object.
func (r Uploaded) Get(ctx context.Context, id object.ID) (object.Object, error) {
	o, err := r.Store.Get(ctx, id)
	if errors.Is(err, fail.ErrCorrupt) {
		err = Incomplete(err)
	}
	return o, err
}

// Load returns a manifest node. One that is intact but malformed stays an error of its own.
func (r Uploaded) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := r.Nodes().Load(ctx, id)
	if errors.Is(err, fail.ErrCorrupt) {
		if malformed, _ := r.Has(id); !malformed {
			err = Incomplete(err)
		}
	}
	return node, err
}

// Incomplete returns the error that has a publisher upload its objects again.
func Incomplete(cause error) error {
	return fail.As(control.ErrIncomplete, "the leader lacks objects that the changes name: %v", cause)
}
