package mirror

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
)

func TestOffersOnlyWholeVersionsAndRestartsWithoutTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.expect("/latest", 503, nil)
		m.await(u.publish(files{"a/b": []byte("one")}))

		u.refuse(wire.PathObjects)
		u.publish(files{"a/b": []byte("two")})
		eventually(t, "the announcement", func() bool { return m.status().NewestKnown == 2 })
		m.stop()
		u.refuse()
		m = start(t, c)
		m.expect("/latest", 200, []byte("1\n"))
		m.expect("/v/2/a/b", 409, nil)

		u.intercept.Store(nil)
		m.await(2)
		m.expect("/v/1/a/b", 200, []byte("one"))
		m.expect("/v/2/a/b", 200, []byte("two"))
		m.await(u.publish(files{"a/b": nil, "a": nil}))
		m.expect("/v/3/a/b", 404, nil)
	})
}

func TestCatchesUpThroughKeyRotationsThatItSleptThrough(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		for i := range byte(3) {
			u.publish(files{"file": {i}})
			u.rotate()
		}
		m := start(t, u.config())
		m.await(3)
		m.await(u.publish(files{"file": {3}}))
	})
}

func TestRelayPassesOnAVersionThatItHasNotFinished(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.publish(files{"first": []byte("first")})
		slow := u.config()
		slow.DownloadLimit = 1e6
		relay := start(t, slow)
		leaf := start(t, u.config(), relay.url)
		leaf.await(1)
		relay.await(1)

		early := []byte("early")
		u.publish(files{"a": early, "b": noise(1, 2<<20)})
		check(t, leaf.store.Await(t.Context(), object.Sum(early)))
		if relay.version() != 1 || leaf.version() != 1 {
			t.Errorf("the leaf got its first object only at versions %d and %d", relay.version(), leaf.version())
		}
		leaf.await(2)
		if sent := relay.status().SentBytes; sent < 2<<20 {
			t.Errorf("the relay sent only %d bytes", sent)
		}
	})
}

func TestSourcesThatLieOrKeepSilentAreRoutedAround(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		impostor := newUpstream(t)
		for i := range byte(5) {
			impostor.publish(files{"file": {i}})
		}
		silent := newServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_ = r.ParseForm()
			_, _ = r.Body.Read(make([]byte, 1<<20))
			<-r.Context().Done()
		}))
		m := start(t, u.config(), impostor.URL, silent.URL)
		m.await(u.publish(files{"file": []byte("true")}))
		m.expect("/latest", 200, []byte("1\n"))
		m.expect("/v/1/file", 200, []byte("true"))
	})
}

func TestWithoutTheOriginSettlesForWhatASourceHoldsWhole(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		relay := start(t, u.config())
		relay.await(u.publish(files{"file": []byte("one")}))
		u.refuse(wire.PathObjects)
		u.publish(files{"file": []byte("two")})
		eventually(t, "the announcement", func() bool { return relay.status().NewestKnown == 2 })
		u.refuse()
		leaf := start(t, u.config(), relay.url)
		leaf.await(1)
		leaf.expect("/v/1/file", 200, []byte("one"))
	})
}

func TestSupersededVersionLastsItsRetentionNotCountingDowntime(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 2 * time.Second
		c, old := u.config(), noise(1, 1000)
		m := start(t, c)
		m.await(u.publish(files{"file": old}))
		time.Sleep(u.retention / 2) // time as the newest doesn't count
		upSince := time.Now()
		m.await(u.publish(files{"file": []byte("new")}))
		m.stop()
		up := time.Since(upSince)
		time.Sleep(u.retention)

		upSince = time.Now()
		m = start(t, c)
		eventually(t, "expiry", func() bool { return len(m.store.Versions()) == 1 })
		if up += time.Since(upSince); up < u.retention {
			t.Errorf("expired after %v", up)
		}
		m.expect("/v/1/file", 410, nil)
		m.expect("/v/2/file", 200, []byte("new"))
		eventually(t, "clean-up", func() bool {
			_, err := m.store.Record(object.Sum(old), nil)
			return errors.Is(err, fail.ErrNotFound)
		})
	})
}

