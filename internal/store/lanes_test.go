package store

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestUpkeepWaitsForAChangeThatIsArrivingButNotForLong(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		s := open(t, usual(plainFS()))
		defer func() { check(t, s.Close()) }()
		wantWait := func(want time.Duration) {
			t.Helper()
			if began := time.Now(); !s.lanes.awaitLull(t.Context()) || time.Since(began) != want {
				t.Errorf("it waited %v, not %v", time.Since(began), want)
			}
		}
		wantWait(0)
		check(t, s.Put(object.New(noise(1, 100))))
		wantWait(5 * time.Second)
		time.AfterFunc(1500*time.Millisecond, func() { check(t, s.Sync()) })
		wantWait(2 * time.Second)
	})
}
