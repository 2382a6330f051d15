package plan_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
)

func TestAFastClockDoesNotStretchTheWeekOfLostIDs(t *testing.T) {
	lost := newOrigin(true).publish()
	after := onBackup(lost.empty()).withOldMirror(lost, 1).recovered(t)
	recovered := time.Unix(after.Head().Stamp, 0)
	end, wrong := recovered.Add(state.LostIDsWindow), recovered.AddDate(1, 0, 0)
	after.runAt(wrong)
	if after.CheckNewName("job", end.Unix()-1) == nil {
		t.Error("an unknown id lands within the week")
	}
	if err := after.CheckNewName("job", end.Unix()); err != nil {
		t.Error(err)
	}
	after.runAt(end)
	if err := after.CheckNewName("job", wrong.Unix()); err != nil {
		t.Errorf("once that date has come: %v", err)
	}
}
