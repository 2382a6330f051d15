package origin

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/origin/state"
)

// maxArrivals take about 2 MB.
const maxArrivals = 16384

// An arrival is when a revision came. The log dates it only to the second.
type arrival struct {
	second uint32
	order  uint32 // among those that this node has proposed, or 0 if it doesn't know
}

// isBefore is false if that can't be told.
func (a arrival) isBefore(b arrival) bool {
	return a.second < b.second || (a.second == b.second && 0 < a.order && a.order < b.order)
}

// An arrivalLog has the order of the latest revisions of all stages. The zero value is ready.
type arrivalLog struct {
	mu    sync.Mutex
	last  uint32
	order *simplelru.LRU[control.StageRevision, uint32]
}

// note is told of revisions that are about to be proposed.
func (l *arrivalLog) note(stage string, first uint64, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.order == nil {
		l.order, _ = simplelru.NewLRU[control.StageRevision, uint32](maxArrivals, nil) // fails only for a size below 1
	}
	l.last++
	for i := range uint64(count) {
		l.order.Add(control.StageRevision{Name: stage, Revision: first + i}, l.last)
	}
}

func (l *arrivalLog) of(stage string, r state.Revision) arrival {
	l.mu.Lock()
	defer l.mu.Unlock()
	at := arrival{second: uint32(r.Time.Unix())}
	if l.order != nil {
		at.order, _ = l.order.Peek(control.StageRevision{Name: stage, Revision: r.Number})
	}
	return at
}
