package conns

import (
	"math"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/serve/uplink"
)

// permits has the conditions on a connection's responses, for as long as the kernel may have their bytes.
type permits struct {
	mu  sync.Mutex
	all []permit // oldest first
}

type permit struct {
	holds func() bool
	// end is the flow's count of bytes when the next request came, or underWay.
	end uint64
}

const (
	underWay = math.MaxUint64
	// maxPermits is several times as many requests as apt sends ahead.
	maxPermits = 32
)

// set replaces the condition on the response under way.
func (p *permits) set(holds func() bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.all) - 1; last >= 0 && p.all[last].end == underWay {
		p.all = p.all[:last]
	}
	if len(p.all) == maxPermits {
		p.all = slices.Delete(p.all, 0, 1)
	}
	p.all = append(p.all, permit{holds, underWay})
}

// endResponse says that the flow's next bytes are another response's.
func (p *permits) endResponse(flow *uplink.Flow) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.all) - 1; last >= 0 && p.all[last].end == underWay {
		p.all[last].end = flow.Written()
	}
}

// withdrawn reports whether any response that has yet to arrive may no longer be sent.
func (p *permits) withdrawn(flow *uplink.Flow) bool {
	p.mu.Lock()
	all := slices.Clone(p.all)
	p.mu.Unlock()
	return slices.ContainsFunc(all, func(one permit) bool {
		return (one.end == underWay || flow.UndeliveredBefore(one.end)) && !one.holds()
	})
}
