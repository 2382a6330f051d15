package fleet

import (
	"slices"
	"testing"
	"time"
)

func TestPlansStayWhileManyMirrorsAreOverloaded(t *testing.T) {
	w := settledWorld(t, 100)
	overload := func(count int) {
		for i, m := range w.mirrors {
			m.Overloaded = i < count
		}
	}
	slow := w.mirrors[slices.IndexFunc(w.mirrors, func(m *simulated) bool { return m.plan.Share() > 0 })]
	follows := func(m *simulated) bool { return slices.Contains(m.plan.Sources(), slow.URL) }

	overload(30)
	w.run(checkInEvery + time.Second)
	slow.dead = true
	w.run(time.Minute)
	if !slices.ContainsFunc(w.mirrors, follows) {
		t.Error("an overloaded fleet gave up a holder whose check-ins were late")
	}

	overload(15)
	w.run(time.Minute)
	if slices.ContainsFunc(w.mirrors, follows) {
		t.Error("a few mirrors kept the fleet on a dead holder")
	}
}

func TestMirrorsThatAlwaysSayOverloadedCannotKeepPlansForGood(t *testing.T) {
	w := settledWorld(t, 100)
	for _, m := range w.mirrors[:30] {
		m.Overloaded = true
	}
	holder := w.mirrors[slices.IndexFunc(w.mirrors, func(m *simulated) bool { return m.plan.Share() > 0 })]
	w.run(checkInEvery + time.Second)
	holder.dead = true
	w.run(12 * time.Minute)
	if slices.ContainsFunc(w.mirrors, func(m *simulated) bool { return slices.Contains(m.plan.Sources(), holder.URL) }) {
		t.Error("the fleet still follows a dead holder")
	}
}
