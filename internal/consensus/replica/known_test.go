package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testbug"
)

// In each of these histories, the nodes that are up at the end can't tell it from a harmless one.

// lossIn returns how a script loses a committed entry, if it does.
func lossIn(t *testing.T, size int, script func(*world)) error {
	problem := newWorld(1, size).play(func(w *world) {
		script(w)
		w.wait(10 * time.Second)
	})
	if problem == "" {
		return nil
	}
	if !strings.Contains(problem, "lost:") && !strings.Contains(problem, "two leaders") {
		t.Fatal(problem)
	}
	return errors.New(problem)
}

func TestAMarkProvesNothingOnceTheNodeWasVouchedForElsewhere(t *testing.T) {
	testbug.Known(t, "003-old-folder-keeps-its-mark", lossIn(t, 3, func(w *world) {
		alive, dead := w.loseMinority()
		moved := alive[1]
		moveBack := moved.moveAway()
		moved.start()
		moved.vouch()
		w.commit(5 * second)
		alive[0].crash()
		moveBack()
		moved.start()
		dead[0].start()
	}))
}

func TestAFounderThatHearsNobodyDoesNotFoundAgain(t *testing.T) {
	testbug.Known(t, "024-founder-starts-second-history", lossIn(t, 1, func(w *world) {
		founder := w.found()[0]
		w.addLearners(1)[0].start()
		w.commit(5 * second)
		w.isolate(founder)
		founder.reboot()
		founder.wipe()
		w.listed = w.listed[:1]
		founder.start()
	}))
}

func TestAFounderThatHearsNobodyDoesNotLeadOnTheMachineThatItLeft(t *testing.T) {
	testbug.Known(t, "003-old-folder-keeps-its-mark", lossIn(t, 1, func(w *world) {
		founder := w.growElsewhere()
		w.isolate(founder)
		w.listed = w.listed[:1]
		founder.start()
	}))
}

func TestASoleVoterDoesNotLeadFromASnapshotOfItsVolumeAfterAReboot(t *testing.T) {
	testbug.Known(t, "025-one-node-backup-reuses-numbers", lossIn(t, 1, func(w *world) {
		n := w.found()[0]
		n.backUp()
		w.commit(second)
		n.restoreLastBackup()
	}))
}

func TestAMarkInRestoredMemoryProvesNothing(t *testing.T) {
	testbug.Known(t, "026-mark-restored-with-log", lossIn(t, 3, func(w *world) {
		alive, dead := w.loseMinority()
		restored := alive[1]
		restored.backUp()
		memory := restored.mark
		w.commit(second)
		alive[0].crash()
		restored.rollBack(restored.backups[0])
		restored.mark = memory
		restored.start()
		dead[0].start()
	}))
}
