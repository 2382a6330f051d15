package mirror

import (
	"testing"
	"time"
)

func TestAReloadChangesEachLimit(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = 1 << 20
		content := noise(1, 2_000_000)
		u.publish(files{"f": content})
		m := start(t, c)
		eventually(t, "the disk limit", func() bool { return m.status().DiskFull })

		c.DiskLimit = 0
		c.DownloadLimit = 100_000
		c.UploadLimit = 50_000
		m.Reload(t.Context(), c)
		m.await(1)
		began := time.Now()
		m.await(u.publish(files{"g": noise(2, 2_000_000)}))
		if took := time.Since(began); took < 19*time.Second {
			t.Errorf("the next version took %v", took)
		}
		m.Reload(t.Context(), Config{}) // a mistake changes nothing
		c.UploadLimit = 1               // a write would wait for minutes, whatever limit came next
		if m.reload(c) == nil {
			t.Fatal("a byte a second was accepted")
		}
		began = time.Now()
		m.expect("/v/2/f", 200, content)
		if took := time.Since(began); took < 39*time.Second {
			t.Errorf("a download took %v", took)
		}
	})
}

func TestAPlannedStopLeavesTheListAndAStartRejoinsIt(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		listed := func() int {
			return len(must(must(f.Repo.Chain()).OpenMirrors(must(f.Nodes[0].Reader().Mirrors(t.Context())))).Mirrors)
		}
		f.relays[0].stop()
		time.Sleep(3 * time.Second) // a tenth of the silence that unlists a mirror
		if got := listed(); got != topRelays-1 {
			t.Errorf("%d mirrors are listed", got)
		}
		f.relays[0].start(t)
		eventually(t, "it to be listed again", func() bool { return listed() == topRelays })
	})
}
