//go:build !race

package retention

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// troubles are things that happen to a world, ahead of each gap.
var troubles = map[string]func(*world){
	"none": func(*world) {},
	"kills": func(w *world) {
		if w.now%(5*time.Hour) == 0 {
			w.kill()
		}
	},
	"clock jumps": func(w *world) {
		w.clockError = []time.Duration{0, 10 * day, 0, -10 * day}[w.now/(day/2)%4]
	},
}

func inDays(d time.Duration) float64 { return float64(d) / float64(day) }

func TestFirstCopyEndsNearItsFloor(t *testing.T) {
	// The floor ignores what changes meanwhile, which at 0.5 Mbit/s is as much again as the tree.
	for mbit, limit := range map[float64]float64{37: 1.01, 10: 1.01, 2: 1.03, 1: 1.06, 0.5: 1.155} {
		for name, trouble := range troubles {
			t.Run(fmt.Sprint(mbit, " Mbit, ", name), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, mbit)
				if w.before = trouble; !w.firstCopy() {
					t.Fatal("it never ended")
				}
				first, bytes := w.served[0], float64(w.fetched)/treeBytes
				took := float64(first.at) / float64(w.floor())
				t.Logf("%.2f days, %.3f of the floor, %.3f of the tree, %d jumps, %.0f h old", inDays(first.at), took, bytes, w.jumps, first.age.Hours())
				if took > limit || bytes > limit {
					t.Errorf("over %v", limit)
				}
			})
		}
	}
}

func TestMirrorKeepsUpAfterItsFirstCopy(t *testing.T) {
	t.Parallel()
	for _, mbit := range []float64{37, 2} {
		w := newWorld(t, mbit)
		w.firstCopy()
		if !w.runUntil(3*day, func() bool { return w.mirror.newest == w.origin.newest }) {
			t.Fatalf("at %v Mbit/s it never caught up", mbit)
		}
		from := len(w.served)
		if w.run(day); len(w.served)-from != int(day/gap) {
			t.Errorf("at %v Mbit/s it then served %d versions in a day", mbit, len(w.served)-from)
		}
	}
}

// longestWait is the most time that passed without a new version.
func (w *world) longestWait() (longest time.Duration) {
	for i, a := range append(w.served[1:], arrival{at: w.now}) {
		longest = max(longest, a.at-w.served[i].at)
	}
	return longest
}

func TestMirrorSlowerThanEachPublishKeepsCompletingVersions(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0.5)
	w.indexBytes = 20e6 // alone more than a gap's worth
	w.firstCopy()
	w.run(20 * day)
	t.Logf("%d versions in 20 days, at most %.0f h apart", len(w.served)-1, w.longestWait().Hours())
	if w.longestWait() > 2*period {
		t.Fail()
	}
}

// busyEvenings leaves a tenth of the link for three hours a day.
func busyEvenings(mbit float64) func(*world) {
	return func(w *world) {
		if w.mbit = mbit; w.now%day >= 21*time.Hour {
			w.mbit /= 10
		}
	}
}

func TestSlowSpellDoesNotCostTheTarget(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 15)
	w.before = busyEvenings(15)
	if w.firstCopy(); w.jumps > 0 {
		t.Errorf("%d jumps from a target that was in reach", w.jumps)
	}
}

func TestDowntimeCostsOnlyItsOwnTime(t *testing.T) {
	t.Parallel()
	const away = 5 * day
	for name, down := range map[string]func(*world) *bool{
		"mirror": func(w *world) *bool { return &w.mirrorDown },
		"origin": func(w *world) *bool { return &w.originDown },
	} {
		w := newWorld(t, 10)
		w.before = func(w *world) { *down(w) = w.now%(8*day) >= 3*day }
		w.firstCopy()
		took := float64(w.served[0].at-away) / float64(w.floor())
		if t.Logf("%s away for five days: %.3f of the floor besides", name, took); took > 1.05 {
			t.Fail()
		}
		w.run(10 * day) // the books check every expiry, through a second absence
		if len(w.mirror.Terms) < 2 || w.mirror.Terms[0].Version == w.served[0].version {
			t.Errorf("%s away: the mirror retains %d versions", name, len(w.mirror.Terms))
		}
	}
}

// mistake gives every other package new content of the given size, or deletes
// it if that is 0, and reverts that half a day later.
func (w *world) mistake(size uint64) {
	w.run(6*time.Hour - w.now%(6*time.Hour))
	right := slices.Clone(w.files)
	for i := 1; i < len(w.files); i += 2 {
		w.files[i] = file{&content{size: size}, w.stamp}
	}
	w.run(day / 2)
	for i := 1; i < len(w.files); i += 2 {
		w.files[i] = file{right[i].content, w.stamp}
	}
}

func TestRevertedMistakeIsNotFetchedToItsEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	w.firstCopy()
	w.run(day)
	w.mistake(packageBytes)
	reverted := w.origin.newest
	if !w.runUntil(2*time.Hour, func() bool { return w.mirror.newest > reverted }) {
		t.Error("the mirror is still fetching the mistake")
	}
}

func TestRevertedMistakeDoesNotUndoAFirstCopy(t *testing.T) {
	t.Parallel()
	for _, size := range []uint64{0, packageBytes} {
		w := newWorld(t, 1)
		w.run(20 * day)
		w.mistake(size)
		w.firstCopy()
		if t.Logf("%.1f days", inDays(w.served[0].at)); w.served[0].at > w.floor()*108/100 {
			t.Fail()
		}
	}
}

// An import gives every file one stamp, and those that change just after it are the likeliest to change again.
func TestFirstCopyOfAFreshImportEndsNearItsFloor(t *testing.T) {
	t.Parallel()
	for mbit, limit := range map[float64]float64{1: 1.08, 0.5: 1.17} {
		w := newWorld(t, mbit)
		for i := range w.files {
			w.files[i].stamp = w.stamp
		}
		w.firstCopy()
		took := float64(w.served[0].at) / float64(w.floor())
		if t.Logf("%v Mbit/s: %.2f days, %.3f of the floor", mbit, inDays(w.served[0].at), took); took > limit {
			t.Fail()
		}
	}
}
