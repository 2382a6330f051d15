package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/slipway/internal/testutil/testbug"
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
		w.wait(MarkLifetime)
		if slices.ContainsFunc(nodes, func(n *node) bool { return n.replica.proven() }) {
			violated("a node counts while it may have a mark on another machine")
		}
		w.await(20*second, "a leader", func() bool {
			return slices.ContainsFunc(nodes, func(n *node) bool {
				s := n.replica.Status()
				if s.Leading && !s.Proven {
					violated("node %d begins a leader's duties before it may answer", n.ID)
				}
				return s.Leading
			})
		})
		w.commit(second)
		w.wait(5 * second)
		if nodes[1].replica.proven() {
			violated("a log that lacks a committed entry counts")
		}
	})
}

func TestAnElectionByAllCountsForANodeThatDoubtsItsDisk(t *testing.T) {
	for name, upset := range map[string]func(*node){"restarted again": (*node).stop, "emptied": (*node).wipe} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, false, func(w *world) {
				nodes := w.found()
				nodes[1].stuckFetch = true
				w.commit(second)
				w.wait(second)
				for _, n := range nodes {
					n.stop()
				}
				w.wait(MarkLifetime + second)
				for _, n := range nodes {
					n.start()
				}
				w.wait(20 * second)
				upset(nodes[2])
				nodes[2].start()
				if !nodes[2].replica.proof.suspect() {
					violated("nothing speaks against its disk")
				}
				w.commit(100 * second)
			})
		})
	}
}

func TestKnownANodeThatMissesTheWaitAfterAnElectionByAllCounts(t *testing.T) {
	var fault error
	problem := newWorld(1, 3).play(func(w *world) {
		nodes := w.found()
		nodes[1].stuckFetch = true
		w.commit(second)
		w.wait(second)
		w.cutPower()
		for _, n := range nodes {
			n.start()
		}
		w.wait(20 * second)
		nodes[2].stop()
		w.wait(2 * MarkLifetime)
		nodes[2].start()
		w.wait(100 * second)
		if !nodes[2].replica.proven() {
			fault = errors.New("all have been back for 100 s, and it doesn't count")
			nodes[2].vouch()
		}
		w.commit(10 * second)
	})
	if problem != "" {
		t.Fatal(problem)
	}
	testbug.Known(t, "second-start-beside-a-full-node-never-resumes", fault)
}

func TestKnownPublishingResumesBesideAFullNodeUnderALeaderThatKeptItsMark(t *testing.T) {
	var fault error
	problem := newWorld(1, 3).play(func(w *world) {
		nodes := w.found()
		nodes[1].stuckFetch = true
		w.commit(second)
		w.wait(second)
		for _, n := range nodes[1:] {
			n.reboot()
			n.start()
		}
		w.wait(100 * second)
		if !nodes[2].replica.proven() {
			fault = errors.New("all have been back for 100 s, and the sound follower doesn't count")
			nodes[2].vouch()
		}
		w.commit(10 * second)
	})
	if problem != "" {
		t.Fatal(problem)
	}
	testbug.Known(t, "two-reboots-beside-a-proven-leader-never-resume", fault)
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
				n.rollBack(pick(w, pick(w, n.backups...), pick(w, n.backups...), backup{}))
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

// The election proves the log of a node that was rolled back, but not that it knows what it has shown.
func TestANodeThatCountsByAnElectionLeavesNoMarkAndDoesNotAnswer(t *testing.T) {
	run(t, 3, false, func(w *world) {
		nodes := w.found()
		leader, stuck, restored := nodes[0], nodes[1], nodes[2]
		restored.backUp()
		stuck.stuckFetch = true
		w.commit(second)
		w.wait(second)
		w.cutPower()
		restored.rollBack(restored.backups[0])
		for _, n := range nodes {
			n.start()
		}
		w.wait(20 * second)
		leader.paused = true
		w.await(70*second, "it to count", restored.replica.proven)
		w.wait(second)
		if restored.replica.Status().Proven || restored.mark != nil {
			violated("it answers, or has a mark, before an entry has named it")
		}
		leader.resume()
		w.commit(90 * second)
		w.await(5*second, "it to answer", restored.replica.mayAnswer)
	})
}

func TestANodeThatHasOnlyVotedDoesNotCount(t *testing.T) {
	run(t, 3, false, func(w *world) {
		nodes := w.found()
		restored := nodes[2]
		restored.backUp()
		w.commit(second)
		w.wait(second)
		w.cutPower()
		restored.rollBack(restored.backups[0])
		w.intercept = func(to uint64, e Envelope) bool { return to == restored.ID && e.Message.GetType() == pb.MsgApp }
		for _, n := range nodes {
			n.start()
		}
		w.commit(90 * second)
		w.wait(5 * second)
		w.expectUnproven(restored)
	})
}
