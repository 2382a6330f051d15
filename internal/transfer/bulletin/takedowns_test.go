package bulletin

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A stalledDisk tells of each set of orders that it is given, and takes none until it is resumed.
type stalledDisk struct {
	disk
	given   chan []trust.Order
	resumed chan struct{}
}

func (d stalledDisk) Withdraw(orders []trust.Order) error {
	d.given <- orders
	<-d.resumed
	return d.disk.Withdraw(orders)
}

func receive[T any](t *testing.T, what string, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(time.Minute):
		t.Fatalf("gave up waiting for %s", what)
	}
	return value
}

func TestAnOrderTakesEffectWhileTheOneBeforeIsBeingSaved(t *testing.T) {
	_, o := newBoard()
	d := stalledDisk{openDisk(t, vfs.NewCrashableMem()), make(chan []trust.Order, 2), make(chan struct{})}
	b := must(Open(d, o.first))
	told := make(chan trust.SignedTakedowns, 2)
	b.OnTakedown(func() { told <- b.State().Takedowns }, func() {})

	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	resume := sync.OnceFunc(func() { close(d.resumed) })
	defer resume()
	notes := make(chan []byte, 2)
	defer close(notes)
	beside.Go(func() { check(b.Run(ctx)) })
	beside.Go(func() { // a mirror has one listener
		for note := range notes {
			check(b.PostTakedowns(note))
		}
	})
	orders := []trust.Order{{ID: 1, File: object.ID{1}, Reason: "malware"}, {ID: 2, File: object.ID{2}, Reason: "a leak"}}
	give := func(count uint32) {
		notes <- must(o.online.SignTakedowns(trust.Takedowns{Repository: "repo", Serial: trust.TakedownSerial(1, count), Orders: orders[:count]})).Note
	}

	give(1)
	receive(t, "the first order to take effect", told)
	receive(t, "the first save to begin", d.given)
	give(2)
	if receive(t, "the second order to take effect", told).Check(orders[1].File) == nil {
		t.Error("the second order is not in force")
	}
	resume()
	receive(t, "the second save", d.given)
	if d.afterPowerCut(t, o).Takedowns.Check(orders[1].File) == nil {
		t.Error("the second order is not on disk")
	}
}
