package filecheck

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// readBack reads every object of a file from the store, past all caches. The publisher didn't
// send those that the store had, and they may have rotted since. It reads on after damage, so
// that the store notes it all and one more upload heals it.
//
// It fails only with [control.ErrIncomplete]. What is absent or malformed is for the hash and the
// seal to report.
func (r Uploaded) readBack(ctx context.Context, file manifest.Entry) error {
	frame := object.BorrowBuffer()
	defer frame.Return()
	var damage error
	read := func(id object.ID) {
		if _, err := r.Record(id, frame[:]); errors.Is(err, fail.ErrCorrupt) {
			damage = cmp.Or(damage, Incomplete(err))
		}
	}
	for chunk, err := range manifest.Chunks(ctx, observedLoader{r, read}, file, 0) {
		if err != nil || ctx.Err() != nil {
			break
		}
		read(chunk.ID)
	}
	return damage
}

// ReadFiles reads some files back, so many at once, for the store to note any damage in them.
func (r Uploaded) ReadFiles(ctx context.Context, files iter.Seq2[manifest.Entry, error], atOnce int) error {
	var reading errgroup.Group
	reading.SetLimit(atOnce)
	for file, err := range files {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return cmp.Or(reading.Wait(), err)
		}
		reading.Go(func() error {
			_ = r.readBack(ctx, file)
			return ctx.Err()
		})
	}
	return reading.Wait()
}

// Objects lists a file's chunks and the nodes of its chunk list.
func (r Uploaded) Objects(ctx context.Context, file manifest.Entry) (ids []object.ID, _ error) {
	add := func(id object.ID) { ids = append(ids, id) }
	for chunk, err := range manifest.Chunks(ctx, observedLoader{r, add}, file, 0) {
		if err != nil {
			return nil, err
		}
		add(chunk.ID)
	}
	return ids, nil
}

// An observedLoader tells of each node before it loads it.
type observedLoader struct {
	manifest.Loader
	observe func(object.ID)
}

func (l observedLoader) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	l.observe(id)
	return l.Loader.Load(ctx, id)
}
