package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestLongFetchIsNeitherRestartedNorInTheWay(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		term, before := n[0].replica.hard.Term, n[1].fetches
		w.loss, w.repeats = 0.02, 0.1
		n[1].stuckFetch, n[2].stuckFetch = true, true
		first, next := n[0].propose(), n[0].propose()
		w.wait(2 * time.Minute)
		passed := n[1].read()
		w.await(time.Second, "a read", func() bool { return *passed })
		if *first || n[1].fetches != before+1 || n[1].replica.hard.Term != term {
			violated("acknowledged %t, after %d fetches, in term %d", *first, n[1].fetches-before, n[1].replica.hard.Term)
		}
		n[1].stuckFetch = false
		w.await(2*time.Second, "both entries", func() bool { return *first && *next })
	})
}

func TestFetchGivesWayToASnapshot(t *testing.T) {
	run(t, 3, false, func(w *world) {
		w.retained = 2
		n := w.found()
		n[1].stuckFetch = true
		for range 5 {
			w.commit(second)
		}
		w.await(5*second, "a snapshot", func() bool { return w.snapshots > 0 })
		w.wait(30 * second)
		for _, m := range n[0].replica.Status().Members {
			if m.CatchingUp != (m.ID == n[1].ID) {
				violated("the leader says %+v", m)
			}
		}
		if w.snapshots > 2 {
			violated("the snapshot's fetch began %d times", w.snapshots)
		}
		w.heal(10 * second)
	})
}

func TestLeaderThatLostTheOnlyCopyGivesWay(t *testing.T) {
	run(t, 3, false, func(w *world) {
		leader := w.found()[0]
		leader.propose()
		delete(leader.objects, w.proposed)
		w.await(time.Minute, "another leader", func() bool { return w.leader() != nil && w.leader() != leader })
		if why := leader.replica.Status().LastLoss; why != "no quorum can fetch an entry's objects" {
			violated("the reason given is %q", why)
		}
		w.heal(5 * second)
	})
}

func TestLogStaysBounded(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[1].crash()
		for range 300 {
			w.commit(second)
			w.wait(tick)
			if inMemory, onDisk := len(n[0].replica.entriesFrom(0)), len(n[0].disk.Entries); max(inMemory, onDisk) > 40 {
				violated("%d entries in memory and %d on disk", inMemory, onDisk)
			}
		}
		w.heal(5 * second)
	})
}

func TestPublishingResumesWithinFiveSeconds(t *testing.T) {
	losses := map[string]func(*node){
		"killed": func(n *node) {
			n.crash()
			for _, o := range n.nodes {
				o.soon(n.delay, func() { o.replica.Disconnected(n.ID) })
			}
		},
		"cut off":   func(n *node) { n.isolate(n) },
		"disk full": func(n *node) { n.diskFails = true },
		"deaf": func(n *node) {
			for _, o := range n.nodes {
				n.cut[[2]uint64{o.ID, n.ID}] = true
			}
		},
	}
	for name, lose := range losses {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				took := make(chan time.Duration, *seeds)
				problems, _ := forSeeds(*seeds, size, func(w *world) {
					nodes := w.found()
					w.delay = 20 * time.Millisecond
					w.wait(w.upTo(second))
					for _, n := range nodes[:size/2] {
						lose(n)
					}
					start := w.now
					w.commit(5 * second)
					took <- w.now - start
				})
				report(t, problems)
				var times []time.Duration
				for len(took) > 0 {
					times = append(times, <-took)
				}
				if slices.Sort(times); len(times) > 0 {
					t.Logf("median %v, longest %v", times[len(times)/2], times[len(times)-1])
				}
			})
		}
	}
}

// A loaded machine: every disk takes seconds, and processes freeze for up to one.
func TestSlownessDoesNotDeposeTheLeader(t *testing.T) {
	run(t, 3, false, func(w *world) {
		leader := w.found()[0]
		term := leader.replica.hard.Term
		for range 30 {
			n := pick(w, w.nodes...)
			n.slowDisk, n.paused = 3*second, true
			leader.propose()
			w.wait(w.upTo(second))
			n.resume()
			w.wait(3 * tick)
		}
		if w.leader() != leader || leader.replica.hard.Term != term {
			violated("the leader changed")
		}
	})
}