func TestReadsHoldAVersionUpToTwiceItsRetention(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		for i := range byte(2) {
			u.publish(files{"file": {i}})
			check(t, m.syncTo(t.Context(), must(m.Head(t.Context(), time.Minute)).Version, time.Minute))
		}
		hours := 0
		for check(t, m.expirer.advance(0)); len(m.store.Versions()) > 1; hours++ {
			node{m}.Hold(1)
			check(t, m.expirer.advance(time.Hour))
			m.expirer = must(openExpirer(m.store))
		}
		if hours != 96 {
			t.Errorf("the version lasted %d hours", hours)
		}
	})
}

func TestDiskLimitStopsSyncingUntilExpiryMakesRoom(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 2 * time.Second
		c := u.config()
		c.DiskLimit = 15 << 20 // a third of it is reserve
		m := start(t, c)
		m.await(u.publish(files{"a": noise(1, 4<<20)}))
		m.await(u.publish(files{"a": noise(2, 4<<20)}))
		m.await(u.publish(files{"a": noise(3, 4<<20)}))

		u.publish(files{"b": noise(4, 20<<20)})
		eventually(t, "the complaint", func() bool { return m.status().DiskFull })
		m.expect("/v/3/a", 200, noise(3, 4<<20))
		m.await(u.publish(files{"b": nil, "c": noise(5, 2<<20)}))
		eventually(t, "the all-clear", func() bool { s := m.status(); return !s.DiskFull && len(s.Problems) == 0 })
	})
}

func TestSlowMirrorFinishesItsTargetAcrossARestartAndHoldsIt(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 60 * time.Second
		c := u.config()
		c.DownloadLimit = 500e3
		m := start(t, c)
		u.publish(files{"big": noise(1, 3<<20), "news": {1}})
		eventually(t, "progress", func() bool { p := m.status().Progress; return p != nil && p.BytesDone > 0 && p.SecondsLeft > 0 })
		u.publish(files{"news": {2}})
		eventually(t, "the hold", func() bool { _, held := u.holds.Load(uint64(1)); return held })
		eventually(t, "the saved target", func() bool { return must(m.store.Meta(targetKey)) != nil })
		m.stop()
		fetched := m.sources.pool.Received()

		u.publish(files{"news": {3}})
		c.DownloadLimit = 0
		// Had it finished before hearing of version 3, it would rightly go on to 2.
		heard, hear := context.WithCancel(t.Context())
		defer hear()
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == wire.PathObjects {
				<-heard.Done()
			}
			return false
		}))
		m = start(t, c)
		eventually(t, "word of version 3", func() bool { return m.board.State().Newest.Version == 3 })
		hear()
		m.await(3)
		m.expect("/v/1/news", 200, []byte{1})
		m.expect("/v/2/news", 409, nil)
		if fetched += m.sources.pool.Received(); fetched > 3<<20+object.MaxSize+100<<10 {
			t.Errorf("fetched %d bytes", fetched)
		}
	})
}

func TestTargetThatExpiresAtTheOriginIsGivenUp(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = 60 * time.Second
		c := u.config()
		c.DownloadLimit = 100e3
		m := start(t, c)
		u.publish(files{"big": noise(1, 4<<20)})
		eventually(t, "the target", func() bool { return m.status().Progress != nil })
		u.publish(files{"big": noise(2, 4<<20)})
		check(t, u.store.Expire(1))
		eventually(t, "the jump", func() bool { s := m.status(); return s.Progress.Target == 2 && s.Progress.CannotKeepUp })
		m.await(u.publish(files{"big": []byte("small")})) // nearer than the target
	})
}

