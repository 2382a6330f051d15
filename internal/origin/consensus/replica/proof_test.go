package replica

import (
	"fmt"
	"slices"
	"testing"
)

func (n *node) restoreLastBackup() {
	n.reboot()
	n.rollBack(n.backups[len(n.backups)-1])
	n.start()
}

func (w *world) expectUnproven(n *node) {
	w.wait(10 * second)
	if n.replica.proven() {
		violated("node %d is proven", n.ID)
	}
}

// loseMinority kills as many followers as the cluster can spare, and returns
// those and the rest.
func (w *world) loseMinority() (alive, dead []*node) {
	nodes := w.found()
	alive = nodes[:majorityOf(len(nodes))]
	dead = nodes[len(alive):]
	for _, n := range dead {
		n.crash()
	}
	w.wait(2 * second)
	w.commit(second)
	w.wait(tick)
	return alive, dead
}

func forSizes(t *testing.T, script func(*world)) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { run(t, size, false, script) })
	}
}

func TestAMarkDoesNotProveTheStore(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		patient := n[1]
		patient.rollBack(backup{disk: patient.disk})
		patient.stuckFetch = true
		patient.start()
		w.expectUnproven(patient)

		// It needs no quorum to refill its store, only a peer that has the objects.
		n[0].crash()
		patient.stuckFetch = false
		w.commit(5 * second)
	})
}

func TestAnEntryWhoseOnlyCopyIsLostBlocksNobody(t *testing.T) {
	forSizes(t, func(w *world) {
		n := w.found()
		w.isolate(n[0])
		for range 1 + w.random.IntN(3) { // only the last is lost
			n[0].propose()
		}
		w.wait(tick)
		for _, each := range n {
			each.reboot()
		}
		delete(n[0].objects, w.proposed)
		n[0].rollBack(backup{disk: n[0].disk, objects: n[0].objects})
		w.heal(5 * second)
	})
}

func TestPlannedRebootsAtABareMajorityResumeAfterAVouch(t *testing.T) {
	forSizes(t, func(w *world) {
		alive, _ := w.loseMinority()
		for _, n := range slices.Concat(alive, alive) {
			n.stop()
			n.reboot()
			w.wait(w.upTo(60 * second))
			n.start()
			w.expectUnproven(n)
			if got := n.replica.Status().Vouchable; !slices.Equal(got, []Member{n.Member}) {
				violated("the status offers a vouch for %v", got)
			}
			n.vouch()
			w.commit(5 * second)
		}
	})
}

func TestPlannedStopsKeepTheirMarks(t *testing.T) {
	forSizes(t, func(w *world) {
		nodes := w.found()
		firstMarkEnds := w.now + MarkLifetime
		for _, n := range nodes {
			n.stop()
			if n == nodes[0] {
				w.commit(5 * second)
			}
			w.wait(min(w.upTo(20*second), firstMarkEnds-w.now))
		}
		majority := nodes[:majorityOf(len(nodes))]
		for range 2 { // the second stop is at a bare majority
			for _, n := range majority {
				n.start()
			}
			w.commit(5 * second)
			for _, n := range majority {
				n.stop()
				w.wait(w.upTo(second))
			}
		}
	})
}

// A node that saw another stop, and has been cut off since, knows nothing of
// what that one went on to promise.
func TestANodeThatWasCutOffProvesNoOldDisk(t *testing.T) {
	for _, proof := range []string{"mark", "vouch"} {
		t.Run(proof, func(t *testing.T) {
			run(t, 3, true, func(w *world) {
				alive, dead := w.loseMinority()
				cutOff, n, absent := alive[0], alive[1], dead[0]
				n.stop()
				w.isolate(cutOff)
				if proof == "vouch" {
					n.reboot()
				}
				n.start()
				n.vouch()
				absent.start()
				w.commit(10 * second)
				absent.crash()
				n.restoreLastBackup()
				clear(w.cut)
				w.expectUnproven(n)
				w.heal(5 * second)
			})
		})
	}
}

func TestAVouchEndsTheWaitAfterAPowerCut(t *testing.T) {
	forSizes(t, func(w *world) {
		alive, _ := w.loseMinority()
		for _, n := range alive {
			n.reboot()
			n.start()
		}
		w.expectUnproven(alive[0])
		if got := alive[0].replica.Status().Vouchable; len(got) != len(alive) {
			violated("the status offers a vouch for %v", got)
		}
		for _, n := range alive {
			n.vouch()
		}
		w.commit(5 * second)
		w.heal(5 * second)
	})
}

func TestAVouchIsRefusedForADiskKnownToBeOld(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()[1]
		n.backUp()
		w.commit(second)
		w.wait(tick)
		w.isolate(n)
		refuses := func(what string) {
			n.start()
			if n.replica.Vouch() == nil {
				violated("vouched for %s", what)
			}
			n.crash()
		}
		n.rollBack(n.backups[0])
		refuses("a disk that is behind its mark")
		refuses("the same, at the next start")
		n.reboot()
		n.wipe()
		refuses("an empty disk")
	})
}

