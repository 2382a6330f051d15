package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestTheLeadGoesAtOnceToTheNodeThatItIsHandedTo(t *testing.T) {
	run(t, 5, false, func(w *world) {
		n := w.found()
		w.delay = 75 * time.Millisecond
		successor := pick(w, n[1:]...)
		n[0].propose()
		if !n[0].replica.HandOver(successor.ID) {
			violated("the leader refused")
		}
		w.await(second, "the successor's lead", successor.replica.leading)
		w.commit(second)
	})
}

func TestALeaderGoesOnIfItsSuccessorDoesNotStand(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		term := n[0].replica.hard.Term
		n[1].crash()
		n[0].replica.HandOver(n[1].ID)
		w.commit(4 * second)
		if n[0].replica.hard.Term != term || n[0].replica.HandOver(n[1].ID) || n[2].replica.HandOver(n[0].ID) {
			violated("the term has changed, or a dead node or a follower was part of a handover")
		}
	})
}

func TestRandomHistoriesWithHandOvers(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			problems, _ := forSeeds(*seeds, size, func(w *world) {
				var handOver func()
				handOver = func() {
					if w.faults >= chaosFaults {
						return
					}
					for _, n := range w.nodes {
						if n.replica != nil && !n.paused {
							n.replica.HandOver(pick(w, w.nodes...).ID)
							n.replica.SetSuccessor(n.replica.leader, n.replica.hard.Commit%uint64(size)+1)
						}
					}
					w.after(w.upTo(2*second), handOver)
				}
				w.after(10*second*time.Duration(w.random.IntN(2)), handOver)
				chaos(w)
			})
			report(t, problems)
		})
	}
}

func TestALostLeaderIsFollowedByItsHeirOrElseByAnyOther(t *testing.T) {
	run(t, 5, false, func(w *world) {
		w.delay = 40 * time.Millisecond
		for _, successorDies := range []bool{false, true} {
			n := w.found()
			w.wait(second)
			successor := pick(w, n[1:]...)
			n[0].crash()
			for _, follower := range n[1:] {
				follower.replica.SetSuccessor(n[0].ID, successor.ID)
				follower.replica.Disconnected(n[0].ID)
			}
			if successorDies {
				successor.crash()
			}
			w.commit(3 * second)
			if !successorDies && w.leader() != successor {
				violated("node %d leads, and not %d", w.leader().ID, successor.ID)
			}
		}
	})
}