func TestDiskThatWentBackOffersNoCurrentVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		m.fleet = newMembership(control.NewClient(nil, nil, 0))
		defer func() { m.fleet = nil }()
		for version := range uint64(3) {
			u.publish(files{"file": {byte(version)}})
			must(m.SyncOnce(t.Context(), time.Minute))
			m.applyAdvice(fleet.Advice{Told: 3})
			if offered, err := m.offer(); (err == nil) != (m.version() == 3) || err == nil && offered != 3 {
				t.Errorf("holding %d, it offered %d, %v", m.version(), offered, err)
			}
		}
	})
}

func TestOnceDropsOnlyVersionsThatWereNeverServed(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		served := start(t, c)
		served.await(u.publish(files{"file": {0}}))
		served.stop()
		for i := range byte(3) {
			want := u.publish(files{"file": {i + 1}})
			m := must(Open(c, logTo(t)))
			if got, err := m.SyncOnce(t.Context(), time.Minute); got.Version != want || err != nil {
				t.Fatalf("synced to %d, not %d: %v", got.Version, want, err)
			}
			check(t, m.Close())
		}
		served = start(t, c)
		served.expect("/v/1/file", 200, []byte{0})
		served.expect("/v/3/file", 409, nil) // its retention has not ended, so another server has it
		served.expect("/v/4/file", 200, []byte{3})
	})
}

func TestOnceFailsClearly(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.publish(files{"big": noise(1, 2<<20)})
		c := u.config()
		c.DiskLimit = 1 << 20
		m := must(Open(c, logTo(t)))
		defer m.Close()
		if _, err := m.SyncOnce(t.Context(), time.Minute); !errors.Is(err, store.ErrFull) {
			t.Errorf("with no room: %v", err)
		}
		u.refuse()
		if _, err := m.SyncOnce(t.Context(), 100*time.Millisecond); !errors.Is(err, fail.ErrUnavailable) {
			t.Errorf("with no origin: %v", err)
		}
	})
}

func TestSeedLeavesOnlyTheDifferenceToDownload(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.Seed = t.TempDir()
		check(t, os.WriteFile(filepath.Join(c.Seed, "big"), noise(1, 2<<20), 0o444))
		u.publish(files{"big": noise(1, 2<<20), "new": []byte("new")})
		m := start(t, c)
		m.await(1)
		m.expect("/v/1/big", 200, noise(1, 2<<20))
		if fetched := m.status().FetchedBytes; fetched > 20<<10 {
			t.Errorf("fetched %d bytes", fetched)
		}
		m.stop()
		check(t, os.RemoveAll(c.Seed))
		start(t, c).expect("/latest", 200, []byte("1\n"))
	})
}

func TestRefusesSettingsThatWouldDoHarm(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		seed := t.TempDir()
		used := u.config()
		check(t, must(Open(used, logTo(t))).Close())
		for want, c := range map[string]Config{
			"another repository": {Repo: newUpstream(t).repo, Data: used.Data},
			"inside --seed":      {Repo: u.repo, Data: filepath.Join(seed, "a", "b"), Seed: seed},
			"give it a unit":     {Repo: u.repo, Data: t.TempDir(), DiskLimit: 600},
			"readable folder":    {Repo: u.repo, Data: t.TempDir(), Seed: filepath.Join(seed, "absent")},
		} {
			if _, err := Open(c, logTo(t)); !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), want) {
				t.Errorf("want %q, got %v", want, err)
			}
		}
	})
}

// Hundreds of mirrors that are behind renew their holds together, twice a second if the retention is short.
func TestAHoldFetchesNoRoot(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		version := u.publish(files{"a": {1}})
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodHead {
				t.Errorf("it sent %s %s", r.Method, r.URL)
			}
			return false
		}))
		check(t, m.holdAtOrigin(t.Context(), version))
		if _, held := u.holds.Load(version); !held {
			t.Error("the version wasn't held")
		}
		if err := m.holdAtOrigin(t.Context(), version+1); !errors.Is(err, wire.ErrNotHeld) {
			t.Errorf("a version to come: %v", err)
		}
	})
}
