package publish

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// halfFullOrigin lacks the objects whose IDs are odd.
type halfFullOrigin struct {
	Origin
	questions atomic.Int64
	got       sync.Map
}

func (*halfFullOrigin) ExpectUpload(string, int) {}

func (o *halfFullOrigin) Missing(_ context.Context, _ string, ids []object.ID) (missing []object.ID, _ error) {
	o.questions.Add(1)
	for _, id := range ids {
		if id[0]%2 == 1 {
			missing = append(missing, id)
		}
	}
	return missing, nil
}

func (o *halfFullOrigin) UploadInAnyOrder(_ context.Context, _ string, records []object.Record) error {
	for _, record := range records {
		o.got.Store(record.ID, true)
	}
	return nil
}

func TestBatchesThatWaitForTheTicketShareOneQuestion(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		origin, work, issued := new(halfFullOrigin), new(errgroup.Group), make(chan struct{})
		p := &Publisher{Origin: origin, bases: openBaseCache(t.TempDir()), opaque: newOpaqueIndexes()}
		u := p.newUploader(t.Context(), t.Context(), work, func() (control.Ticket, error) {
			<-issued
			return control.Ticket{}, nil
		})
		sink := u.newBatcher()
		var ids []object.ID
		for i := range 3 * batchObjects {
			o := object.New(fmt.Append(nil, i))
			ids = append(ids, o.ID)
			if err := sink.Put(o); err != nil {
				t.Fatal(err)
			}
		}
		if err := u.flush(); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		close(issued)
		if err := work.Wait(); err != nil || origin.questions.Load() != 1 {
			t.Errorf("%v after %d questions", err, origin.questions.Load())
		}
		for _, id := range ids {
			if _, got := origin.got.Load(id); got != (id[0]%2 == 1) {
				t.Fatalf("%s was sent: %v", id, got)
			}
		}
	})
}
