package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

// vouchPatiently does what the admin's command does: it tries again while the node says that it is too early.
func (n *node) vouchPatiently() {
	for n.replica != nil && !n.rolledBack && errors.Is(n.replica.Vouch(), fail.ErrUnavailable) {
		n.wait(tick)
	}
}

// askMirrors does what a sole voter's host and its admin do. The mirrors have seen all that was ever applied.
func (n *node) askMirrors() {
	n.call(n.replica, func() {
		if n.replica.machine.applied < n.newestApplied {
			n.replica.Dispute()
		} else if n.replica.awaitsMirrors() {
			_ = n.replica.Vouch()
		}
	})
}

func TestAMarkProvesNothingOnceTheNodeWasVouchedForElsewhere(t *testing.T) {
	run(t, 3, true, func(w *world) {
		alive, dead := w.loseMinority()
		moved := alive[1]
		moveBack := moved.moveAway()
		moved.start()
		moved.vouchPatiently()
		w.commit(5 * second)
		alive[0].crash()
		moveBack()
		moved.start()
		dead[0].start()
		w.wait(10 * second)
		w.heal(5 * second)
	})
}

func TestAFounderThatHearsNobodyDoesNotLeadOnTheMachineThatItLeft(t *testing.T) {
	run(t, 1, false, func(w *world) {
		founder := w.growElsewhere()
		w.isolate(founder)
		current := w.listed
		w.listed = current[:1]
		founder.start()
		w.expectUnproven(founder)
		w.listed = current
		w.heal(5 * second)
	})
}

func TestAFounderThatHearsNobodyDoesNotFoundAgain(t *testing.T) {
	run(t, 1, false, func(w *world) {
		founder := w.found()[0]
		w.addLearners(1)[0].start()
		w.commit(5 * second)
		w.isolate(founder)
		founder.reboot()
		founder.wipe()
		w.listed = w.listed[:1]
		founder.start()
		w.expectUnproven(founder)
	})
}

func TestEmptyDisksFoundNothingAndLockNobodyOut(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			run(t, size, false, func(w *world) {
				nodes := w.found()
				for _, n := range nodes {
					n.trusted = true
					n.stop()
					n.reboot()
					n.wipe()
				}
				for _, n := range nodes {
					n.start()
				}
				w.expectUnproven(nodes[0])
				w.expectWaiting(nodes[0], "disks are empty")
				for _, n := range nodes {
					n.rollBack(n.backups[0])
				}
				w.heal(5 * second)
			})
		})
	}
}

func TestAFoundingThatIsCutShortIsFinishedOnTheSameWord(t *testing.T) {
	problems, _ := forSeeds(200, 1, func(w *world) {
		n := w.nodes[0]
		n.start()
		w.await(second, "a first write", func() bool { return n.disk.Term > 0 })
		w.wait(w.upTo(tick / 5))
		n.reboot()
		w.heal(5 * second)
	})
	report(t, problems)
}

func TestASoleVoterDoesNotLeadFromASnapshotOfItsVolumeAfterAReboot(t *testing.T) {
	run(t, 1, true, func(w *world) {
		n := w.found()[0]
		n.backUp()
		w.commit(second)
		n.restoreLastBackup()
		w.expectUnproven(n)
		n.askMirrors()
		for range 2 { // the warning outlasts a reboot
			w.wait(second)
			w.expectUnproven(n)
			w.expectWaiting(n, "slipway recover")
			n.reboot()
			n.start()
		}
	})
}

func TestASoleVoterGoesOnAfterARebootOnAnOutsidersWord(t *testing.T) {
	for name, word := range map[string]func(*node){"mirrors": (*node).askMirrors, "vouch": (*node).vouch} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, false, func(w *world) {
				n := w.found()[0]
				n.reboot()
				n.start()
				w.expectUnproven(n)
				if status := n.replica.Status(); !status.AwaitsMirrors || len(status.Vouchable) != 1 {
					violated("its status is %+v", status)
				}
				word(n)
				w.commit(second)
			})
		})
	}
}

// The node is rolled back, wiped or moved at any time, so nothing but the outsiders keeps it right.
func TestRandomHistoriesOfASoleVoter(t *testing.T) {
	problems, total := forSeeds(*seeds, 1, func(w *world) {
		n := w.found()[0]
		busy := true
		w.load(second, &busy)
		moveBack := func() {}
		for range 12 {
			n.stop()
			own := n.backups[len(n.backups)-1]
			switch w.random.IntN(5) {
			case 0:
				moveBack = n.moveAway()
			case 1:
				moveBack()
				moveBack = func() {}
			case 2:
				pick(w, n.crash, n.reboot)()
				n.rollBack(pick(w, pick(w, n.backups...), backup{}))
			case 3:
				n.reboot()
			}
			w.wait(w.upTo(pick(w, tick, tick, 2*MarkLifetime)))
			old := n.disk.Position() != own.disk.Position()
			n.start()
			if old {
				w.expectUnproven(n)
				n.rollBack(own)
				n.reboot()
				n.moved = true
				n.start()
			}
			n.rolledBack = false
			for word := pick(w, n.vouch, n.askMirrors); !n.replica.proven(); w.wait(second) {
				word()
			}
			w.commit(5 * second)
			w.wait(second)
		}
	})
	report(t, problems)
	t.Logf("%d seeds: %d acknowledged entries", *seeds, total.acknowledged)
}

// Nodes move, are vouched for and move back, while the bare majority that is up keeps changing.
func TestRandomHistoriesWithVouchedMoves(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			problems, _ := forSeeds(*seeds/4+1, size, func(w *world) {
				nodes := w.found()
				busy := true
				w.load(2*second, &busy)
				for range 3 {
					w.random.Shuffle(size, func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
					traveller, holders, laggards := nodes[0], nodes[1:majorityOf(size)], nodes[majorityOf(size):]
					w.isolate(laggards...)
					w.wait(w.upTo(3 * second))
					moveBack := traveller.moveAway()
					w.wait(w.upTo(pick(w, tick, MarkLifetime)))
					traveller.start()
					pick(w, traveller.vouch, traveller.vouchPatiently)()
					w.wait(w.upTo(6 * second))
					clear(w.cut)
					w.isolate(holders...)
					moveBack()
					traveller.start()
					w.wait(w.upTo(10 * second))
					w.heal(20 * second)
				}
			})
			report(t, problems)
		})
	}
}
