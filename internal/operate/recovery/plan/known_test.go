package plan_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func faultIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}

func TestKnownARecoveryOnABackupAsksAboutAThiefsVersion(t *testing.T) {
	backup := newOrigin(true).publish()
	thief := backup.clone().publish()
	p, questions, err := onBackup(backup).withMirror(thief, 2).decide()
	must(p, err)
	adopted := questions == nil && p.Content.Tree == thief.Head().Tree
	testbug.Known(t, "limit-recover-adopts-stolen-versions", faultIf(adopted, "it becomes the head unasked"))
}

func TestKnownATagsNameThatNothingRecordsStaysTaken(t *testing.T) {
	lost := newOrigin(true).publish()
	backup := lost.clone()
	lost.do(state.Command{Tag: &control.Tagging{Name: "x", Version: 1}})
	after := onBackup(backup).recovered(t).publish()
	again := after.Apply(state.Command{By: admin, Tag: &control.Tagging{Name: "x", Version: after.Head().Version}})
	testbug.Known(t, "limit-lost-tag-name-is-used-again", faultIf(again.Err == nil, "it means a second version"))
}

func TestKnownAMirrorsRevocationThatNothingRecordsOutlastsARecovery(t *testing.T) {
	lost := newOrigin(true).publish()
	mirror := lost.grant(credential.Mirror)
	backup := lost.clone()
	lost.do(state.Command{Revoke: mirror.Name})
	after := onBackup(backup).recovered(t)
	testbug.Known(t, "060-recover-restores-revoked-key", faultIf(after.admits(mirror), "the key is in force again"))
}

func TestKnownAnIDThatNothingRecordsIsRefusedForGood(t *testing.T) {
	lost := newOrigin(true).publish()
	after := onBackup(lost.empty()).withOldMirror(lost, 1).recovered(t)
	now := time.Unix(after.Head().Stamp, 0)
	after.runAt(now)
	id := lost.Head().Message
	lands := after.fateOf(id) == state.Dropped && after.CheckNewName(id, now.Add(state.LostIDsWindow).Unix()) == nil
	testbug.Known(t, "046-id-lands-twice-after-recover", faultIf(lands, "after a week it lands again"))
}

func TestKnownARecoveryAsksAboutAMirrorThatNothingNames(t *testing.T) {
	backup := newOrigin(true).publish()
	mirrored := backup.clone().publish()
	p, questions, err := onBackup(backup).decide()
	must(p, err)
	dropped := questions == nil && p.Content.Tree != mirrored.Head().Tree
	testbug.Known(t, "recover-advises-up-to-after-one-mirror", faultIf(dropped, "the head lacks that mirror's version"))
}

func TestKnownARecoveryFromAMirrorKeepsAStage(t *testing.T) {
	lost := newOrigin(true).publish().staged(1, 1)
	after := onBackup(lost.empty()).withMirror(lost, 1).recovered(t)
	testbug.Known(t, "v6-dropped-stage-returns", faultIf(numbersOf(after.Stages().Find("s")) != "[1]", "its revision is lost"))
}

func TestKnownADropThatNothingRecordsOutlastsARecovery(t *testing.T) {
	lost := newOrigin(true).publish().staged(1, 1)
	backup := lost.clone()
	lost.do(state.Command{Drop: &control.StageDrop{Name: "s", Through: 1}})
	after := onBackup(backup).recovered(t)
	testbug.Known(t, "v6-dropped-stage-returns", faultIf(numbersOf(after.Stages().Find("s")) != "[]", "the stage is back, though suspended"))
}

func TestKnownARecoveryWithOutdatedListsSignsNoSecondListOfANumber(t *testing.T) {
	backup := newOrigin(true).publish()
	rotated := backup.clone().rotate()
	after := onBackup(backup).withListsOf(backup).recovered(t)
	differs := !bytes.Equal(after.Chain().Note(2), rotated.Chain().Note(2))
	testbug.Known(t, "recovery-that-misses-a-rotation-strands-readers", faultIf(differs, "readers of the first can't follow"))
}
