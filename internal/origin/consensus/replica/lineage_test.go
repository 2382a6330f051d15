package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// moveAway takes a node's disk to a spare machine, where it has no mark. moveBack
// returns to the first machine, with the disk and the mark that were left there.
func (n *node) moveAway() (moveBack func()) {
	n.stop()
	disk, mark, stoppedAt, moved := n.backups[len(n.backups)-1], n.mark, n.stoppedAt, n.moved
	n.logf("move %d to a spare machine", n.ID)
	n.mark, n.owedProof, n.moved = nil, false, true
	return func() {
		n.rollBack(disk)
		n.mark, n.stoppedAt, n.moved = mark, stoppedAt, moved
		n.shown = 0 // that mark stands until a peer objects
	}
}

func TestAMarkProvesNothingOnceTheNodeHasRunElsewhere(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			run(t, size, true, func(w *world) {
				nodes := w.found()
				moved := nodes[majorityOf(size)-1]
				holders, laggards := nodes[:majorityOf(size)-1], nodes[majorityOf(size):]
				moveBack := moved.moveAway()
				moved.start()
				w.await(5*second, "its proof", moved.replica.proven)
				w.wait(tick)
				for _, n := range laggards {
					n.crash()
				}
				w.commit(second)
				for _, n := range holders {
					n.crash()
				}
				moveBack()
				moved.start()
				for _, n := range laggards {
					n.start()
				}
				w.wait(10 * second)
				w.expectWaiting(laggards[0], "proven since they restarted")
				if offered := laggards[0].replica.Status().Vouchable; len(offered) > 0 && !w.stock {
					violated("the status offers a vouch for %v", offered)
				}
				w.heal(5 * second)
			})
		})
	}
}

func TestTwoNodesOfFiveReturnToTheMachinesThatTheyLeft(t *testing.T) {
	run(t, 5, true, func(w *world) {
		n := w.found()
		holders, movers, laggard := n[:2], n[2:4], n[4]
		laggard.crash()
		var movesBack []func()
		for _, moved := range movers {
			movesBack = append(movesBack, moved.moveAway())
			moved.start()
			w.wait(3 * second)
		}
		w.commit(second)
		for i := range 2 {
			holders[i].crash()
			movesBack[i]()
			movers[i].start()
		}
		laggard.start()
		w.wait(10 * second)
		w.heal(5 * second)
	})
}

// The old disk catches up as far as the laggard, and could then be the candidate.
func TestANodeThatLearnsItHasRunElsewhereStopsCountingItself(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		leader, laggard, moved := n[0], n[1], n[2]
		moveBack := moved.moveAway()
		moved.start()
		w.await(5*second, "its proof", moved.replica.proven)
		w.wait(tick)
		laggard.crash()
		w.commit(second)
		moveBack()
		w.intercept = func(_ uint64, e Envelope) bool {
			if e.Message.GetType() == pb.MsgApp {
				e.Message.Entries = slices.DeleteFunc(slices.Clone(e.Message.Entries), func(e *pb.Entry) bool {
					return e.GetIndex() > laggard.disk.Position().LastIndex
				})
			}
			return false
		}
		moved.start()
		w.await(second, "it to learn", func() bool { return moved.replica.proof.superseded })
		leader.crash()
		w.intercept = nil
		laggard.start()
		for range 2 { // a restart changes nothing
			w.expectUnproven(moved)
			if moved.replica.Vouch() == nil {
				violated("vouched for the old disk")
			}
			moved.crash()
			moved.start()
		}
		moved.reboot() // nor does a reboot
		moved.start()
		if moved.replica.Vouch() == nil {
			violated("vouched for the old disk after a reboot")
		}
		w.heal(5 * second)
	})
}

// growElsewhere moves a sole voter to a spare machine, adds two nodes, and brings it back, stopped.
func (w *world) growElsewhere() (founder *node) {
	founder = w.found()[0]
	moveBack := founder.moveAway()
	founder.start()
	founder.vouchPatiently()
	w.commit(5 * second)
	for _, n := range w.addLearners(2) {
		n.start()
		w.await(5*second, "its vote", func() bool { return founder.replica.isVoter(n.ID) })
	}
	w.commit(second)
	moveBack()
	return founder
}

