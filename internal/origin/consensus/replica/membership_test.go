package replica

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// addLearners has the leader admit nodes that have yet to start.
func (w *world) addLearners(count int) (added []*node) {
	for range count {
		n := w.addNode()
		must(w.leader().replica.AddMember(n.Member, nil))
		w.commit(second)
		added = append(added, n)
	}
	w.wait(tick)
	return added
}

func TestASoleVoterOnABackupWaitsForASilentNewcomer(t *testing.T) {
	for _, backedUp := range []string{"before the add", "before the promotion"} {
		t.Run(backedUp, func(t *testing.T) {
			run(t, 1, true, func(w *world) {
				founder := w.found()[0]
				founder.backUp()
				joiner := w.addLearners(1)[0]
				if backedUp == "before the promotion" {
					founder.backUp()
				}
				joiner.start()
				w.await(5*second, "its vote", func() bool { return founder.replica.isVoter(joiner.ID) })
				w.commit(second)
				w.isolate(joiner)
				founder.restoreLastBackup()
				w.expectUnproven(founder)
				w.expectWaiting(founder, "waiting for node 2")
				w.heal(5 * second)
			})
		})
	}
}

func TestAVouchEndsASoleVotersWaitForAMemberThatNeverStarted(t *testing.T) {
	run(t, 1, false, func(w *world) {
		founder := w.found()[0]
		w.addLearners(1)
		founder.crash()
		founder.start()
		w.commit(5 * second)

		founder.reboot()
		founder.start()
		w.expectUnproven(founder)
		if offered := founder.replica.Status().Vouchable; len(offered) != 1 {
			violated("the status offers a vouch for %v", offered)
		}
		founder.vouch()
		w.commit(5 * second)
	})
}

func TestTwoMembersThatNeverStartedBlockNobody(t *testing.T) {
	forSizes(t, func(w *world) {
		voters := w.found()
		learners := w.addLearners(2)
		for _, n := range voters {
			n.reboot()
			n.start()
		}
		w.commit(5 * second)
		w.heal(5 * second)
		for _, n := range learners {
			w.await(5*second, "its vote", func() bool { return voters[0].replica.isVoter(n.ID) })
		}
	})
}

// A laggard and two backups all know of two learners. Had both become voters, the
// backups would be a minority, and the three could not tell that from a power cut.
func TestTwoLearnersDoNotBothGetVotesBehindAVotersBack(t *testing.T) {
	for _, laggardKnows := range []int{0, 1} {
		t.Run(fmt.Sprint("promotions that it holds=", laggardKnows), func(t *testing.T) {
			run(t, 3, false, func(w *world) {
				n := w.found()
				leader, laggard := n[0], n[2]
				learners := w.addLearners(2)
				n[0].backUp()
				n[1].backUp()
				promotion := leader.replica.lastIndex() + 2 // after the learner's boot
				w.intercept = func(to uint64, e Envelope) bool {
					if laggardKnows == 0 {
						return to == laggard.ID
					}
					return to == laggard.ID && e.Commit >= promotion
				}
				for _, learner := range learners {
					learner.start()
					w.wait(5 * second)
				}
				if got := len(leader.replica.otherVoters()) + 1; got != 4+laggardKnows {
					violated("there are %d voters", got)
				}
				w.commit(second)
				if laggardKnows == 0 {
					w.isolate(laggard)
					w.wait(2 * second)
					w.expectWaiting(leader, "gets its vote when "+describe(laggard.Member))
				} else {
					w.intercept = nil
					w.isolate(n...)
					n[0].restoreLastBackup()
					n[1].restoreLastBackup()
					laggard.reboot()
					laggard.start()
					w.expectUnproven(laggard)
				}
				w.heal(10 * second)
				w.await(5*second, "five voters", func() bool { return len(leader.replica.otherVoters()) == 4 })
			})
		})
	}
}

func TestLearnersThatAreAddedBesideADeadVoterGetTheirVotes(t *testing.T) {
	forSizes(t, func(w *world) {
		alive, _ := w.loseMinority()
		for _, n := range w.addLearners(2) {
			n.start()
			w.await(5*second, "its vote", func() bool { return alive[0].replica.isVoter(n.ID) })
		}
	})
}

func TestARemovalDoesNotCountAFollowerThatIsStuck(t *testing.T) {
	faults := map[string]func(w *world, n *node){
		"its fetch hangs":        func(_ *world, n *node) { n.stuckFetch = true },
		"it can't write its log": func(_ *world, n *node) { n.diskFull = true },
		"entries don't reach it": func(w *world, n *node) {
			w.withhold(func(_, to *node, kind pb.MessageType) bool { return to == n && kind == pb.MsgApp })
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			run(t, 3, false, func(w *world) {
				n := w.found()
				fault(w, n[1])
				w.commit(second)
				w.wait(2 * second)
				if n[0].replica.RemoveMember(n[2].ID, func(any, error) {}) == nil {
					violated("removed the only other voter that works")
				}
				w.heal(5 * second)
				w.wait(2 * tick)
				must(w.leader().replica.RemoveMember(n[2].ID, func(any, error) {}))
				w.commit(second)
			})
		})
	}
}

func TestARemovalDoesNotCountAFollowerThatHasJustStopped(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[1].stop()
		w.wait(tick)
		n[0].replica.Disconnected(n[1].ID)
		if got := n[0].replica.Status().Members[n[1].ID-1]; got.Reachable {
			violated("the status has %+v", got)
		}
		if n[0].replica.RemoveMember(n[2].ID, func(any, error) {}) == nil {
			violated("removed the only other voter that runs")
		}
	})
}
