package mirror

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestARestartedMirrorTakesAPeersOrdersWhileTheOriginIsSilent(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m, ignorant, informed := start(t, c), start(t, u.config()), start(t, u.config())
		version := u.publish(files{"bad": []byte("backdoor")})
		for _, each := range []*running{m, ignorant, informed} {
			each.await(version)
		}
		m.stop()
		ignorant.stop()
		u.order([]byte("backdoor"))
		eventually(t, "the order", func() bool { return informed.board.State().Takedowns.Serial > 0 })
		u.delay(time.Minute)

		// The mirror watches its first peer, which answers at once and knows nothing.
		ignorant = start(t, ignorant.config)
		distant := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(time.Second)
			proxyTo(informed.url).ServeHTTP(w, r)
		}))
		start(t, c, ignorant.url, distant.URL).expect("/v/1/bad", http.StatusUnavailableForLegalReasons, nil)
	})
}

// refuseContent answers 503 to every kind of request for objects.
func (u *upstream) refuseContent() {
	u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		refused := strings.HasPrefix(r.URL.Path, wire.PathObjects) || strings.HasPrefix(r.URL.Path, wire.PathParts)
		if refused {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return refused
	}))
}

func TestACopyThatHasHeardTheOriginCanStillBeAccepted(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.refuse(wire.PathWatermark) // so that nobody remembers the mirror
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		moved := u.config()
		check(t, os.CopyFS(moved.Data, os.DirFS(c.Data)))
		u.publish(files{"file": noise(2, 1<<20)})

		u.refuseContent()
		for range 2 { // a restart alone doesn't end the doubt
			m = start(t, moved)
			eventually(t, "the origin's answer", func() bool { return !m.floor.unknown.Load() })
			m.expect("/latest", http.StatusServiceUnavailable, nil)
			m.stop()
		}

		u.refuse()
		moved.TrustOwnDisk = true
		start(t, moved).expect("/latest", http.StatusOK, []byte("1\n"))
	})
}

func TestAVersionIsNotCommittedBeforeItsKeyListIsSaved(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := start(t, u.config())
		m.await(u.publish(files{"a": {1}}))
		u.rotate()
		eventually(t, "the key list", func() bool { return m.board.Chain().Seq() == 2 })
		const key = "bulletin/keys/2"
		check(t, m.store.SetMeta(key, nil)) // as if the write had failed
		m.await(u.publish(files{"a": {2}}))
		if len(must(m.store.Meta(key))) == 0 {
			t.Error("after a crash nobody could verify the version")
		}
	})
}
