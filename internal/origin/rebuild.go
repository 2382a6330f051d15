package origin

import (
	"context"
	"iter"
	"time"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// maxRebuildWork is about twice what a publisher's largest patch takes.
const maxRebuildWork = uint64(4 * time.Second)

// rebuild serves [control.Rebuild]. It applies a patch that the publisher has uploaded
// in place of some objects, and stores the result as if that had been uploaded.
func (s *uploadService) rebuild(ctx context.Context, from control.Caller, order control.RebuildOrder) (control.None, error) {
	return control.None{}, s.receive(ctx, from, order.Request, true, func(usable object.Getter) iter.Seq2[object.Record, error] {
		return s.applyPatch(ctx, from, usable, order.Patch)
	})
}

// applyPatch yields the objects that a patch makes.
func (s *uploadService) applyPatch(ctx context.Context, from control.Caller, usable object.Getter, tree object.ID) iter.Seq2[object.Record, error] {
	return func(yield func(object.Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		patch, err := delta.OpenTree(ctx, usable, tree)
		if err != nil {
			yield(object.Record{}, err)
			return
		}
		records := make(chan object.Record)
		put := func(o object.Object) error {
			compressor := s.compressors.Get().(*object.Compressor)
			defer s.compressors.Put(compressor)
			records <- compressor.Compress(o).Clone().Record
			return ctx.Err()
		}
		go func() {
			defer close(records)
			err = delta.Apply(ctx, patch, delta.ApplyOptions{Bases: usable, Put: put, MaxWork: maxRebuildWork, Workers: delta.ApplyWorkers()})
		}()
		wanted := true
		for record := range records {
			from.Progress.Add(1)
			if wanted {
				wanted = yield(record, nil)
			}
			if !wanted {
				cancel() // and drain the channel, so that the workers end
			}
		}
		if wanted && err != nil {
			yield(object.Record{}, err)
		}
	}
}
