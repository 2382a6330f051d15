package mirror

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/serve"
)

func (r *running) awaitKeyList(seq uint64) {
	r.t.Helper()
	eventually(r.t, "the key list", func() bool { return r.board.Chain().Seq() == seq })
}

func TestAMirrorGivesUpATargetWhoseKeyIsRetired(t *testing.T) {
	for name, forged := range map[string]uint64{"the next number": 2, "a far higher one": 999} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				c := u.config()
				c.DownloadLimit = 50_000
				m := start(t, c)
				m.await(u.publish(files{"a": []byte("one")}))
				must(m.board.PostRoot(u.sign(forged, files{"a": noise(1, 1<<20)}).Note))
				time.Sleep(5 * time.Second)
				if m.Progress() == nil {
					t.Fatal("no transfer is under way")
				}
				u.rotate()
				m.awaitKeyList(2)
				time.Sleep(2 * time.Second)
				if status := m.status(); status.Progress != nil || status.NewestKnown != 1 {
					t.Errorf("it knows of version %d, and is fetching %+v", status.NewestKnown, status.Progress)
				}
				time.Sleep(time.Minute)
				m.expect("/latest", http.StatusOK, []byte("1\n"))
				m.await(u.publish(files{"a": []byte("two")}))
				m.expect("/v/2/a", http.StatusOK, []byte("two"))
			})
		})
	}
}

func TestAMirrorServesNoRetiredKeysVersionInPlaceOfTheTrueOne(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.Unpinned = make([]serve.Alias, 1)
		check(t, c.Unpinned[0].UnmarshalText([]byte("/u=/")))
		m := start(t, c)
		m.await(u.publish(files{"a": []byte("one")}))
		for _, version := range []uint64{2, 3} {
			must(m.board.PostRoot(u.sign(version, files{"a": []byte("thief"), "evil.deb": {1}}).Note))
			m.await(version)
		}
		u.rotate()
		m.awaitKeyList(2)
		m.expect("/latest", http.StatusServiceUnavailable, nil)
		m.expect("/u/a", http.StatusServiceUnavailable, nil)
		m.expect("/v/1/a", http.StatusOK, []byte("one"))

		beat := trust.Heartbeat{Repository: "test", Version: u.publish(files{"a": []byte("two")}), KeySeq: 2, Time: time.Now()}
		check(t, u.board.PostHeartbeat(must(u.online.SignHeartbeat(beat))))
		eventually(t, "the heartbeat", func() bool { return m.board.State().Heartbeat.Version == 2 })
		m.expect("/v/2/a", http.StatusConflict, nil)
		m.expect("/v/3/a", http.StatusOK, nil) // the origin may have lost it, and has no other

		u.publish(files{"a": []byte("three")})
		m.await(u.publish(files{"a": []byte("four")}))
		for range 2 {
			m.expect("/v/3/a", http.StatusConflict, nil)
			m.expect("/roots/3", http.StatusConflict, nil)
			m.expect("/u/evil.deb", http.StatusNotFound, nil)
			m.expect("/u/a", http.StatusOK, []byte("four"))
			m.stop()
			m = start(t, c)
		}
	})
}

func TestOneRunReportsNoRetiredKeysVersionAsTheNewest(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		served := start(t, c)
		served.await(u.publish(files{"a": []byte("one")}))
		must(served.board.PostRoot(u.sign(2, files{"a": []byte("thief")}).Note))
		served.await(2)
		served.stop()
		u.rotate()
		once := func() (Synced, error) {
			m := must(Open(c, logTo(t)))
			defer m.Close()
			return m.SyncOnce(t.Context(), time.Minute)
		}
		u.publish(files{"a": []byte("two")})
		if synced, err := once(); !errors.Is(err, fail.ErrUnavailable) {
			t.Errorf("it reported version %d: %v", synced.Version, err)
		}
		u.publish(files{"a": []byte("three")})
		if synced, err := once(); err != nil || synced.Version != 3 {
			t.Errorf("it reported version %d: %v", synced.Version, err)
		}
	})
}
