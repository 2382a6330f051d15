package plan_test

import (
	"testing"

	"github.com/harborline/slipway/internal/origin/missed"
)

func TestAVersionThatWasGivenUpForWantOfACopyMayReturn(t *testing.T) {
	backup := newOrigin(true).publish()
	lost := backup.clone().publish()
	mirrorWith := func(whole uint64) *scene {
		return onBackup(backup).withMirror(lost, 2).edit(func(s *scene) { s.Servers[len(s.Servers)-1].Whole = whole })
	}
	for name, c := range map[string]struct {
		*scene
		returns bool
	}{
		"a mirror has heard of it": {mirrorWith(1), true},
		"a mirror has it":          {mirrorWith(2), false},
		"a backup has it":          {onBackup(backup).withBackup(lost), false},
		"the log has it":           {onBackup(lost), false},
		"nobody knows of it":       {onBackup(backup), false},
		"a thief may have made it": {mirrorWith(1).with("--stolen"), false},
	} {
		t.Run(name, func(t *testing.T) {
			after := c.with("--up-to", "1").recovered(t)
			if got := (missed.History{Keys: after.Chain().Latest(), Checkpoint: after.Checkpoint()}).Wants(0); got != c.returns {
				t.Errorf("whether it may return: %v", got)
			}
		})
	}
}
