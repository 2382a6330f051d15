//go:build !race

package retention

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestFirstCopyAtHalfAMegabitMeetsItsTarget(t *testing.T) {
	t.Parallel()
	const target = 1.15
	w := newWorld(t, 0.5)
	w.before = troubles["kills"]
	if !w.firstCopy() {
		t.Fatal("it never ended")
	}
	var fault error
	if cost := max(float64(w.served[0].at)/float64(w.floor()), float64(w.fetched)/treeBytes); cost > target {
		fault = fmt.Errorf("it cost %.3f times its floor, against a target of %v", cost, target)
	}
	testbug.Known(t, "112-slow-scenarios-miss-their-targets", fault)
}
