package publish

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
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
	lacks := lackedBy(ctx, to, request, slices.Concat(r.batches...))
	var sending sync.WaitGroup
	defer sending.Wait()
	for _, records := range r.batches {
		lacking := slices.DeleteFunc(slices.Clone(records), func(record object.Record) bool { return !lacks[record.ID] })
		if len(lacking) > 0 {
			sending.Go(func() { _ = to.UploadInAnyOrder(ctx, request, lacking) })
		}
	}
}

// lackedBy asks about all the batches together, since each further call would need a new connection.
func lackedBy(ctx context.Context, at Receiver, request string, records []object.Record) map[object.ID]bool {
	var ids []object.ID
	for _, record := range records {
		ids = append(ids, record.ID)
	}
	lacks := map[object.ID]bool{}
	for some := range slices.Chunk(ids, control.MaxIDs) {
		if object.DataSize(records) > unaskedBytes {
			some, _ = at.Missing(ctx, request, some)
		}
		for _, id := range some {
			lacks[id] = true
		}
	}
	return lacks
}
