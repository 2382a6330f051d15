package replica

import (
	"testing"
	"time"
)

// failSyncs has a leader's append get as far as the cache and fail. The leader then steps
// down, and the rewrites that follow aim at a later term and change nothing.
func (w *world) failSyncs(leader *node) {
	leader.diskFull = true
	leader.propose()
	w.await(second, "the append", func() bool { return leader.writing != nil })
	cached := *leader.writing
	leader.write(cached)
	w.await(10*second, "a rewrite that goes further", func() bool {
		return leader.writing == nil && leader.mark.To != cached.To
	})
}

func TestARestartAfterFailedSyncsNeedsOnlyAMajority(t *testing.T) {
	run(t, 3, false, func(w *world) {
		nodes := w.found()
		w.failSyncs(nodes[0])
		nodes[0].crash()
		nodes[1].crash()
		nodes[0].diskFull = false
		nodes[0].start()
		w.commit(5 * second)
	})
}

func TestACopyOfAFailedWriteIsOldOnceAnotherSucceeds(t *testing.T) {
	run(t, 3, false, func(w *world) {
		patient := w.found()[0]
		w.failSyncs(patient)
		copied := patient.disk
		patient.diskFull = false
		w.await(5*second, "a write that succeeds", func() bool { return patient.replica.disk.err == nil })
		for range 100 {
			if evidence, _ := patient.mark.Check(copied); evidence.Marked {
				violated("the copy passes for the disk at %+v", patient.disk.Position())
			}
			w.nodes[w.random.IntN(len(w.nodes))].propose()
			w.wait(time.Millisecond)
		}
	})
}
