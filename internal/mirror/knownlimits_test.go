package mirror

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAMirrorThatSharesItsKeyServesThoughItStartsBehind(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		twin := &volunteer{settings: f.leaves[0].settings}
		twin.settings.Data = t.TempDir()
		twin.settings.DiskLimit = 1e6 + 4*payload
		twin.start(t).await(1)
		twin.stop()
		f.leaves[0].await(f.Publish(map[string]string{"large": string(noise(9, 5*payload))}))
		time.Sleep(time.Minute)
		var fault error
		if status, _ := twin.start(t).get("/latest"); status != http.StatusOK {
			fault = fmt.Errorf("/latest gives %d", status)
		}
		testbug.Known(t, "new-shared-key-blanks-slower-mirror", fault)
	})
}

func TestKnownAMirrorWithRoomForOneVersionTakesTheNext(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.await(u.publish(files{"file": noise(1, 5<<20)}))
		next := u.publish(files{"file": noise(2, 5<<20)})
		time.Sleep(5 * time.Minute)
		var fault error
		if m.version() < next {
			fault = fmt.Errorf("it stays on version %d", m.version())
		}
		testbug.Known(t, "mirror-needs-room-for-two-versions", fault)
	})
}

func TestKnownAMirrorThatRebootsWhileBehindGivesItsVersionUnderANewLeader(t *testing.T) {
	simulateSlowMirror(t, func(t *testing.T, s stagingSite) {
		rebooted := s.fallBehind()
		leader := s.Leader()
		leader.Stop()
		leader.Start()
		s.Leader()
		var fault error
		if status, _ := start(t, rebooted).get("/latest"); status != http.StatusOK {
			fault = fmt.Errorf("/latest gives %d", status)
		}
		testbug.Known(t, "rebooted-slow-mirror-serves-no-latest", fault)
	})
}

func TestKnownAFixOvertakesAStageThatHasLanded(t *testing.T) {
	simulateStaging(t, 0, func(t *testing.T, s stagingSite) {
		s.spread("release", 0, 15)
		s.land(control.StageRevision{Name: "release"})
		fix := s.Publish(map[string]string{"fix": "fix"})
		time.Sleep(5 * time.Second)
		var fault error
		if s.mirror.version() < fix {
			fault = fmt.Errorf("the mirror is still on version %d", s.mirror.version())
		}
		testbug.Known(t, "fix-waits-behind-a-landed-stage", fault)
	})
}

func TestKnownAMirrorsPartsFitItsMemoryTogether(t *testing.T) {
	const downloads, store = 2000 * 40 << 10, 32 << 20
	var c Config
	tombstones := 3 * int64(checkpoint.ForTombstones.Limit()) // decoded, and as saved
	var fault error
	if sum := downloads + store + c.patchMemory() + tombstones; sum > c.HeapLimit() {
		fault = fmt.Errorf("they may take %d MiB of %d", sum>>20, c.HeapLimit()>>20)
	}
	testbug.Known(t, "busy-mirror-passes-its-memory-while-it-catches-up", fault)
}
