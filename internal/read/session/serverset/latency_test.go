package serverset

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

func TestRankPutsCurrentBeforeNearAndNearBeforeHeavy(t *testing.T) {
	const nearby, distant = 40 * time.Millisecond, 150 * time.Millisecond
	l := loadLatencies("")
	l.add([]sample{{url: "heavy", latency: distant}, {url: "light", latency: nearby}, {url: "behind", latency: time.Millisecond}})
	got := l.rank([]trust.Mirror{
		{URL: "heavy", Uplink: 500e6 / 8, Fresh: true},
		{URL: "light", Fresh: true},
		{URL: "behind", Uplink: 500e6 / 8},
	})
	if !slices.Equal(got.near, []string{"light"}) || !slices.Equal(got.far, []string{"heavy"}) || !slices.Equal(got.stale, []string{"behind"}) {
		t.Errorf("ranked %+v", got)
	}
}
