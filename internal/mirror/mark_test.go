package mirror

import (
	"log/slog"
	"os"
	"testing"
)

func TestAnUpgradedMirrorGivesLatestThoughTheOriginIsDown(t *testing.T) {
	marks := map[string]string{"first form": "2", "0.7.0": "2 1 0", "0.7.0 with a pledge": "2 1 1", "0.8.0": "2 1"}
	for release, mark := range marks {
		t.Run(release, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				c := u.config()
				m := start(t, c)
				m.await(u.publish(files{"file": {1}}))
				m.await(u.publish(files{"file": {2}}))
				m.stop()
				check(t, os.WriteFile(m.floor.mark, []byte(mark), 0o600))
				u.refuse()
				start(t, c).expect("/latest", 200, []byte("2\n"))
			})
		})
	}
}

func TestAMarkKeepsThatNoWitnessWasTold(t *testing.T) {
	data, log := t.TempDir(), slog.New(slog.DiscardHandler)
	f := openFloor("key", data, log)
	f.bound(2)
	f.noteHeld(2)
	if f = openFloor("key", data, log); f.version.Load() != 2 || f.told.Load() != 0 {
		t.Errorf("the floor is %d, and witnesses know of %d; want 2 and 0", f.version.Load(), f.told.Load())
	}
}