func TestAFounderOnTheMachineThatItLeftHeedsPeersThatItsListLacks(t *testing.T) {
	run(t, 1, false, func(w *world) {
		founder := w.growElsewhere()
		current := w.listed
		w.listed = current[:1]
		w.withhold(func(_, to *node, _ pb.MessageType) bool { return to == founder }) // all but greetings
		founder.start()
		w.listed = current
		w.wait(5 * second)
		w.heal(5 * second)
	})
}

// The log never named the boot that was vouched for, and its mark must count all the same.
func TestTheMarkOfAVouchedNodeCounts(t *testing.T) {
	forSizes(t, func(w *world) {
		alive, _ := w.loseMinority()
		for _, n := range alive {
			n.reboot()
		}
		for _, n := range alive {
			n.start()
			n.vouch()
			w.await(second, "its proof", n.replica.proven)
			n.crash()
		}
		for range 2 {
			for _, n := range alive {
				n.start()
			}
			w.commit(5 * second)
			for _, n := range alive {
				n.crash()
			}
		}
	})
}

// One node goes to and fro between two machines, while any node may crash or be cut off.
func TestRandomHistoriesWithASpareMachine(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			problems, _ := forSeeds(*seeds, size, func(w *world) {
				w.retained = pick(w, 3, 1000)
				nodes := w.found()
				busy := true
				w.load(pick(w, 100*time.Millisecond, second), &busy)
				traveller := pick(w, nodes...)
				var moveBack func()
				for range 20 {
					switch n := pick(w, nodes...); w.random.IntN(5) {
					case 0, 1:
						earlier := moveBack
						moveBack = traveller.moveAway()
						if earlier != nil && w.chance(0.5) {
							earlier()
						}
					case 2:
						n.crash()
					default:
						clear(w.cut)
						shuffled := slices.Clone(nodes)
						w.random.Shuffle(size, func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
						w.isolate(shuffled[:w.random.IntN(majorityOf(size))]...)
					}
					for _, n := range nodes {
						n.start()
					}
					w.wait(w.upTo(pick(w, tick, 4*second)))
				}
				busy = false
				w.heal(20 * second)
			})
			report(t, problems)
		})
	}
}

// A whole minority goes to and fro, while the others crash or are cut off.
func TestRandomHistoriesWithSeveralSpareMachines(t *testing.T) {
	problems, _ := forSeeds(*seeds, 5, func(w *world) {
		nodes := w.found()
		busy := true
		w.load(pick(w, 100*time.Millisecond, second), &busy)
		var movesBack [2][]func()
		for range 30 {
			switch i := w.random.IntN(2); w.random.IntN(4) {
			case 0:
				movesBack[i] = append(movesBack[i], nodes[i].moveAway())
			case 1:
				for i, left := range movesBack {
					if len(left) > 0 {
						pick(w, left...)()
					}
					movesBack[i] = nil
				}
				fallthrough
			default:
				clear(w.cut)
				others := slices.Clone(nodes[2:])
				w.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
				w.isolate(others[:w.random.IntN(3)]...)
			}
			for _, n := range nodes {
				n.start()
			}
			w.wait(w.upTo(pick(w, tick, 4*second, 4*second)))
		}
		busy = false
		w.heal(20 * second)
	})
	report(t, problems)
}

func TestANodeThatAFollowerKnowsToHaveRunElsewhereDoesNotAnswer(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		leader, moved := n[0], n[2]
		moveBack := moved.moveAway()
		moved.start()
		w.await(5*second, "its proof", moved.replica.proven)
		w.commit(second)
		moveBack()
		w.intercept = func(to uint64, e Envelope) bool { return to == moved.ID && e.From == leader.ID }
		moved.start()
		w.wait(second)
		if moved.replica.Status().Proven {
			violated("it answers from its old disk")
		}
		w.expectWaiting(moved, "has run on another machine")
		w.intercept = nil
		w.await(5*second, "it to answer", func() bool { return moved.replica.Status().Proven })
	})
}

func TestALaggardThatNeverHeardOfALineageDoesNotSilenceIt(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		leader, laggard, moved := n[0], n[1], n[2]
		moved.reboot()
		moved.start()
		w.withhold(func(_, to *node, _ pb.MessageType) bool { return to == laggard }) // all but greetings
		moved.vouch()
		w.commit(5 * second)
		w.wait(second)
		leader.crash()
		moved.crash()
		moved.start()
		w.wait(second)
		if !moved.replica.Status().Proven {
			violated("it doesn't answer: %s", moved.replica.Status().Waiting)
		}
	})
}
