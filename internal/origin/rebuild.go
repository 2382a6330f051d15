package origin

import (
	"context"
	"iter"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/delta"
	"github.com/harborline/slipway/internal/object"
)

// maxRebuildWork is about twice what a publisher's largest patch takes.
const maxRebuildWork = uint64(4 * time.Second)

// rebuild takes in what a publisher's patch makes, under the same limits as an upload.
func (n *node) rebuild(ctx context.Context, from control.Caller, order control.RebuildOrder) (control.None, error) {
	return control.None{}, n.upload(ctx, from, order.Request, n.rebuilt(ctx, from, order.Patch))
}

func (n *node) rebuilt(ctx context.Context, from control.Caller, tree object.ID) iter.Seq2[object.Record, error] {
	return func(yield func(object.Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		patch, err := delta.OpenTree(ctx, n.store, tree)
		if err != nil {
			yield(object.Record{}, err)
			return
		}
		records := make(chan object.Record)
		put := func(o object.Object) error {
			compressor := n.compressors.Get().(*object.Compressor)
			defer n.compressors.Put(compressor)
			records <- compressor.Compress(o).Clone().Record
			return ctx.Err()
		}
		go func() {
			defer close(records)
			err = delta.Apply(ctx, patch, delta.ApplyOptions{Bases: n.store, Put: put, MaxWork: maxRebuildWork, Workers: delta.ApplyWorkers()})
		}()
		wanted := true
		for record := range records {
			from.Progress.Add(1)
			wanted = wanted && yield(record, nil)
			if !wanted {
				cancel()
			}
		}
		if wanted && err != nil {
			yield(object.Record{}, err)
		}
	}
}
