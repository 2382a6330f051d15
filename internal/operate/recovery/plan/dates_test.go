package plan_test

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
)

func TestAStampDoesNotPassForADateThatARecoveryLost(t *testing.T) {
	a, _ := twoHistories()
	older := newOrigin(false)
	older.do(state.Command{Raise: state.Version6})
	older.publish().publish()
	rows{
		"a checkpoint has it": {onBackup(a[1]).withMirror(a[2], 2), "true"},
		"or implies it":       {onBackup(older.empty()).withMirror(older, 2), "true"},
		"only its root":       {onBackup(a[1]).withOldMirror(a[2], 2), "false"},
	}.check(t, func(p plan.Plan, after origin) string {
		_, known := after.Checkpoint().DateOf(p.Content.Root)
		return fmt.Sprint(known)
	})
}
