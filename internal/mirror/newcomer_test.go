package mirror

import (
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestANewMirrorWithNoPlanWaitsOnlyWhileTheOriginRations(t *testing.T) {
	for name, c := range map[string]struct{ rationsFor, from, by time.Duration }{
		"not at all": {0, 0, firstPlanWait},
		"a while":    {20 * time.Second, 20 * time.Second, 20*time.Second + 2*askTurnEvery},
		"for ever":   {time.Hour, longestTurn / 2, 2 * longestTurn},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, origin *testcluster.Cluster) {
				origin.Publish(map[string]string{"file": string(noise(1, 1<<20))})
				began := time.Now()
				front := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if wire.ParseClaim(r.URL.Query()).Mirror != 0 && time.Since(began) < c.rationsFor {
						w.Header().Set(wire.HeaderRationed, "1")
						w.WriteHeader(http.StatusTooManyRequests)
						return
					}
					proxyTo(origin.Nodes[0].URL).ServeHTTP(w, r)
				}))
				repo, file := origin.Repo, filepath.Join(t.TempDir(), "repo.toml")
				repo.PublicURLs = []string{front.URL}
				check(t, repo.Save(file))
				key := origin.Grant(credential.Publisher, "may-not-check-in")
				m := start(t, Config{Repo: file, Data: t.TempDir(), Key: key})
				for m.version() == 0 && time.Since(began) < c.by {
					time.Sleep(100 * time.Millisecond)
				}
				if took := time.Since(began); took < c.from || m.version() == 0 {
					t.Errorf("after %v it has version %d", took, m.version())
				}
			})
		})
	}
}

func TestAMirrorThatRelaysFeedKeepsNoConnectionToTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		var relays []string
		for range fewRelays {
			relays = append(relays, start(t, u.config()).url)
		}
		var open atomic.Int32
		front := countingServer(t, proxyTo(u.URL), &open)
		u.editRepo(func(r *config.Repo) { r.PublicURLs = []string{front} })
		m := start(t, u.config(), relays...)
		m.await(u.publish(files{"file": {1}}))
		time.Sleep(3 * remindEvery)
		m.await(u.publish(files{"file": {2}}))
		time.Sleep(time.Second)
		if heard := m.heardBy(u); open.Load() > 0 || heard.Version != 2 {
			t.Errorf("it has %d connections to the origin, which has heard %+v", open.Load(), heard)
		}
	})
}

// countingServer keeps the number of its connections in open, and returns its URL.
func countingServer(t *testing.T, handler http.Handler, open *atomic.Int32) string {
	count := func(_ net.Conn, state http.ConnState) {
		open.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server := &httptest.Server{Listener: testcluster.Network.Listen(), Config: &http.Server{Handler: handler, ConnState: count}}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}
