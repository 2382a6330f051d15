package replica

import (
	"math"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// pause stops a node for a while, and reports whether that cost an election.
func (w *world) pause(n *node, d time.Duration) (elected bool) {
	term := w.leader().replica.hard.Term
	n.paused = true
	w.wait(d)
	n.resume()
	w.wait(second)
	return n.replica.hard.Term != term
}

// timeFailover freezes the leader, and returns how long the others take to have another.
func (w *world) timeFailover() time.Duration {
	old, began := w.leader(), w.now
	old.paused = true
	defer old.resume()
	w.await(10*second, "a new leader", func() bool { return w.leader() != nil && w.leader() != old })
	return w.now - began
}

// foundAndWarmUp returns the nodes, the leader first, once they have seen even heartbeats and know of a successor.
func (w *world) foundAndWarmUp() []*node {
	n := w.found()
	w.wait(2 * warmUpTicks * tick)
	for _, each := range n {
		each.replica.SetSuccessor(n[0].ID, n[1].ID)
	}
	return n
}

func TestASilentLeaderIsSoonReplacedIfItsHeartbeatsWereEven(t *testing.T) {
	run(t, 3, false, func(w *world) {
		w.foundAndWarmUp()
		if took := w.timeFailover(); took > 8*tick {
			violated("it took %v", took)
		}
	})
}

func TestAFollowerThatIsSlowerToMissTheLeaderStillAnswersTheFirstCandidate(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.foundAndWarmUp()
		n[2].replica.peer(n[0].ID).patience.raise(n[2].replica.now, briskTicks+3)
		if took := w.timeFailover(); took > (briskTicks+4)*tick {
			violated("it took %v", took)
		}
	})
}

func TestOneNodesPauseMakesAllPatientForAWhile(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.foundAndWarmUp()
		w.pause(n[2], 6*tick)
		if !n[0].replica.Status().Members[n[2].ID-1].Uneven {
			violated("the leader takes the heartbeats for even")
		}
		for range 10 {
			if w.pause(n[0], 12*tick) {
				violated("a pause that is shorter than the longest timeout cost an election")
			}
		}
		w.wait(silenceTicks * calmTicks * tick)
		if took := w.timeFailover(); took > 8*tick {
			violated("after a long calm it took %v", took)
		}
	})
}

// Pauses come twice a second, and their lengths have a long tail, as on a host that is short of CPU.
func TestAStarvedOriginHasNoMoreElectionsThanWithTheLongestTimeout(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		term := n[0].replica.hard.Term
		for range 200 {
			victim := pick(w, n...)
			victim.paused = true
			w.wait(min(time.Duration(float64(tick)/math.Pow(w.random.Float64(), 0.9)), (silenceTicks-3)*tick))
			victim.resume()
			w.wait(2 * tick)
		}
		if elections := n[0].replica.hard.Term - term; elections > 0 {
			violated("there were %d elections", elections)
		}
	})
}

func TestOneFollowersLossyLinkDoesNotHoldUpAnElection(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.foundAndWarmUp()
		n[2].replica.peer(n[0].ID).patience.raise(n[2].replica.now, silenceTicks)
		if took := w.timeFailover(); took > (secondedTicks+2)*tick {
			violated("it took %v", took)
		}
	})
}

func TestANodeThatIsCutOffFromTheLeaderShortensNobodysPatience(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.foundAndWarmUp()
		n[2].replica.peer(n[0].ID).patience.raise(n[2].replica.now, silenceTicks)
		w.withhold(func(from, to *node, _ pb.MessageType) bool { return from == n[0] && to == n[1] })
		w.wait(2 * second)
		term := n[2].replica.hard.Term
		for range 5 {
			if w.pause(n[0], 12*tick); n[2].replica.hard.Term != term {
				violated("a pause that is shorter than the longest timeout cost an election")
			}
		}
	})
}
