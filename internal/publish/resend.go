package publish

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// maxKept is how many batches' worth of memory is kept for a new leader, which is enough for a routine publish.
	maxKept = 8
	// Records of up to maxCopied bytes in all are copied out of their batch. An edited index has a few in each of many.
	maxCopied = batchBytes / 8
	// recordOverhead is about what a record takes besides its data.
	recordOverhead = 100
)

// A resender keeps a small upload in memory, to send it again if the leader is lost before any follower has it.
// Otherwise the next leader would wait for the lost one, and the publisher would have to settle its request and
// begin again. The zero value is ready to use.
type resender struct {
	mu      sync.Mutex
	bytes   int64             // that all the batches offered would take
	batches [][]object.Record // nil once there are too many
}

// keep takes a batch's records, and reports whether it holds on to their memory, which must then not be reused.
func (r *resender) keep(records []object.Record) (inPlace bool) {
	size := object.DataSize(records) + len(records)*recordOverhead
	inPlace = size > maxCopied
	if inPlace {
		size = batchBytes
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes += int64(size)
	if r.bytes > maxKept*batchBytes {
		r.batches = nil
		return false
	}
	if !inPlace {
		records = slices.Clone(records)
		for i := range records {
			records[i].Data = slices.Clone(records[i].Data)
		}
	}
	r.batches = append(r.batches, records)
	return inPlace
}

// resend gives the leader what it lacks of an upload that has ended. If that fails, the request's reply says so.
func (r *resender) resend(ctx context.Context, to Receiver, request string) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, records := range r.batches {
		sending.Go(func() {
			if lacking := lackingOf(ctx, to, request, records); len(lacking) > 0 {
				_ = to.UploadInAnyOrder(ctx, request, lacking)
			}
		})
	}
}

func lackingOf(ctx context.Context, at Receiver, request string, records []object.Record) []object.Record {
	if object.DataSize(records) <= unaskedBytes {
		return records
	}
	var ids []object.ID
	for _, record := range records {
		ids = append(ids, record.ID)
	}
	missing, _ := at.Missing(ctx, request, ids)
	return slices.DeleteFunc(slices.Clone(records), func(record object.Record) bool { return !slices.Contains(missing, record.ID) })
}
