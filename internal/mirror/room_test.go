package mirror

import (
	"testing"
	"time"
)

// fillWithRetained leaves a mirror on version 2 and short of room for 3 until 1 expires.
func fillWithRetained(t *testing.T, u *upstream) (Config, *running) {
	u.retention = time.Hour
	c := u.config()
	c.DiskLimit = smallDisk
	m := start(t, c)
	m.await(u.publish(files{"a": noise(1, 3<<20)}))
	m.await(u.publish(files{"a": noise(2, 2<<20)}))
	u.publish(files{"b": noise(3, 5<<19), "a": nil})
	m.awaitFull()
	return c, m
}

func TestAFullMirrorKeepsATargetThatWillFit(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				c, m := fillWithRetained(t, u)
				newest := u.publish(files{"c": noise(4, 3<<20)}) // which fits beside 3, but never beside 2
				if restart {
					time.Sleep(5 * time.Minute)
					m.stop()
					m = start(t, c)
				}
				time.Sleep(3 * u.retention)
				m.await(newest)
			})
		})
	}
}

func TestAFullMirrorTakesALargerVersionThatItStillHolds(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		_, m := fillWithRetained(t, u)
		m.awaitSlowly(u.publish(files{"a": noise(1, 3<<20), "b": nil}))
	})
}

func TestAFullMirrorCountsNoRoomForCopiesOfWhatItServes(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		_, m := fillWithRetained(t, u)
		served := noise(2, 2<<20)
		m.awaitSlowly(u.publish(files{"b": nil, "a": served, "copy": served, "other/copy": served}))
	})
}
