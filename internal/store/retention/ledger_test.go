package retention

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const period = 48 * time.Hour

// Real time passes, and the ledger hears of some of it, late.
func TestNoVersionExpiresEarlyOrOutlivesItsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ledger Ledger
		var now, uncounted time.Duration
		newest, superseded := uint64(0), map[uint64]time.Duration{}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) {
				passed := time.Duration(rapid.IntRange(0, 30).Draw(t, "hours")) * time.Hour
				now, uncounted = now+passed, uncounted+passed
			},
			"restart": func(*rapid.T) { uncounted = 0 },
			"tick":    func(*rapid.T) { ledger.Advance(uncounted); uncounted = 0 },
			"publish": func(*rapid.T) { superseded[newest] = now; newest++; ledger.Add(newest, period) },
			"read":    func(t *rapid.T) { ledger.Hold(rapid.Uint64Range(0, newest).Draw(t, "version")) },
			"": func(t *rapid.T) {
				for _, version := range ledger.Due() {
					if version == newest || now-superseded[version] < period {
						t.Fatalf("version %d is due %v after it was superseded", version, now-superseded[version])
					}
					ledger.Remove(version)
				}
				for _, term := range ledger.Terms {
					if left := term.Deadline - ledger.Now; left > period {
						t.Fatalf("version %d has %v left", term.Version, left)
					}
				}
			},
		})
	})
}

func TestReadersHoldAVersionForTwiceItsRetentionAtMost(t *testing.T) {
	for readFor, want := range map[time.Duration]time.Duration{
		0:              period,
		40 * time.Hour: period,
		60 * time.Hour: 64 * time.Hour,
		Forever:        2 * period,
	} {
		var ledger Ledger
		ledger.Add(1, period)
		ledger.Add(2, period)
		for ledger.Advance(0); !slices.Contains(ledger.Due(), 1); ledger.Advance(RenewEvery(period)) {
			if ledger.Now < readFor {
				ledger.Hold(1)
			}
		}
		if ledger.Now != want {
			t.Errorf("read for %v, it expired after %v; want %v", readFor, ledger.Now, want)
		}
	}
}
