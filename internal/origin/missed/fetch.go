package missed

import (
	"context"
	"errors"
	"iter"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A Fetcher gets the changes of a gap from one server, less what is damaged there or taken down here.
// It is for one goroutine, which holds a lease on the store.
type Fetcher struct {
	store     *store.Store
	pool      *fetch.Pool
	takedowns trust.Takedowns

	// lost are the listings that the server lacks, and the SHA-256s of the files that it has only in part.
	lost map[object.ID]bool
	// unchanged has what each path held before a change that was left out, until a later one replaces that.
	unchanged map[string]manifest.Entry
}

// NewFetcher returns one that fills a store from a pool of that server.
func NewFetcher(into *store.Store, from *fetch.Pool, takedowns trust.Takedowns) *Fetcher {
	return &Fetcher{store: into, pool: from, takedowns: takedowns, lost: map[object.ID]bool{}, unchanged: map[string]manifest.Entry{}}
}

// LeftOut counts the files and listings that the server could not give.
func (f *Fetcher) LeftOut() int { return len(f.lost) }

// A Step is the difference between a tree and a version.
type Step struct {
	From object.ID
	To   Version
	// Skips says that it also has the changes of versions before To, which the server never had or has expired.
	Skips bool
	// KeepAbsent leaves the deletions out, since From is no ancestor of To.
	KeepAbsent bool
}

// Advance returns a tree with the changes of an earlier return. It has only the listings.
func (f *Fetcher) Advance(ctx context.Context, tree object.ID, changes Changes) (object.ID, error) {
	options := manifest.ApplyOptions{Stamp: 1, Overwrite: true, KeepFilled: true, Put: f.store.Put}
	result, err := manifest.Tree{Nodes: fetchingLoader{f}, Root: tree}.Apply(ctx, changes, options)
	return result.Root.Tree, err
}

// Changes can be read any number of times, and are in tree order.
type Changes = iter.Seq2[manifest.Change, error]

// Fetch makes the store hold a step's files. keep stores the changes, and returns a tree of the files that they bring.
// It is called again, with fewer, if some turn out to be damaged.
func (f *Fetcher) Fetch(ctx context.Context, step Step, keep func(Changes) (content object.ID, _ error)) error {
	_, _ = transfer.ScanStage(ctx, f.store, f.pool, step.To.Tree) // only a shortcut to the listings
	changes := f.changes(ctx, step, func(manifest.Change, bool) {})
	if err := f.checkRoom(changes); err != nil {
		return err
	}
	sync := func() error {
		content, err := keep(changes)
		if err != nil || content.IsZero() {
			return err
		}
		return transfer.Sync(ctx, f.store, f.pool, content, transfer.SyncOptions{})
	}
	err := sync()
	if replication.Refusals(err) > 0 {
		if err = f.findDamagedFiles(ctx, changes); err == nil {
			err = sync()
		}
	}
	if err != nil {
		return err
	}
	for _, err := range f.changes(ctx, step, f.noteOutcome) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Fetcher) noteOutcome(c manifest.Change, kept bool) {
	if kept {
		delete(f.unchanged, c.Path)
	} else {
		f.unchanged[c.Path] = c.Old
	}
}

// changes yields those of a step that can be kept, and tells judged of each.
func (f *Fetcher) changes(ctx context.Context, step Step, judged func(_ manifest.Change, kept bool)) Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, f, step.From, step.To.Tree) {
			if step.KeepAbsent && err == nil && c.New.Kind == manifest.Absent {
				continue
			}
			var kept bool
			if err == nil {
				kept, err = f.canKeep(ctx, step, c)
			}
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			if old, skipped := f.unchanged[c.Path]; skipped {
				c.Old = old
			}
			judged(c, kept)
			if kept && !c.Old.Same(c.New) && !yield(c, nil) {
				return
			}
		}
	}
}

func (f *Fetcher) canKeep(ctx context.Context, step Step, c manifest.Change) (bool, error) {
	switch {
	case c.New.Kind == manifest.File:
		return !f.lost[c.New.Sum] && f.takedowns.Check(c.New.Sum) == nil, nil
	case c.New.Kind != manifest.Absent || len(f.lost) == 0:
		return true, nil
	}
	// The path may only seem to be deleted, because its listing is lost.
	_, err := manifest.Tree{Nodes: f, Root: step.To.Tree}.Find(ctx, c.Path)
	if errors.Is(err, manifest.ErrSkipNode) {
		return false, nil
	}
	return err == nil, err
}

// Load is a [manifest.Loader] that fetches the listings which the store lacks.
func (f *Fetcher) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if f.lost[id] {
		return nil, manifest.ErrSkipNode
	}
	node, err := fetchingLoader{f}.Load(ctx, id)
	if replication.Refusals(err) > 0 {
		f.lost[id] = true
		return nil, manifest.ErrSkipNode
	}
	return node, err
}

type fetchingLoader struct{ *Fetcher }

func (l fetchingLoader) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if node, err := l.store.Nodes().Load(ctx, id); err == nil {
		return node, nil
	}
	if err := l.pool.Fetch(ctx, []object.ID{id}, l.store.Put); err != nil {
		return nil, err
	}
	return l.store.Nodes().Load(ctx, id)
}

// findDamagedFiles fetches files one by one, to learn which the server lacks.
func (f *Fetcher) findDamagedFiles(ctx context.Context, changes Changes) error {
	for c, err := range changes {
		if err == nil && c.New.Kind == manifest.File {
			err = f.fetchFile(ctx, c.New)
		}
		if replication.Refusals(err) > 0 {
			f.lost[c.New.Sum] = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f *Fetcher) fetchFile(ctx context.Context, file manifest.Entry) error {
	var lacking []object.ID
	for chunk, err := range manifest.Chunks(ctx, fetchingLoader{f}, file, 0) {
		if err != nil {
			return err
		}
		if held, _ := f.store.Has(chunk.ID); !held { // the fetch meets any error again
			lacking = append(lacking, chunk.ID)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return f.pool.Fetch(ctx, lacking, f.store.Put)
}

// checkRoom lets a step take no more than half of the room that is left, so that publishing goes on.
func (f *Fetcher) checkRoom(changes Changes) error {
	var size int64
	for c, err := range changes {
		if err != nil {
			return err
		}
		if ref, hasContent := c.New.Ref(); hasContent && c.New.Kind == manifest.File {
			if held, _ := f.store.Has(ref.ID); !held || (ref.Node && !f.store.Sealed(ref.ID)) {
				size += int64(c.New.Size)
			}
		}
	}
	if size > 0 && 2*size > f.store.Room() {
		return fail.As(store.ErrFull, "that needs %v free on the leader's disk", units.Bytes(2*size))
	}
	return nil
}
