package publish

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/object"
)

// maxKept is how many batches are kept for a new leader, which is enough for a routine publish.
const maxKept = 8

// A resender keeps a small upload, which may be only on a leader that is then lost. Without it the next leader
// would wait for the lost one, and the publisher settle its request and begin again. The zero value is ready.
type resender struct {
	mu      sync.Mutex
	offered int
	batches [][]object.Record // nil once there are too many
}

// keep reports whether it has kept a batch's records, whose memory must then not be reused.
func (r *resender) keep(records []object.Record) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offered++
	if r.offered > maxKept {
		r.batches = nil
		return false
	}
	r.batches = append(r.batches, records)
	return true
}

// resend gives the leader what it lacks of an upload that has ended. If that fails, the request's reply says so.
func (r *resender) resend(ctx context.Context, to Receiver, request string) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, records := range r.batches {
		sending.Go(func() {
			if lacking := lackingOf(ctx, to, request, records); len(lacking) > 0 {
				_ = to.Upload(ctx, request, lacking)
			}
		})
	}
}

func lackingOf(ctx context.Context, at Receiver, request string, records []object.Record) []object.Record {
	var ids []object.ID
	size := 0
	for _, record := range records {
		ids = append(ids, record.ID)
		size += len(record.Data)
	}
	if size <= unaskedBytes {
		return records
	}
	missing, _ := at.Missing(ctx, request, ids)
	return slices.DeleteFunc(slices.Clone(records), func(record object.Record) bool { return !slices.Contains(missing, record.ID) })
}