func TestAFetchThatEndsLateIsNoWordFromTheLeader(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[1].stuckFetch = true
		w.commit(second) // so the other follower has the objects
		w.wait(tick)
		w.isolate(n[0])
		w.wait(silenceTicks * tick * 2 / 3)
		n[1].stuckFetch = false
		w.wait(silenceTicks*tick/3 + 3*tick)
		if n[1].replica.leader == n[0].ID {
			violated("it still follows a silent leader")
		}
	})
}

func TestASnapshotThatHasExpiredIsReplacedAtOnce(t *testing.T) {
	run(t, 3, false, func(w *world) {
		w.retained = 2
		n := w.found()
		n[1].stuckFetch = true
		for range 10 {
			w.commit(second)
			w.wait(second)
		}
		w.wait(5 * second)
		n[1].stuckFetch = false
		w.await(second, "the fetch's failure", func() bool { return n[1].replica.gate.err != nil })
		w.await(second, "a newer snapshot", func() bool { return n[1].replica.hard.Commit == n[0].replica.hard.Commit })
	})
}

func TestTheEntriesThatALeaderInheritsAreFetchedTogether(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[2].crash()
		w.isolate(n[0])
		for range 4 {
			n[0].propose()
		}
		w.wait(3 * second)
		before := n[1].fetches
		clear(w.cut)
		w.await(5*second, "a leader", n[0].replica.leading)
		if fetches := n[1].fetches - before; fetches != 1 {
			violated("it took %d fetches", fetches)
		}
	})
}

func TestEntriesThatQueueBehindASlowFetchGoTogether(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[2].crash()
		n[1].stuckFetch = true
		before := n[1].fetches
		var last *bool
		for range 4 {
			last = n[0].propose()
		}
		w.wait(second)
		n[1].stuckFetch = false
		w.await(second, "the last entry", func() bool { return *last })
		if fetches := n[1].fetches - before; fetches != 2 {
			violated("it took %d fetches", fetches)
		}
	})
}

func TestAFetchThatEndsLateDoesNotBringADeadLeaderBack(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		n[2].crash()
		n[1].stuckFetch = true
		n[0].propose()
		w.wait(second)
		n[1].copyObject(w.proposed)
		n[0].crash()
		w.wait(tick)
		n[1].replica.Disconnected(n[0].ID)
		n[1].stuckFetch = false
		if w.until(second, func() bool { return n[1].replica.leader != 0 }) {
			violated("it follows that leader again")
		}
	})
}

func TestTheShortestOfSeveralOldLogsNamesTheWayOnToo(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		for _, each := range n {
			each.backUp()
			w.commit(second)
			w.wait(second)
		}
		for _, each := range n {
			each.rollBack(each.backups[len(each.backups)-1])
		}
		for _, each := range n {
			each.start()
		}
		w.wait(10 * second)
		for _, each := range n {
			w.expectWaiting(each, "run slipway recover")
		}
	})
}

func TestASnapshotThatTheLogHasLeftBehindIsFollowedAtOnce(t *testing.T) {
	run(t, 3, false, func(w *world) {
		w.retained = 2
		n := w.found()
		n[1].stuckFetch = true
		for range 10 {
			w.commit(second)
			n[1].copyObject(w.proposed)
			w.wait(second)
		}
		w.wait(5 * second)
		n[1].stuckFetch = false
		w.await(2*second, "a newer snapshot", func() bool { return n[1].replica.hard.Commit == n[0].replica.hard.Commit })
	})
}

func TestAnUnprovenLeaderStaysWhileAnyOtherWouldWaitForTheSameFetch(t *testing.T) {
	run(t, 3, false, func(w *world) {
		n := w.found()
		w.commit(second)
		w.wait(second)
		n[0].replica.election.restUntil = 1 << 40 // so that the only proven node doesn't stand
		n[1].crash()
		n[2].crash()
		w.wait(5 * second)
		n[1].reboot()
		n[1].start()
		n[2].stuckFetch = true
		n[2].restartEmpty()
		w.await(10*second, "an election", func() bool { return n[1].replica.leaderState != nil })
		term := n[1].replica.hard.Term
		w.wait(20 * second)
		if n[1].replica.hard.Term != term {
			violated("it gave way, as %s", n[1].replica.Status().LastLoss)
		}
		n[2].stuckFetch = false
		w.commit(2 * second)
	})
}
