package indexguard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/distro/indexfile"
)

// The memory for reading indexes. One key can take what the largest index needs, and leaves enough for another's usual ones.
// Small indexes have a pool of their own, so that they never wait for large ones.
const (
	largeBytes, largeKeyBytes = 384 << 20, indexfile.MaxMemory
	smallBytes, smallKeyBytes = 32 << 20, 16 << 20
	// smallTask is what reading a small index may take, with the buffers that no meter counts.
	smallTask = 1 << 20
)

// A budget shares memory among the keys whose requests read indexes.
type budget struct{ small, large pool }

func newBudget() *budget {
	return &budget{small: pool{free: smallBytes, perKey: smallKeyBytes}, large: pool{free: largeBytes, perKey: largeKeyBytes}}
}

var errNoRoom = errors.New("the memory for indexes is in use")

// run calls a task with a meter. Nobody waits for memory while holding some, so a task that outgrows
// what is free is stopped, and run again once there is more. It must not call run itself.
func (b *budget) run(ctx context.Context, key string, expected int, task func(*indexfile.Meter) error) error {
	for {
		needed, err := b.try(ctx, key, min(expected, largeKeyBytes), task)
		if needed == 0 {
			return err
		}
		expected = needed + needed/4 + 4*smallTask
	}
}

// try returns what the task needed when it ran out, or else 0.
func (b *budget) try(ctx context.Context, key string, expected int, task func(*indexfile.Meter) error) (needed int, _ error) {
	const smallReach = smallTask / 2
	from, held := &b.large, expected
	if expected <= smallReach {
		from, held = &b.small, smallTask
	}
	if err := from.take(ctx, key, held); err != nil {
		return 0, err
	}
	defer from.give(key, held)
	reach, grown := max(expected, smallReach), 0
	defer func() { b.large.give(key, grown) }()
	err := task(indexfile.NewMeter(ctx, func(total int) error {
		if total <= reach+grown {
			return nil
		}
		more := min(total+smallTask, largeKeyBytes) - reach - grown
		if !b.large.tryTake(key, more) {
			needed = total
			return errNoRoom
		}
		grown += more
		return nil
	}))
	return needed, err
}

// A pool gives bytes first to the key that holds the fewest.
type pool struct {
	perKey int

	mu      sync.Mutex
	free    int
	held    map[string]int
	waiting []*claim
}

type claim struct {
	key     string
	bytes   int
	granted chan struct{}
}

func (p *pool) take(ctx context.Context, key string, bytes int) error {
	c := &claim{key, bytes, make(chan struct{})}
	p.change(func() { p.waiting = append(p.waiting, c) })
	select {
	case <-c.granted:
		return nil
	case <-ctx.Done():
	}
	p.change(func() {
		if at := slices.Index(p.waiting, c); at >= 0 {
			p.waiting = slices.Delete(p.waiting, at, at+1)
		} else {
			p.count(key, -bytes)
		}
	})
	return ctx.Err()
}

// tryTake goes ahead of those who wait, since what its task has done would be lost.
func (p *pool) tryTake(key string, bytes int) (taken bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if taken = bytes <= p.free && p.held[key]+bytes <= p.perKey; taken {
		p.count(key, bytes)
	}
	return taken
}

func (p *pool) give(key string, bytes int) {
	if bytes > 0 {
		p.change(func() { p.count(key, -bytes) })
	}
}

func (p *pool) count(key string, bytes int) {
	if p.held == nil {
		p.held = map[string]int{}
	}
	p.free -= bytes
	if p.held[key] += bytes; p.held[key] == 0 {
		delete(p.held, key)
	}
}

// change makes an edit, and then grants what it can. Each key's claims go in their order.
// One that waits for the pool is passed only by keys that hold less, and by those that hold nothing.
func (p *pool) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	for at := p.next(); at >= 0; at = p.next() {
		c := p.waiting[at]
		p.count(c.key, c.bytes)
		p.waiting = slices.Delete(p.waiting, at, at+1)
		close(c.granted)
	}
}

// next returns the place of the claim to grant, or -1.
func (p *pool) next() int {
	var firsts []*claim
	for _, c := range p.waiting {
		if !slices.ContainsFunc(firsts, func(first *claim) bool { return first.key == c.key }) {
			firsts = append(firsts, c)
		}
	}
	slices.SortStableFunc(firsts, func(a, b *claim) int { return cmp.Compare(p.held[a.key], p.held[b.key]) })
	isPassing := false
	for _, c := range firsts {
		switch held := p.held[c.key]; {
		case held+c.bytes > p.perKey, isPassing && held > 0:
		case c.bytes > p.free:
			isPassing = true
		default:
			return slices.Index(p.waiting, c)
		}
	}
	return -1
}