func TestAMajorityThatKnowsItsDisksAreOldElectsNobody(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			run(t, size, true, func(w *world) {
				nodes := w.found()
				for _, n := range nodes {
					n.trusted = true // so that only its mark stops a sole voter
					n.backUp()
				}
				w.commit(second)
				w.wait(tick)
				for _, n := range nodes {
					n.crash()
					n.backUp()
					n.rollBack(n.backups[0])
				}
				for range 2 { // a restart of the processes changes nothing
					for _, n := range nodes {
						n.crash()
						n.start()
					}
					w.wait(10 * second)
					w.expectWaiting(nodes[0], "slipway recover")
				}
				for _, n := range nodes {
					n.rollBack(n.backups[1])
				}
				w.heal(5 * second)
			})
		})
	}
}

func TestAMemberThatNeverStartedBlocksNobody(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			run(t, size, false, func(w *world) {
				nodes := w.found()
				must(nodes[0].replica.AddMember(w.addNode().Member, nil))
				w.commit(second)
				for _, n := range nodes {
					n.reboot()
					n.start()
				}
				w.commit(5 * second)
			})
		})
	}
}

// Three became five behind a laggard's back, and two of the five were rolled back.
func TestTwoSilentNewcomersAreWaitedFor(t *testing.T) {
	run(t, 3, true, func(w *world) {
		n := w.found()
		n[0].backUp()
		n[1].backUp()
		n[2].crash()
		for range 2 {
			joiner := w.addNode()
			joiner.start()
			must(n[0].replica.AddMember(joiner.Member, nil))
			w.await(5*second, "its vote", func() bool { return n[0].replica.isVoter(joiner.ID) })
		}
		w.commit(second)
		w.isolate(n...)
		n[0].restoreLastBackup()
		n[1].restoreLastBackup()
		n[2].start()
		w.wait(10 * second)
		w.expectWaiting(n[2], "waiting for node 4")
		w.heal(10 * second)
	})
}

// The founder of a cluster of one gets a new disk, and still has its first config.
func TestAFounderWithAStaleListHearsTheOthersFirst(t *testing.T) {
	run(t, 1, false, func(w *world) {
		founder := w.found()[0]
		for range 2 {
			joiner := w.addNode()
			joiner.start()
			must(founder.replica.AddMember(joiner.Member, nil))
			w.await(5*second, "its vote", func() bool { return founder.replica.isVoter(joiner.ID) })
		}
		w.commit(second)
		founder.reboot()
		founder.wipe()
		listed := w.listed
		w.listed = listed[:1]
		founder.start()
		w.listed = listed
		w.heal(10 * second)
	})
}

// Every member is a quorum, but one of them has hours of fetching ahead.
func TestAVouchSparesTheWaitForANewDisk(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		for range 40 { // so that the log is compacted
			w.commit(second)
			w.wait(tick)
		}
		for _, each := range n {
			each.reboot()
		}
		n[2].wipe()
		n[2].stuckFetch = true
		for _, each := range n {
			each.start()
		}
		w.expectUnproven(n[0])
		for _, each := range n {
			if got := each.replica.Status().Vouchable; len(got) != 2 || slices.Contains(got, n[2].Member) {
				violated("node %d offers a vouch for %v", each.ID, got)
			}
		}
		n[0].vouch()
		n[1].vouch()
		w.commit(5 * second)
	})
}

// A commit index whose sync failed can be read back until the power is cut.
func TestTheLogIsWrittenAgainBeforeItIsReplayed(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()[1]
		n.crash()
		n.diskFails = true
		n.start()
		w.wait(5 * second)
		if n.replica.machine.applied > 0 || n.replica.Replaying() {
			violated("on a failing disk it has applied %d entries, or holds up its start", n.replica.machine.applied)
		}
		n.diskFull = true
		w.await(second, "it to answer from a full disk", n.replica.proven)
		w.heal(5 * second)
	})
}

func TestAVouchIsRefusedForAnEmptyDiskThatHasBegunToFill(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()[1]
		n.reboot()
		n.wipe()
		n.stuckFetch = true
		n.start()
		w.await(5*second, "an entry", func() bool { return n.synced.Position().LastIndex > 0 })
		n.reboot()
		n.start()
		if n.replica.Vouch() == nil {
			violated("vouched for a log that ends at %d", n.replica.lastIndex())
		}
		w.heal(5 * second)
	})
}

func TestAnUnprovenNodeLetsAProvenMajorityElectOneOfTheirOwn(t *testing.T) {
	run(t, 3, false, func(w *world) {
		nodes := w.found()
		w.wait(second)
		slow := w.nodes[0] // which wins a tie
		for _, n := range nodes {
			n.crash()
		}
		slow.reboot()
		slow.start()
		w.wait(10 * second)
		for _, n := range nodes {
			n.start()
		}
		w.await(3*second, "a leader", func() bool {
			return slices.ContainsFunc(nodes, func(n *node) bool { return n.replica.leaderState != nil })
		})
		if slow.replica.leaderState != nil {
			violated("the unproven node leads")
		}
	})
}

func TestADiskThatFitsItsMarkButKnowsOfFewerCommitsDoesNotAnswer(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()[2]
		w.commit(second)
		w.wait(second)
		n.stop()
		earlier := n.backups[0]
		earlier.disk.Commit--
		n.rollBack(earlier)
		w.intercept = func(to uint64, _ Envelope) bool { return to == n.ID }
		for range 2 {
			n.crash()
			n.start()
			w.await(5*second, "it to count", n.replica.proven)
			if n.replica.Status().Proven {
				violated("it answers")
			}
		}
		w.intercept = nil
		w.await(5*second, "it to answer", n.replica.mayAnswer)
	})
}
