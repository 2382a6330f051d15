package plan_test

import (
	"testing"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestARetiredKeyWithholdsNothingAfterARecovery(t *testing.T) {
	lost := newOrigin(true).publish()
	after := onBackup(lost).recovered(t)
	thief := lost.clone()
	thief.takeDown()
	for _, c := range after.LateCommands(thief.Checkpoint().Position(), must(thief.Contents())) {
		c.Takedown.Head = after.Head().Version // as the leader's search sets it
		after.do(c)
	}
	if len(after.Takedowns().Orders) > 0 {
		t.Error("the lost disk's key has withheld a file")
	}
}

// A checkpoint of 0.6.0 has only the latest ids.
func TestKnownAnIDFromBeforeThoseOfACheckpointDoesNotLandAgain(t *testing.T) {
	lost := newOrigin(true).publish()
	id := lost.Head().Message
	lost.publish()
	after := onBackup(lost.empty()).withMirror(lost, 2).edit(func(s *scene) {
		s.Accounts[0].IDs, s.Accounts[0].IDsFrom = s.Accounts[0].IDs[1:], 2
	}).recovered(t)
	lands := after.fateOf(id) == state.Dropped && after.CheckNewName(id, after.Head().Stamp) == nil
	testbug.Known(t, "046-id-lands-twice-after-recover", faultIf(lands, "it lands again at once"))
}

func TestKnownARetiredKeyUsesUpNoTagsName(t *testing.T) {
	lost := newOrigin(true).publish()
	after := onBackup(lost).recovered(t)
	thief := lost.clone().publish().tagged("stable", 2)
	for _, c := range after.LateCommands(thief.Checkpoint().Position(), must(thief.Contents())) {
		after.do(c)
	}
	tagged := after.Apply(state.Command{By: admin, Tag: &control.Tagging{Name: "stable", Version: after.Head().Version}})
	testbug.Known(t, "lost-disks-key-erases-a-file-after-recover", tagged.Err)
}

func TestARemovalsRotationEndsOnlyTheRemovedMembersKey(t *testing.T) {
	lost := newOrigin(true).publish()
	after := onBackup(lost).recovered(t)
	removed := after.Checkpoint().Position()
	for range 2 {
		after.rotateFor(control.Rotation{OnlyCurrent: true})
		if !after.Heeds(lost.Checkpoint().Position()) || after.Heeds(removed) {
			t.Error("it heeds the wrong key's checkpoints")
		}
	}
	if after.rotate().Heeds(lost.Checkpoint().Position()) {
		t.Error("the admin's own rotation has left the lost disk's key heeded")
	}
}
