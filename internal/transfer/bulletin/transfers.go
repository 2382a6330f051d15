package bulletin

import (
	"context"
	"maps"
)

// A transfer is work that writes files' bytes to the store, such as a sync or the making of a patch.
// One that began before an order may be writing what the order names.
type transfer struct {
	serial uint64 // of the orders that the store had when it began
	cancel context.CancelFunc
	ended  chan struct{}
}

// BeginTransfer returns the context for such work, which must skip what the store has withdrawn.
// [Board.Erase] cancels it when a later order comes, and waits for end before it erases anything.
func (b *Board) BeginTransfer(ctx context.Context) (_ context.Context, end func()) {
	_ = b.SaveTakedowns() // if that fails, Erase reports it, and cancels this transfer once it has succeeded
	ctx, cancel := context.WithCancel(ctx)
	b.withdrawing.Lock()
	defer b.withdrawing.Unlock()
	t := &transfer{b.withdrawn.Serial, cancel, make(chan struct{})}
	if b.transfers == nil {
		b.transfers = map[*transfer]struct{}{}
	}
	b.transfers[t] = struct{}{}
	return ctx, func() {
		cancel()
		close(t.ended)
		b.withdrawing.Lock()
		defer b.withdrawing.Unlock()
		delete(b.transfers, t)
	}
}

// stopOlderTransfers returns once all have ended that began before the store had its present orders.
func (b *Board) stopOlderTransfers(ctx context.Context) error {
	b.withdrawing.Lock()
	older := maps.Clone(b.transfers)
	maps.DeleteFunc(older, func(t *transfer, _ struct{}) bool { return t.serial == b.withdrawn.Serial })
	b.withdrawing.Unlock()
	for t := range older {
		t.cancel()
	}
	for t := range older {
		select {
		case <-t.ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
