package stage

import (
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/state"
)

// A revision isn't told of a landing that overtakes it on its way to the log, or that only a recovery's checkpoint has.
func TestADeletionOutlastsALandingThatItWasNotToldOf(t *testing.T) {
	landed, next := link("f", "landed").New, link("f", "next").New
	const onStage = recorded | restsOnStage | knewContent
	for _, follows := range []int64{0, 7} {
		var h history
		h.add(step{Change: manifest.Change{Path: "f", Old: landed, New: next}, facts: onStage}, state.Revision{Number: 2, Follows: follows}, state.Stage{})
		h.add(step{Change: manifest.Change{Path: "f", Old: next}, facts: onStage}, state.Revision{Number: 3}, state.Stage{})
		if !h.Held || !h.Old.Same(landed) || h.New.Kind != manifest.Absent {
			t.Errorf("the stage comes to %+v", h)
		}
	}
}
