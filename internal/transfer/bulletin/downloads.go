package bulletin

import (
	"context"
	"sync"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

// downloads are those of checkpoints. Two from one server take turns, since they would bring the same bytes.
// None waits for another server, which may be frozen.
type downloads struct {
	mu      sync.Mutex
	running map[string]chan struct{} // by server; closed at the end
	partial checkpoint.Partial       // what those that were cut have left
}

// begin waits for a server's turn, and returns what to go on from. The caller gives end what it has left unfinished.
func (d *downloads) begin(ctx context.Context, server string) (_ checkpoint.Partial, end func(checkpoint.Partial), _ error) {
	d.mu.Lock()
	for d.running[server] != nil {
		earlier := d.running[server]
		d.mu.Unlock()
		select {
		case <-earlier:
		case <-ctx.Done():
			return checkpoint.Partial{}, nil, ctx.Err()
		}
		d.mu.Lock()
	}
	defer d.mu.Unlock()
	if d.running == nil {
		d.running = map[string]chan struct{}{}
	}
	d.running[server] = make(chan struct{})
	from := d.partial
	return from, func(left checkpoint.Partial) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.partial == from || (left != from && left.Bucket > d.partial.Bucket) { // another may have got further meanwhile
			d.partial = left
		}
		close(d.running[server])
		delete(d.running, server)
	}, nil
}

func (d *downloads) cut() checkpoint.Cut {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.partial.Cut
}
