package fleetsim

import (
	"slices"
	"testing"
	"time"
)

// besideVersions spreads a stage while a version of 2 kB comes so often. It returns those versions' lags too.
func besideVersions(f *Fleet, bytes int, every time.Duration) (stage, versions Result) {
	first := len(f.versions)
	f.every(every, func() { f.Publish(2000) })
	stage = f.SpreadStage(bytes, 30*time.Second)
	for _, m := range f.mirrors {
		for i, at := range m.switches[first-1:] {
			versions.Lags = append(versions.Lags, at-f.versions[first+i].published)
		}
	}
	slices.Sort(versions.Lags)
	return stage, versions
}

func TestAStageSpreadsBesideFrequentVersions(t *testing.T) {
	for _, every := range []time.Duration{100 * ms, 400 * ms} {
		t.Run(every.String(), func(t *testing.T) {
			bothWays(t, func(t *testing.T, noShreds bool) {
				f := settledWith(t, slices.DeleteFunc(Internet(40), func(s Spec) bool { return s.Link < Fast }), noShreds)
				stage, versions := besideVersions(f, longCopy/2, every)
				expect(t, stage, 12*time.Second, seedCopies+0.5) // beside few versions it takes 9 to 10 s
				if versions.Lag(0.5) > 500*ms || versions.Lag(1) > 2*time.Second {
					t.Errorf("the versions took %v, and at worst %v", versions.Lag(0.5), versions.Lag(1))
				}
			})
		})
	}
}
