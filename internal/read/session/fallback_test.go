package session

import (
	"errors"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestTheOneLiveMirrorIsFoundHoweverLongTheList(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		var mirrors []*testrepo.Server
		for range serverset.WidestWave + serverset.SampleSize {
			mirrors = append(mirrors, repo.NewMirror())
		}
		repo.Publish(files{"f": "1"}, mirrors...)
		repo.List(mirrors...)
		r := open(t, repo)
		must(r.OriginsList(t.Context()))
		// Whoever was slow to answer is asked last.
		set := r.known()
		var replies []hedge.Reply[offer]
		answered := func(m *testrepo.Server, latency time.Duration) {
			c := wire.NewClient(m.URL, nil)
			set.Mirrors = append(set.Mirrors, c)
			replies = append(replies, hedge.Reply[offer]{From: c, Answered: true, Latency: latency})
		}
		answered(mirrors[0], hedge.Timeout)
		for _, m := range mirrors[1:] {
			answered(m, time.Millisecond)
			m.Stop()
		}
		serverset.Learn(t.Context(), r.chooser, set, replies)
		repo.Origin.Stop()
		wantFile(t, pin(t, r, 1), "f", "1")
	})
}

func TestAnOutageThatOnlyReadAheadMetFailsNoRead(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const step = 128 << 10
		want := testrepo.Binary(1, 16<<20)
		repo.Publish(files{"big": want})
		s := pin(t, open(t, repo, repo.Origin), 1)
		file := s.Open(t.Context(), must(s.Resolve(t.Context(), "big")))
		file.MaxAhead = 8 << 20
		defer file.Close()
		var refusals atomic.Int32
		got := make([]byte, len(want))
		for at := 0; at < len(got); at += step {
			if at == 2<<20 {
				repo.Origin.Break(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
					refusals.Add(1)
					w.WriteHeader(http.StatusBadGateway)
				})
			}
			if _, err := file.ReadAt(got[at:at+step], int64(at)); err != nil {
				t.Fatalf("at %d: %v", at, err)
			}
			time.Sleep(time.Minute)
			if refusals.Load() > 0 {
				repo.Origin.Break(nil)
			}
		}
		if refusals.Load() == 0 || string(got) != want {
			t.Errorf("%d requests were refused, and the bytes are right: %v", refusals.Load(), string(got) == want)
		}
	})
}

func history(t *testing.T, s *Session) (versions []uint64, err error) {
	for root, err := range s.History(t.Context()) {
		if err != nil {
			return versions, err
		}
		versions = append(versions, root.Version)
	}
	return versions, nil
}

func TestHistoryCrossesAGapOfAnyLength(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const newest = 2*rootsAtOnce + 5
		mirror := repo.NewMirror()
		repo.Publish(files{"a": "1"}, mirror)
		for version := 2; version <= newest; version++ {
			repo.Publish(files{"a": strconv.Itoa(version)})
		}
		mirror.Take(repo.Head)
		for version := uint64(2); version < newest; version++ {
			repo.Origin.Expire(version)
		}
		for name, r := range map[string]*Reader{"the mirror": open(t, repo, mirror), "the origin": open(t, repo)} {
			if got, err := history(t, pin(t, r, newest)); err != nil || !slices.Equal(got, []uint64{newest, 1}) {
				t.Errorf("from %s: %v, %v", name, got, err)
			}
		}
	})
}

func TestHistoryTakesNoWordOfAnOriginNodeThatIsBehind(t *testing.T) {
	for reached, wantWhole := range map[string]bool{"1": false, "4": true} {
		t.Run(reached, func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				for version := range 4 {
					repo.Publish(files{"a": strconv.Itoa(version)})
				}
				s := pin(t, open(t, repo), 4)
				repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
					switch r.URL.Path {
					case "/roots/2", "/roots/3":
						w.WriteHeader(http.StatusConflict)
					case "/status":
						honest.ServeHTTP(testrepo.Tap(w, func(body []byte) []byte {
							return regexp.MustCompile(`"version": ?4`).ReplaceAll(body, []byte(`"version":`+reached))
						}), r)
					default:
						honest.ServeHTTP(w, r)
					}
				})
				if got, err := history(t, s); (err == nil) != wantWhole {
					t.Errorf("with the node at version %s: %v, %v", reached, got, err)
				}
			})
		})
	}
}

func TestHistoryIsWholeBehindARateLimit(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		const newest = 2 * rootsAtOnce
		newcomer := repo.NewMirror()
		for version := range newest {
			repo.Publish(files{"a": strconv.Itoa(version)})
		}
		newcomer.Take(repo.Head)
		limit := rate.NewLimiter(5, 5)
		repo.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if !limit.Allow() {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			honest.ServeHTTP(w, r)
		})
		o := options(t, repo)
		o.Mirrors = []string{repo.Origin.URL, newcomer.URL}
		r := must(Open(o))
		defer r.Close()
		if got, err := history(t, pin(t, r, newest)); err != nil || len(got) != newest {
			t.Errorf("%d versions: %v", len(got), err)
		}
	})
}

func TestAPathThatLeavesASelectedFolderIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"dists/out": "-> ../releases", "releases/f": "1", "dists/in": "-> 12", "dists/12/f": "2"})
		s := pin(t, open(t, repo), 1)
		selected := func(paths ...string) ([]manifest.Item, error) {
			return collect(s.Select(t.Context(), pathsOf(paths...)))
		}
		if _, err := selected("dists", "dists/out/f"); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("through a link that leads out of the folder: %v", err)
		}
		must(selected("dists", "dists/in/f", "dists/out"))
		must(selected("", "dists/out/f"))
	})
}

func TestHTTPSOnlyPassesOverANamedPlainMirror(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		plain := repo.NewMirror()
		repo.Publish(files{"f": "1"}, plain)
		o := options(t, repo)
		o.HTTPSOnly = true
		o.Mirrors = []string{plain.URL}
		if _, err := Open(o); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("with only a plain mirror: %v", err)
		}
		o.Mirrors = append(o.Mirrors, "https://origin.example/pub")
		o.HTTPClient = &http.Client{Transport: tlsProxy{repo}}
		wantFile(t, pin(t, openWith(t, o), 1), "f", "1")
	})
}

func TestALiarDoesNotEndTheWaitForTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		parked := repo.NewMirror()
		repo.Publish(files{"f": "1", "g": "2"}, parked)
		repo.List(parked)
		r := must(Open(options(t, repo)))
		defer r.Close()
		s := pin(t, r, 1)
		parked.Break(lie)
		restartOrigin := func() {
			repo.Origin.Break(answer(http.StatusBadGateway))
			time.AfterFunc(20*time.Second, func() { repo.Origin.Break(nil) })
		}
		restartOrigin()
		wantFile(t, s, "f", "1")
		restartOrigin()
		if named, err := r.At(t.Context(), 1); err != nil {
			t.Errorf("opening the version: %v", err)
		} else {
			named.Close()
		}
	})
}
