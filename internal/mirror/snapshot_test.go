package mirror

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

// snapshotAtOne runs a mirror up to version 2, and returns the config of its disk as it was at
// version 1. Under another path that has no mark, as after a reboot.
func snapshotAtOne(t *testing.T, u *upstream) Config { return snapshotsAtOne(t, u, 1)[0] }

// snapshotsAtOne returns those of several mirrors, which know nothing of each other.
func snapshotsAtOne(t *testing.T, u *upstream, count int) (snapshots []Config) {
	var mirrors []*running
	var configs []Config
	for range count {
		configs = append(configs, u.config())
		mirrors = append(mirrors, start(t, configs[len(configs)-1]))
	}
	first := u.publish(files{"file": {1}})
	for i, c := range configs {
		mirrors[i].await(first)
		mirrors[i].stop()
		snapshots = append(snapshots, copyOf(t, c))
		mirrors[i] = start(t, c)
	}
	second := u.publish(files{"file": noise(2, 1<<20)})
	for _, m := range mirrors {
		m.await(second)
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.stop()
	}
	return snapshots
}

func copyOf(t *testing.T, c Config) Config {
	data := t.TempDir()
	check(t, os.CopyFS(data, os.DirFS(c.Data)))
	c.Data = data
	return c
}

func TestAKeylessMirrorOnARestoredSnapshotOffersNoOlderVersion(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		snapshot := snapshotAtOne(t, u)
		snapshot.Unpinned = make([]serve.Alias, 1)
		check(t, snapshot.Unpinned[0].UnmarshalText([]byte("/debian=/")))
		u.refuseContent()
		m := start(t, snapshot)
		for _, path := range []string{"/latest", "/latest/file", "/debian/file", "/healthz"} {
			m.expect(path, http.StatusServiceUnavailable, nil)
		}
		m.expect("/v/1/file", http.StatusOK, []byte{1})
		m.expect(wire.PathHead, http.StatusOK, nil)
		if status := m.status(); status.Version != 1 || !strings.Contains(strings.Join(status.Problems, "\n"), "until it has version 2") {
			t.Errorf("its status is %+v", status)
		}

		u.intercept.Store(nil)
		m.await(2)
		m.expect("/latest", http.StatusOK, []byte("2\n"))
		m.expect("/debian/file", http.StatusOK, nil)
		m.expect("/healthz", http.StatusOK, nil)
	})
}

func TestWithTheOriginDownARebootedMirrorBelievesNoPeer(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		snapshot := snapshotAtOne(t, u)
		informed := start(t, u.config())
		informed.await(2)
		informed.stop()
		current := copyOf(t, informed.config)
		informed = start(t, informed.config)
		u.refuse()

		empty := start(t, u.config())
		behind := start(t, copyOf(t, snapshot), empty.url)
		behind.expect("/latest", http.StatusServiceUnavailable, nil)
		distant := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(2 * time.Second)
			if r.URL.Path != wire.PathWatch {
				http.NotFound(w, r)
				return
			}
			proxyTo(informed.url).ServeHTTP(w, r)
		}))
		start(t, snapshot, behind.url, distant.URL).expect("/latest", http.StatusServiceUnavailable, nil)
		rebooted := start(t, current, informed.url)
		rebooted.expect("/v/2/file", http.StatusOK, nil)
		rebooted.expect("/latest", http.StatusServiceUnavailable, nil)
		u.intercept.Store(nil)
		time.Sleep(10 * time.Second)
		rebooted.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestARestoredMirrorBelievesNoServerThatIsBehindToo(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		// Each is another mirror's. A copy that goes on with other sources has all its fellows doubted.
		snapshots := snapshotsAtOne(t, u, 7)
		next := func() (c Config) {
			c, snapshots = snapshots[0], snapshots[1:]
			return c
		}
		u.refuse()
		slow := next()
		slow.TrustOwnDisk = true
		peer := start(t, slow)
		start(t, next(), peer.url).expect("/latest", http.StatusServiceUnavailable, nil)

		site := func(sources ...URL) *running {
			c := next()
			c.Source = sources
			return start(t, c)
		}
		inDoubt := site(URL(peer.url), URL(u.URL))
		inDoubt.expect("/latest", http.StatusServiceUnavailable, nil)
		site(URL(inDoubt.url)).expect("/latest", http.StatusServiceUnavailable, nil)
		site(URL(peer.url)).expect("/latest", http.StatusOK, []byte("1\n"))
		site(URL(inDoubt.url), URL(peer.url)).expect("/latest", http.StatusOK, []byte("1\n"))

		peer.stop()
		u.intercept.Store(nil)
		confirmed := site(URL(peer.url), URL(u.URL))
		confirmed.await(2)
		confirmed.expect("/latest", http.StatusOK, []byte("2\n"))
	})
}

func TestARestartInAFirstCopyIsNoReboot(t *testing.T) {
	data := t.TempDir()
	f := openFloor("key", data, logTo(t))
	f.bound(2)
	f.noteHeld(0)
	f = openFloor("key", data, logTo(t))
	f.bound(3)
	if older, first := f.whyInDoubt(1), f.whyInDoubt(2); older == nil || first != nil {
		t.Errorf("of the first copy it says %v, and of an older version %v", first, older)
	}
}
