package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// list signs and posts a mirror list.
func (u *upstream) list(at time.Time, relays ...string) {
	list := trust.MirrorList{Repository: "test", Time: at, Origins: []string{u.URL}}
	for i, url := range relays {
		list.Mirrors = append(list.Mirrors, trust.Mirror{Name: fmt.Sprint(i), URL: url, Relay: true})
	}
	check(u.T, u.board.PostOriginsMirrors(must(u.online.SignMirrors(list))))
}

func (u *upstream) editRepo(edit func(*config.Repo)) {
	repo := must(config.LoadRepo(u.repo))
	edit(&repo)
	check(u.T, repo.Save(u.repo))
}

func (r *running) lists(name string) bool {
	return slices.ContainsFunc(r.board.State().Mirrors.Mirrors, func(m trust.Mirror) bool { return m.Name == name })
}

func TestTheOriginsListReplacesOneFromTheFuture(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := start(t, u.config())
		u.list(time.Now().Add(time.Hour), "http://127.0.0.1:9")
		eventually(t, "the list", func() bool { return m.lists("0") })
		u.list(time.Now())
		eventually(t, "the origin's list", func() bool { return !m.lists("0") })
	})
}

func TestARelayThatKeepsAListBackCostsOnlyTime(t *testing.T) {
	answers := map[string]http.HandlerFunc{
		"junk": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 4<<20)) },
		"a trickle": func(w http.ResponseWriter, r *http.Request) {
			for ; r.Context().Err() == nil; time.Sleep(5 * time.Second) {
				_, _ = w.Write([]byte{0})
				w.(http.Flusher).Flush()
			}
		},
	}
	for name, answer := range answers {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, u *upstream) {
				u.list(time.Now(), "http://127.0.0.1:9")
				mux := http.NewServeMux()
				mux.Handle("/", proxyTo(u.URL))
				mux.Handle(wire.PathMirrors, answer)
				m := start(t, u.config(), newServer(t, mux).URL)
				m.await(u.publish(files{"file": {1}}))
				eventually(t, "the list", func() bool { return m.lists("0") })
				u.list(time.Now().Add(time.Second))
				u.publish(files{"file": {2}})
				eventually(t, "the new list", func() bool { return !m.lists("0") })
			})
		})
	}
}

func proxyTo(base string) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:       func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(base))) },
		Transport:     http.DefaultClient.Transport,
		FlushInterval: -1,
		ErrorHandler:  func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
}

func TestRunningMirrorsFollowAQuickMove(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		keyless := (&volunteer{settings: Config{Repo: f.repo, Data: t.TempDir()}}).start(t)
		time.Sleep(time.Minute)
		old, added := f.Nodes[0], f.AddMember()
		eventually(t, "the removal", func() bool { return f.Admin.RemoveMember(t.Context(), old.Address) == nil })
		time.Sleep(100 * time.Millisecond)
		old.Stop()
		for _, v := range append(f.all(), keyless) {
			eventually(t, "the new address", func() bool { return v.sources.isOrigin(added.URL) })
		}
	})
}

func TestAMirrorKeepsTheOriginsAddressThroughARotation(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.list(time.Now())
		u.publish(files{"file": {1}})
		c := u.config()
		once := func() uint64 {
			m := must(Open(c, logTo(t)))
			defer m.Close()
			return must(m.SyncOnce(t.Context(), 10*time.Second)).Version
		}
		once()
		u.editRepo(func(repo *config.Repo) { repo.Origins = []string{"127.0.0.1:9"} })
		u.rotate()
		once()
		if want := u.publish(files{"file": {2}}); once() != want {
			t.Error("the mirror is behind")
		}
	})
}

func TestAMirrorUsesOnlyTheOriginsPublicURLs(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		repo := f.Repo
		repo.PublicURLs = []string{newServer(t, proxyTo(f.Nodes[0].URL)).URL}
		v := f.keyed("proxied")
		v.settings.Repo = filepath.Join(t.TempDir(), "repo.toml")
		check(t, repo.Save(v.settings.Repo))
		v.start(t)
		time.Sleep(firstAdviceWait)
		if v.fleet.newest.Load() != f.version {
			t.Error("its first check-in had no answer")
		}
		eventually(t, "the list", func() bool { return v.lists("relay-0") })
		if sources := v.status().Sources; slices.Contains(sources, f.Nodes[0].URL) {
			t.Errorf("its sources are %q", sources)
		}
	})
}

func TestANewMirrorStartsFromThoseInRepoTomlWhileTheOriginIsDown(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		old := start(t, u.config())
		old.await(u.publish(files{"file": {1}}))
		u.editRepo(func(repo *config.Repo) { repo.Mirrors = []string{old.url} })
		u.refuse()
		start(t, u.config()).await(1)
	})
}

func TestAMirrorRefusesAnotherRepositorysOrigin(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		f.Nodes[0].Shutdown()
		other := newUpstream(t)
		c := other.config()
		check(t, os.CopyFS(c.Data, os.DirFS(f.Nodes[0].Dir)))
		m, err := Open(c, logTo(t))
		if err == nil {
			check(t, m.Close())
		}
		if !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), "another repository") {
			t.Errorf("got %v", err)
		}
	})
}
