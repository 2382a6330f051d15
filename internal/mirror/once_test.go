package mirror

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/store"
)

func TestRunsThatFailCountTowardsAServedVersionsRetention(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = time.Second
		c := u.config()
		c.DiskLimit = smallDisk
		once := func() error {
			m := must(Open(c, logTo(t)))
			defer m.Close()
			m.expirer.clock = func() uptime { return uptime{} } // the machine's own isn't simulated
			_, err := m.SyncOnce(t.Context(), time.Minute)
			return err
		}
		served := start(t, c)
		served.await(u.publish(files{"a": noise(1, 3<<20)}))
		served.stop()
		u.publish(files{"a": noise(2, 2<<20)})
		check(t, once())
		u.publish(files{"a": noise(3, 5<<19)})

		began := time.Now()
		if err := once(); !errors.Is(err, store.ErrFull) || !strings.Contains(err.Error(), "version 1 was served") {
			t.Fatalf("with no room: %v", err)
		}
		for once() != nil {
			if time.Since(began) > 2*u.retention {
				t.Fatal("the served version never made room")
			}
		}
	})
}

// A standby is a mirror under cron, on a machine whose clock the test moves.
type standby struct {
	t      *testing.T
	config Config
	now    uptime
}

// newStandby returns one that has served version 1 and has just moved on to version 2.
func newStandby(t *testing.T, u *upstream) *standby {
	u.retention = 48 * time.Hour
	s := &standby{t, u.config(), uptime{Boot: "first", Elapsed: time.Hour}}
	s.config.DiskLimit = smallDisk
	served := start(t, s.config)
	served.await(u.publish(files{"a": noise(1, 3<<20)}))
	served.stop()
	u.publish(files{"a": noise(2, 2<<20)})
	_, err := s.runAfter(100 * time.Hour)
	check(t, err)
	return s
}

// runAfter runs the mirror once, after a pause, and returns the oldest version that it then has.
func (s *standby) runAfter(pause time.Duration) (oldest uint64, err error) {
	s.now.Elapsed += pause
	m := must(Open(s.config, logTo(s.t)))
	defer m.Close()
	m.expirer.clock = func() uptime { return s.now }
	_, err = m.SyncOnce(s.t.Context(), time.Minute)
	return m.store.VersionNumbers()[0], err
}

func (s *standby) wantOldestAfter(pause time.Duration, want uint64) {
	s.t.Helper()
	if oldest, err := s.runAfter(pause); err != nil || oldest != want {
		s.t.Fatalf("the oldest version is %d, want %d: %v", oldest, want, err)
	}
}

func TestAFullStandbyResumesAfterARetentionOfShortRuns(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		s := newStandby(t, u)
		u.publish(files{"a": noise(3, 5<<19)})
		for _, pause := range []time.Duration{time.Hour, 23 * time.Hour, 23 * time.Hour} {
			if oldest, err := s.runAfter(pause); !errors.Is(err, store.ErrFull) || oldest != 1 {
				t.Fatalf("within the retention, the oldest version is %d: %v", oldest, err)
			}
		}
		s.wantOldestAfter(time.Hour, 3)
	})
}

func TestAStandbyCountsNoPauseAcrossARebootOrAServingRun(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		s := newStandby(t, u)
		s.now.Boot = "second"
		s.wantOldestAfter(100*time.Hour, 1)
		served := start(t, s.config)
		served.await(2)
		served.stop()
		s.wantOldestAfter(100*time.Hour, 1)
		s.wantOldestAfter(48*time.Hour, 2)
	})
}

func TestTheMachinesClockCountsAPause(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux names its boots")
	}
	began := time.Now()
	before := readUptime()
	time.Sleep(10 * time.Millisecond)
	if counted := readUptime().since(before); counted < 10*time.Millisecond || counted > time.Since(began) {
		t.Errorf("it counted %v of %v", counted, time.Since(began))
	}
}
