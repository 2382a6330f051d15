package filecheck

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// maxHints bounds the leaves that wait for one upload, at about 10 MB.
	maxHints = 1 << 16
	// maxPrehashed bounds the files that all uploads together hash ahead. Each holds
	// up to 6 MiB while it waits for its chunks.
	maxPrehashed = 32
	// arrivalWait is how long a hinted leaf's chunks may take to come.
	arrivalWait = 10 * time.Second
)

// A Prehasher hashes the files of one upload while they arrive, as far as the
// publisher has hinted at their leaves. The [Checker] remembers the results, so the
// publish finds that work done. A false hint wastes time, and nothing more.
//
// A file must be hashed in order, but hints come in any order. So a leaf is
// "waiting" until the content before it has been hashed, and "ready" from then on.
type Prehasher struct {
	ctx     context.Context
	cancel  context.CancelFunc
	checker *Checker
	start   func(func()) // runs a goroutine

	mu      sync.Mutex
	waiting map[object.ID][]object.ID // leaves, by the content before them
	ready   []control.Leaf
	count   int // of both
	workers int
}

// NewPrehasher returns a prehasher that runs its goroutines with start, until ctx ends.
func (c *Checker) NewPrehasher(ctx context.Context, start func(func())) *Prehasher {
	p := &Prehasher{checker: c, start: start, waiting: map[object.ID][]object.ID{}}
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

// Stop abandons the leaves that have not been hashed.
func (p *Prehasher) Stop() { p.cancel() }

// Hint queues leaves for hashing. It doesn't wait.
func (p *Prehasher) Hint(leaves []control.Leaf) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, leaf := range leaves[:min(len(leaves), maxHints-p.count)] {
		p.count++
		if p.checker.knows(leaf.Before) {
			p.ready = append(p.ready, leaf)
		} else {
			p.waiting[leaf.Before] = append(p.waiting[leaf.Before], leaf.ID)
		}
	}
	for range p.ready {
		if p.workers >= FilesAtOnce() || !p.checker.prehashing.TryAcquire(1) {
			break
		}
		p.workers++
		p.start(p.work)
	}
}

func (p *Prehasher) work() {
	defer p.checker.prehashing.Release(1)
	for {
		leaf, ok := p.takeReady()
		if !ok {
			return
		}
		p.hashFrom(leaf)
	}
}

// hashFrom hashes a ready leaf, and as many of the file's next leaves as are waiting.
func (p *Prehasher) hashFrom(first control.Leaf) {
	last := first
	leaves := func(yield func(object.ID, error) bool) {
		for yield(last.ID, nil) {
			next, found := p.takeAfter(last)
			if !found {
				return
			}
			last = next
		}
	}
	// A failure leaves the file to the publish, which reports it.
	_, _ = p.checker.hash(p.ctx, p.checker.objects.appendArriving, first.Before, leaves)
	p.readyAfter(last.Through())
}

// takeReady returns the next ready leaf. If there is none, it counts its worker as ended.
func (p *Prehasher) takeReady() (leaf control.Leaf, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.ready) == 0 || p.ctx.Err() != nil {
		p.workers--
		return leaf, false
	}
	leaf = p.ready[0]
	p.ready = p.ready[1:]
	p.count--
	return leaf, true
}

// takeAfter returns a leaf that waits for the given one.
func (p *Prehasher) takeAfter(leaf control.Leaf) (_ control.Leaf, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	through := leaf.Through()
	next := p.waiting[through]
	if len(next) == 0 {
		return control.Leaf{}, false
	}
	p.waiting[through] = next[1:]
	p.count--
	if len(next) == 1 {
		delete(p.waiting, through)
	}
	return control.Leaf{ID: next[0], Before: through}, true
}

// readyAfter readies the leaves that were hinted while the content before them was being hashed.
func (p *Prehasher) readyAfter(through object.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.checker.knows(through) {
		for _, id := range p.waiting[through] {
			p.ready = append(p.ready, control.Leaf{ID: id, Before: through})
		}
		delete(p.waiting, through)
	}
}

// appendArriving is a [chunkReader] for a store that an upload is still filling.
func (r Uploaded) appendArriving(ctx context.Context, dst []byte, chunk manifest.Link) ([]byte, error) {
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
