package replica

import (
	"fmt"
	"slices"
	"testing"
)

func (w *world) cutPower() {
	for _, n := range w.nodes {
		n.reboot()
	}
}

func TestAPowerCutBesideANodeThatCanStoreNothingNeedsNoCommand(t *testing.T) {
	forSizes(t, func(w *world) {
		nodes := w.found()
		nodes[1].stuckFetch = true
		w.commit(second)
		w.cutPower()
		for _, n := range nodes {
			n.start()
		}
		w.commit(90 * second)
		w.wait(5 * second)
		if nodes[1].replica.proof.logCurrent {
			violated("a log that lacks a committed entry counts as current")
		}
	})
}

// A disk that was rolled back must not pass for current merely because its node has voted.
func TestRandomHistoriesOfPowerCutsBesideStuckNodes(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			problems, _ := forSeeds(max(1, *seeds/4), size, powerCuts)
			report(t, problems)
		})
	}
}

// powerCuts restarts all nodes, some on old disks and some unable to fetch, and goes on with faults once their elections have come to count.
func powerCuts(w *world) {
	nodes := w.found()
	minority := (len(nodes) - 1) / 2
	busy := true
	w.load(second, &busy)
	for range 3 {
		for _, n := range nodes {
			n.backUp()
		}
		pick(w, nodes...).stuckFetch = true
		w.wait(3 * second)
		w.cutPower()
		for _, n := range nodes {
			rolledBack := slices.DeleteFunc(slices.Clone(nodes), func(o *node) bool { return !o.rolledBack })
			if len(rolledBack) < minority && w.chance(0.5) {
				n.rollBack(pick(w, n.backups...))
				n.stuckFetch = n.stuckFetch || w.chance(0.3)
			}
			n.start()
		}
		for range 2 {
			for range w.random.IntN(6) {
				w.wait(w.upTo(2 * second))
				w.fault(minority)
			}
			w.wait(74*second + w.upTo(6*second))
		}
		w.calm()
	}
	busy = false
	w.heal(20 * second)
}
