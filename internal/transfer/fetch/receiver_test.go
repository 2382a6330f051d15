package fetch

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

// tally counts objects once they have been flushed.
type tally struct {
	put     int64
	flushed *atomic.Int64
	err     error
}

func (t *tally) Put(object.Object) error {
	t.put++
	return nil
}

func (t *tally) Flush() error {
	t.flushed.Add(t.put)
	return t.err
}

func TestEveryReplyIsFlushedAndAFailureToIsReported(t *testing.T) {
	for _, size := range []int{5000, 400_000} { // whole, and in parts
		scenario(t, 30, size, func(f *fixture) {
			f.pool.SetSources(asSources(f.servers("a", "b")))
			var flushed atomic.Int64
			fetchInto := func(flushErr error) error {
				return f.pool.Enqueue(f.Context(), Batch{Items: f.items}, func() {}, func() Receiver { return &tally{flushed: &flushed, err: flushErr} })
			}
			if err := fetchInto(nil); err != nil || flushed.Load() != 30 {
				f.Errorf("%d objects were flushed: %v", flushed.Load(), err)
			}
			full := errors.New("disk full")
			if err := fetchInto(full); !errors.Is(err, full) {
				f.Errorf("a failed flush gave %v", err)
			}
		})
	}
}
