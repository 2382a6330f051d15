package cache

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestAnAbandonedDownloadProtectsOnlyItsOwnObjects(t *testing.T) {
	const room, popular, abandoned = 100, 80, 5
	p, now := newPolicy(1), time.Now()
	add := func(name string, e entry, proved bool) {
		for p.cost() >= room<<20 {
			p.evict(now)
		}
		e.id, e.cost = object.Sum([]byte(name)), 1<<20
		p.add(e, proved)
	}
	for i := range popular {
		add(fmt.Sprint("popular", i), entry{}, true)
	}
	for i := range abandoned {
		add(fmt.Sprint("abandoned", i), entry{ahead: now.UnixNano()}, false)
	}
	for i := range 2 * room {
		add(fmt.Sprint("read once", i), entry{}, false)
	}
	if p.costs[proven] != popular<<20 || p.find(object.Sum([]byte("abandoned0"))) == nil {
		t.Errorf("%d MiB of the popular files are left", p.costs[proven]>>20)
	}
}
