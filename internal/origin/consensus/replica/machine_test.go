package replica

import "testing"

func TestALargeSnapshotIsTakenSeldomUnlessAFollowerNeedsIt(t *testing.T) {
	problem := newWorld(1, 3).play(func(w *world) {
		w.retained, w.padding = 2, 10<<20
		n := w.found()
		w.commit(second)
		n[1].crash()
		taken := map[uint64]bool{}
		for range 16 {
			w.commit(second)
			w.wait(second)
			taken[n[0].replica.machine.snapshotIndex] = true
		}
		if len(taken) > 3 {
			violated("the leader took %d snapshots in 16 s", len(taken))
		}
		n[1].start()
		w.await(3*second, "a snapshot whose objects are there", func() bool { return n[1].replica.hard.Commit == n[0].replica.hard.Commit })
	})
	if problem != "" {
		t.Error(problem)
	}
}
