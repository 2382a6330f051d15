package origin

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

const (
	// maxForetold bounds the leaves that wait for one upload, at about 10 MB.
	maxForetold = 1 << 16
	// maxForeseen bounds the files that all uploads together hash ahead. Each holds
	// up to 6 MiB while it waits for its chunks.
	maxForeseen = 32
	// arrivalWait is how long a foretold leaf's chunks may take to come.
	arrivalWait = 10 * time.Second
)

// A foresight hashes the files of an upload as far as their leaves have been
// foretold. The checker remembers the results, so the publish finds that work done.
type foresight struct {
	ctx     context.Context
	halt    context.CancelFunc
	checker *checker
	start   func(func()) // runs a goroutine

	mu      sync.Mutex
	waiting map[object.ID][]object.ID // leaves, by the content before them
	ready   []control.Leaf            // those that follow content already hashed
	count   int                       // of both
	workers int
}

func newForesight(ctx context.Context, c *checker, start func(func())) *foresight {
	f := &foresight{checker: c, start: start, waiting: map[object.ID][]object.ID{}}
	f.ctx, f.halt = context.WithCancel(ctx)
	return f
}

func (f *foresight) foretell(leaves []control.Leaf) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, leaf := range leaves[:min(len(leaves), maxForetold-f.count)] {
		f.count++
		if f.checker.knows(leaf.Before) {
			f.ready = append(f.ready, leaf)
		} else {
			f.waiting[leaf.Before] = append(f.waiting[leaf.Before], leaf.ID)
		}
	}
	for idle := len(f.ready); idle > 0 && f.workers < filesAtOnce() && f.checker.foreseen.TryAcquire(1); idle-- {
		f.workers++
		f.start(f.work)
	}
}

func (f *foresight) work() {
	defer f.checker.foreseen.Release(1)
	for leaf, ok := f.takeReady(); ok; leaf, ok = f.takeReady() {
		last := leaf
		// A failure leaves the file to the publish, which reports it.
		_, _ = f.checker.hash(f.ctx, f.checker.objects.appendArriving, leaf.Before, func(yield func(object.ID, error) bool) {
			for more := true; more && yield(last.ID, nil); {
				last, more = f.takeAfter(last)
			}
		})
		f.release(last.Through())
	}
}

// takeReady ends its worker's count if there is nothing to take.
func (f *foresight) takeReady() (leaf control.Leaf, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.ready) == 0 || f.ctx.Err() != nil {
		f.workers--
		return leaf, false
	}
	leaf = f.ready[0]
	f.ready = f.ready[1:]
	f.count--
	return leaf, true
}

// takeAfter returns a leaf that waits for the given one, or else that one again.
func (f *foresight) takeAfter(leaf control.Leaf) (_ control.Leaf, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	through := leaf.Through()
	next := f.waiting[through]
	if len(next) == 0 {
		return leaf, false
	}
	f.waiting[through] = next[1:]
	f.count--
	if len(next) == 1 {
		delete(f.waiting, through)
	}
	return control.Leaf{ID: next[0], Before: through}, true
}

// release readies the leaves that were foretold while what precedes them was being hashed.
func (f *foresight) release(through object.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.checker.knows(through) {
		for _, id := range f.waiting[through] {
			f.ready = append(f.ready, control.Leaf{ID: id, Before: through})
		}
		delete(f.waiting, through)
	}
}

// appendArriving is a [chunkReader] for a store that an upload is still filling.
func (r reusable) appendArriving(ctx context.Context, dst []byte, chunk manifest.Link) ([]byte, error) {
	if longer, err := r.appendChunk(ctx, dst, chunk); err == nil {
		return longer, nil
	}
	ctx, cancel := context.WithTimeout(ctx, arrivalWait)
	defer cancel()
	if err := r.Await(ctx, chunk.ID); err != nil {
		return nil, err
	}
	return r.appendChunk(ctx, dst, chunk)
}
