package network

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

// A Flow is the packets that one host sends to another.
type Flow struct {
	From, To *Host
	// Ports, such as "7000-7001", narrows it to the connections that From opens.
	// Those that To opens then go on working.
	Ports string
}

// rules numbers each set of routing rules, so that it can be removed alone.
var rules atomic.Int32

// Drop makes the hub lose the flows silently, until heal is called.
func Drop(ctx context.Context, flows ...Flow) (heal func() error, _ error) {
	var selectors []string
	for _, f := range flows {
		selector := fmt.Sprintf("from %s to %s", f.From.Addr, f.To.Addr)
		if f.Ports != "" {
			selector += " ipproto tcp dport " + f.Ports
		}
		selectors = append(selectors, selector)
	}
	return blackhole(ctx, nil, selectors)
}

// Mute loses all that the host sends, to the hub too, until heal is called.
func (h *Host) Mute(ctx context.Context) (heal func() error, _ error) {
	return blackhole(ctx, h.Do, []string{"from " + h.Addr.String()})
}

func blackhole(ctx context.Context, place process.Place, selectors []string) (heal func() error, _ error) {
	var add, remove []string
	preference := rules.Add(1)
	for _, selector := range selectors {
		add = append(add, fmt.Sprintf("rule add preference %d %s blackhole", preference, selector))
		remove = append(remove, fmt.Sprintf("rule delete preference %d", preference))
	}
	return func() error { return batch(ctx, place, "ip", remove...) }, batch(ctx, place, "ip", add...)
}
