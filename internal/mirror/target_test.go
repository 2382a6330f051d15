package mirror

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

func TestAMirrorKeepsItsTargetThroughAnOutage(t *testing.T) {
	// The link may come back between two of the requests that follow a failure.
	for name, paths := range map[string][]string{"all fail": nil, "only the head answers": {wire.PathHead}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				m := start(t, u.config())
				m.await(u.publish(files{"file": {1}}))
				u.refuseContent()
				u.publish(files{"file": noise(2, 1<<20)})
				eventually(t, "the sync to fail", func() bool { return m.health.failing(syncing) })
				newest := u.publish(files{"file": noise(3, 2<<20)})
				eventually(t, "the news", func() bool { return m.board.State().Newest.Version == newest })

				u.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
					if slices.Contains(paths, r.URL.Path) {
						return false
					}
					w.WriteHeader(http.StatusServiceUnavailable)
					return true
				}))
				time.Sleep(5 * time.Minute)
				if target := m.status().Progress.Target; target != 2 {
					t.Errorf("its target is %d", target)
				}
			})
		})
	}
}

func TestOneOriginNodesRefusalMovesNoTarget(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		var down atomic.Bool
		sound := newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if down.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				proxyTo(u.URL).ServeHTTP(w, r)
			}
		}))
		u.editRepo(func(repo *config.Repo) { repo.PublicURLs = []string{u.URL, sound.URL} })
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		f := m.newFollower()
		u.publish(files{"file": {1}})
		f.setTarget(must(m.Head(t.Context(), time.Minute)))
		u.publish(files{"file": {2}})
		must(m.Head(t.Context(), time.Minute))

		refusal := &fetch.IncompleteError{Refusers: []string{u.URL}}
		expect := func(when string, want uint64) {
			if got := f.nextTarget(t.Context(), refusal).Version; got != want {
				t.Errorf("%s, it takes version %d", when, got)
			}
		}
		expect("while another node has the target", 1)
		down.Store(true)
		expect("with the other node down", 2)
		u.refuse()
		expect("with its link down", 1)
	})
}

func TestWithoutTheOriginTakesWhatAPeerThatSkippedTheTargetHolds(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := must(Open(u.config(), logTo(t)))
		u.publish(files{"file": noise(1, 1<<20)})
		f := m.newFollower()
		f.setTarget(must(m.Head(t.Context(), time.Minute)))
		f.saveTarget(f.job)
		newest := u.publish(files{"file": noise(2, 2<<20)})
		relay := start(t, u.config())
		relay.await(newest)

		u.refuse()
		m.sources.advise([]string{relay.url}, nil)
		run(t, m).awaitSlowly(newest)
	})
}
