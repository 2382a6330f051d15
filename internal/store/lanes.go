package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

// A lane appends to one pack at a time.
type lane struct {
	sync.Mutex
	pack    *packFile
	streams int // that have joined it; under [lanes.joining]
}

// bulkBytes is how many bytes put without a sync make a bulk load.
const bulkBytes = 32 << 20

// lanes decide which pack an object goes to.
//
// A small change goes to one pack, which needs only one sync, and layout.go sorts that out later.
// A bulk load is too large to write twice. Its nodes go to packs of their own, and so does each
// stream of content, so that files which arrive side by side aren't interleaved.
type lanes struct {
	small   lane
	nodes   lane
	content [32]lane
	// Objects that are moved tend to live long.
	movedNodes, movedContent lane

	joining  sync.Mutex
	unsynced atomic.Int64 // bytes put since a caller last asked for a sync
}

func (l *lanes) inBulk() bool { return l.unsynced.Load() > bulkBytes }

// awaitLull lets a change that is arriving be synced first, unless that takes long. It reports whether ctx has lasted.
func (l *lanes) awaitLull(ctx context.Context) bool {
	for waited := 0; waited < 5 && l.unsynced.Load() > 0; waited++ {
		delay.For(ctx, time.Second)
	}
	return ctx.Err() == nil
}

// join returns the lane for a stream of content, until leave.
func (l *lanes) join() *lane {
	l.joining.Lock()
	defer l.joining.Unlock()
	quietest := &l.content[0]
	for i := range l.content {
		if l.content[i].streams < quietest.streams {
			quietest = &l.content[i]
		}
	}
	quietest.streams++
	return quietest
}

func (l *lanes) leave(joined *lane) {
	l.joining.Lock()
	defer l.joining.Unlock()
	joined.streams--
}

// writebackSize is how much of a pack is written before the kernel is asked to start flushing
// it. A small change is about to be synced, and should leave little for the sync to do. In a
// bulk load several packs are flushed in turn, and each turn costs a spinning disk a seek.
func (l *lanes) writebackSize() int64 {
	if l.inBulk() {
		return 16 << 20
	}
	return 2 << 20
}
