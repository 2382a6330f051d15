package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

func TestAFullMirrorTakesAVersionThatFitsOnceCompressed(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.await(u.publish(files{"base": noise(1, 2<<20)}))
		u.publish(files{"mistake": noise(2, 7<<20)}) // which never fits beside 1
		m.awaitFull()
		var text []byte
		for line := 0; len(text) < 9<<20; line++ {
			text = fmt.Appendf(text, "%d%s\n", line, bytes.Repeat([]byte(" word"), 200))
		}
		// A publisher compresses, and u.publish doesn't.
		must(manifest.BuildFile(bytes.NewReader(text), func(o object.Object) error { return u.store.Put(o.Compress()) }))
		newest := u.publish(files{"mistake": nil, "text": text})

		fresh := u.config()
		fresh.DiskLimit = smallDisk
		start(t, fresh).await(newest) // so the disk is large enough
		time.Sleep(15 * time.Minute)
		if served := m.version(); served != newest {
			t.Errorf("it serves version %d of %d", served, newest)
		}
	})
}

func TestAMirrorTakesASmallerStepWhenTheNewestCannotFit(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 10 * time.Minute
		first := u.publish(files{"a": noise(2, 2<<20)})
		startSmall := func(c Config) *running {
			c.DiskLimit = smallDisk
			return start(t, c)
		}
		c := u.config()
		away, present := startSmall(c), startSmall(u.config())
		away.await(first)
		present.await(first)
		away.stop()
		present.await(u.publish(files{"a": nil, "b": noise(3, 5<<19)}))
		newest := u.publish(files{"c": noise(4, 3<<20)}) // which fits beside 2, but never beside 1
		away = startSmall(c)
		away.awaitFull()

		time.Sleep(3 * u.retention)
		present.await(newest) // so the disk is large enough for a mirror that takes the step
		if served, _ := away.store.Newest(); served.Version != newest {
			t.Errorf("it serves version %d of %d", served.Version, newest)
		}
	})
}

// syncOnce returns the version that a run with --once leaves, even if its disk is full.
func syncOnce(t *testing.T, c Config) uint64 {
	m := must(Open(c, logTo(t)))
	_, err := m.SyncOnce(t.Context(), time.Minute)
	if err != nil && !errors.Is(err, store.ErrFull) {
		t.Fatal(err)
	}
	defer func() { check(t, m.Close()) }()
	return m.version()
}

func TestRunsWithOnceFindAStepThatFits(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		c.Once = true
		u.publish(files{"a": noise(2, 2<<20)})
		syncOnce(t, c)
		u.publish(files{"a": nil, "b": noise(3, 5<<19)})
		newest := u.publish(files{"c": noise(4, 3<<20)}) // which fits beside 2, but never beside 1
		for runs := 0; syncOnce(t, c) != newest; runs++ {
			if runs > 2*shortestTrial {
				t.Fatal("it is still behind")
			}
		}
	})
}

func TestAMirrorThatNothingFitsTriesEverLessOften(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.await(u.publish(files{"base": noise(1, 2<<20)}))
		u.publish(files{"file": noise(2, 7<<20)})
		m.awaitFull()
		u.publish(files{"file": noise(3, 8<<20)})
		trials, target := 0, uint64(2)
		for range 100 {
			time.Sleep(time.Minute)
			if now := m.Progress().Target; now != target {
				trials++
				target = now
			}
		}
		if trials < 2 || trials > 4 {
			t.Errorf("it changed its target %d times", trials)
		}
	})
}

func TestAFullMirrorKeepsWhatItsNextTargetShares(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.publish(files{"large": noise(1, smallDisk)})
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.awaitFull()
		time.Sleep(time.Minute)
		first := must(filepath.Glob(filepath.Join(c.Data, store.DirName, "packs", "*")))[0]
		many := files{} // whose nodes are too large for any room that is left
		for i := range 20_000 {
			many[fmt.Sprintf("%x", object.Sum(fmt.Append(nil, i)))] = []byte{}
		}
		newest := u.publish(many)
		time.Sleep(2 * time.Minute)
		if target := m.Progress().Target; target != newest {
			t.Fatalf("its target is %d", target)
		}
		if _, err := os.Stat(first); err != nil {
			t.Errorf("it has freed what it had fetched: %v", err)
		}
	})
}

func TestASlowMirrorThatRestartsFullWaitsAsLongAsItWorked(t *testing.T) {
	const worked = 20 * time.Minute
	for name, once := range map[string]bool{"serving": false, "with --once": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				c := u.config()
				c.DownloadLimit = 3000
				m := start(t, c)
				m.await(u.publish(files{"a": {1}}))
				m.stop()
				u.publish(files{"a": {2}})
				newest := u.publish(files{"large": noise(1, 8<<20)})
				m = start(t, c)
				time.Sleep(worked)
				m.stop()

				c.DownloadLimit = 0
				c.DiskLimit = smallDisk - 1<<20
				c.Once = once
				onTrial := func() bool { return m.version() > 1 || m.Progress().Target != newest }
				if once {
					onTrial = func() bool { return syncOnce(t, c) > 1 }
				} else {
					m = start(t, c)
				}
				for began := time.Now(); time.Since(began) < 2*worked; {
					time.Sleep(time.Minute)
					if !onTrial() {
						continue
					}
					if waited := time.Since(began); waited < worked*2/3 {
						t.Errorf("it gave up its target after %v", waited)
					}
					return
				}
				t.Error("it began no trial")
			})
		})
	}
}

func TestFrequentPublishesHoldUpNoTrial(t *testing.T) {
	// Under the short retention the mirror fails again before its collector has run.
	for _, retention := range []time.Duration{4 * time.Minute, 48 * time.Hour} {
		t.Run(retention.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				u.retention = retention
				c := u.config()
				c.DiskLimit = smallDisk
				m := start(t, c)
				m.await(u.publish(files{"a": noise(1, 2<<20)}))
				m.stop()
				step := u.publish(files{"a": nil, "b": noise(2, 3<<20)})
				newest := u.publish(files{"b": nil, "c": noise(3, 6<<20), "news": {0}}) // which never fits beside 1
				m = start(t, c)
				for i := 1; m.version() < step; i++ {
					if i > 8*shortestTrial {
						t.Fatalf("its target is %d of %d", m.Progress().Target, newest)
					}
					time.Sleep(min(retention/48, time.Minute) / 2)
					newest = u.publish(files{"news": {byte(i)}})
				}
			})
		})
	}
}
