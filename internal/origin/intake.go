package origin

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// maxIntakes bounds the memory that abandoned uploads hold. Past it, the upload
// that has been quiet longest loses its head start, but none of its objects.
const maxIntakes = 32

// An intake is the work that a leader does on an upload before its publish is
// asked for. All of it is a head start: the publish does whatever is left.
type intake struct {
	*forwarder
	*foresight
	stop context.CancelFunc
}

// intakes are one term's, by the name of the upload. Removing one stops its
// work. If more of the upload comes, that starts afresh.
type intakes struct {
	*lru.Cache[string, *intake]
	adding sync.Mutex
}

func newIntakes() *intakes {
	byName, _ := lru.NewWithEvict(maxIntakes, func(_ string, in *intake) { in.stop() }) // fails only for a size below 1
	return &intakes{Cache: byName}
}

func (n *node) intake(t *term, upload string) *intake {
	t.intakes.adding.Lock()
	defer t.intakes.adding.Unlock()
	in, known := t.intakes.Get(upload)
	if !known {
		ctx, stop := context.WithCancel(t.ctx)
		in = &intake{n.newForwarder(t.ctx, ctx, upload), newForesight(ctx, n.checker, n.background.Go), stop}
		t.intakes.Add(upload, in)
	}
	return in
}

// pruneIntakes stops the work on uploads that have been dropped or abandoned, and names the others.
func (n *node) pruneIntakes(t *term) (left []string) {
	for _, upload := range t.intakes.Keys() {
		if n.leases.unfinished(upload) {
			left = append(left, upload)
		} else {
			t.intakes.Remove(upload)
		}
	}
	return left
}
