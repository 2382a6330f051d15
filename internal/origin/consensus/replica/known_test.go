package replica

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

// In this history, the nodes that are up at the end can't tell it from a harmless one.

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

// A host that is short of CPU pauses a node for seconds at a time.
func TestKnownStarvedNodesSettleOnALeader(t *testing.T) {
	var fault error
	problem := newWorld(1, 3).play(func(w *world) {
		w.found()
		for range 10 {
			leader := w.leader()
			term := leader.replica.hard.Term
			leader.paused = true
			w.wait(2500 * time.Millisecond)
			leader.resume()
			w.heal(10 * second)
			if fault = nil; leader.replica.hard.Term != term {
				fault = errors.New("the tenth short pause still cost an election")
			}
		}
	})
	if problem != "" {
		t.Fatal(problem)
	}
	testbug.Known(t, "starved-origin-changes-leaders", fault)
}
