package session

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const (
	nearby  = 40 * time.Millisecond
	distant = 150 * time.Millisecond
)

func away(latency time.Duration) testrepo.Fault {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		time.Sleep(latency)
		honest.ServeHTTP(w, r)
	}
}

// twoRegions lists 40 mirrors with one version. The first wave of a new client
// leaves out eight, so it can't miss a region of twelve.
func twoRegions(repo *testrepo.Repo) (near, far []*testrepo.Server) {
	var all []*testrepo.Server
	for i := range 40 {
		m := repo.NewMirror()
		all = append(all, m)
		if i < 12 {
			m.Break(away(nearby + time.Duration(i)*time.Millisecond))
		} else {
			m.Break(away(distant))
		}
	}
	repo.Publish(files{"f": "1"}, all...)
	repo.List(all...)
	return all[:12], all[12:]
}

func requests(servers []*testrepo.Server, prefix string) (n int) {
	for _, s := range servers {
		n += s.Requests(prefix)
	}
	return n
}

func urls(servers []*testrepo.Server) (all []string) {
	for _, s := range servers {
		all = append(all, s.URL)
	}
	return all
}

func TestNewClientsSpreadOverTheNearMirrors(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		near, far := twoRegions(repo)
		const clients = 48
		for range clients {
			s := pin(t, open(t, repo), 1)
			wantFile(t, s, "f", "1")
			for _, url := range s.Holders(t.Context())[:wantedHolders] {
				if !slices.Contains(urls(near), url) {
					t.Errorf("a stock tool would be sent to %s, which is far", url)
				}
			}
		}
		if n := requests(far, wire.PathObjects) + requests(far, wire.PathLookup); n > 0 {
			t.Errorf("distant mirrors had %d requests for content", n)
		}
		for i, m := range near {
			if n := m.Requests(wire.PathLookup); n > clients/2 { // four are expected
				t.Errorf("mirror %d served %d of %d clients", i, n, clients)
			}
		}
	})
}

func TestAReturningClientAsksFewAndLosesNoTimeToFrozenOnes(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		near, far := twoRegions(repo)
		o := options(t, repo)
		pin(t, openWith(t, o), 1)
		before := requests(slices.Concat(near, far), wire.PathHead)
		pin(t, openWith(t, o), 1)
		if asked := requests(slices.Concat(near, far), wire.PathHead) - before; asked > serverset.UsualWave {
			t.Errorf("it asked %d mirrors", asked)
		}

		for _, m := range near[:3] {
			m.Break(hang)
		}
		for range 20 {
			start := time.Now()
			wantFile(t, pin(t, openWith(t, o), 1, "f"), "f", "1")
			if took := time.Since(start); took > 2*distant {
				t.Errorf("a session took %v", took)
			}
		}
	})
}

func TestAClientThatMovesFindsItsNewNeighbours(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		old, others := twoRegions(repo)
		o := options(t, repo)
		pin(t, openWith(t, o), 1)
		for _, m := range old {
			m.Break(away(distant))
		}
		for _, m := range others {
			m.Break(away(nearby))
		}
		pin(t, openWith(t, o), 1)
		before := requests(old, wire.PathLookup)
		for range 5 {
			wantFile(t, pin(t, openWith(t, o), 1), "f", "1")
		}
		if n := requests(old, wire.PathLookup) - before; n > 0 {
			t.Errorf("%d sessions went back to the old region", n)
		}
	})
}

func TestReadingGoesOnWithTheOriginDown(t *testing.T) {
	// Each step leaves the client as it is when the origin goes down.
	steps := map[string]func(*testing.T, *testrepo.Repo, *testrepo.Server, *Options){
		"a new client": func(_ *testing.T, repo *testrepo.Repo, m *testrepo.Server, o *Options) {
			seed := repo.NewMirror() // it has the list, and no version
			repo.List(m, seed)
			o.Repo.Mirrors = []string{seed.URL}
		},
		"a new client before any mirror has a list": func(_ *testing.T, _ *testrepo.Repo, m *testrepo.Server, o *Options) {
			o.Repo.Mirrors = []string{m.URL}
		},
		"after a rotation": func(t *testing.T, repo *testrepo.Repo, m *testrepo.Server, o *Options) {
			repo.List(m)
			must(openWith(t, *o).OriginsList(t.Context()))
			repo.Rotate()
			must(openWith(t, *o).RaiseFloor(t.Context(), repo.Publish(files{"g": "2"}, m).Note))
		},
		"after an empty list": func(t *testing.T, repo *testrepo.Repo, m *testrepo.Server, o *Options) {
			repo.List(m)
			pin(t, openWith(t, *o), 1)
			time.Sleep(time.Second)
			repo.List()
			if list := must(openWith(t, *o).OriginsList(t.Context())); len(list.Mirrors) > 0 {
				t.Fatal("the client kept the old list")
			}
		},
	}
	for name, step := range steps {
		for how, fault := range map[string]testrepo.Fault{"refusing": answer(http.StatusServiceUnavailable), "frozen": hang} {
			t.Run(name+", "+how, func(t *testing.T) {
				simulate(t, func(t *testing.T, repo *testrepo.Repo) {
					m := repo.NewMirror()
					repo.Publish(files{"f": "1"}, m)
					o := options(t, repo)
					step(t, repo, m, &o)
					repo.Origin.Break(fault)

					s := pin(t, openWith(t, o), repo.Head.Version)
					wantFile(t, s, "f", "1")
					if got := s.Holders(t.Context()); !slices.Equal(got, []string{m.URL, repo.Origin.URL}) {
						t.Errorf("a stock tool would get %q", got)
					}
					wantFile(t, must(openWith(t, o).At(t.Context(), 1)), "f", "1")
				})
			})
		}
	}
}

func TestAMirrorTakenOffTheListIsLeftWhileOthersAnswer(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		revoked := repo.NewMirror()
		repo.Publish(files{"f": "1"}, revoked)
		repo.List(revoked)
		o := options(t, repo)
		pin(t, openWith(t, o), 1)
		time.Sleep(time.Second)
		repo.List()
		must(openWith(t, o).OriginsList(t.Context()))

		before := revoked.Requests("/")
		s := pin(t, openWith(t, o), 1)
		wantFile(t, s, "f", "1")
		if got := s.Holders(t.Context()); !slices.Equal(got, []string{repo.Origin.URL}) || revoked.Requests("/") != before {
			t.Errorf("the holders are %q, and the mirror had %d more requests", got, revoked.Requests("/")-before)
		}
	})
}

func TestAListUnderARetiredKeyGivesWayToAnyCurrentOne(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		thief, honest := repo.NewMirror(), repo.NewMirror()
		repo.Publish(files{"f": "1"}, thief)
		repo.List(thief)
		o := options(t, repo)
		pin(t, openWith(t, o), 1)
		repo.Rotate()
		repo.Publish(files{"f": "2"}, thief, honest)
		repo.List(honest) // at the same moment, so its time alone wouldn't replace the other

		if got := pin(t, openWith(t, o), 2).Holders(t.Context()); !slices.Equal(got, []string{honest.URL, repo.Origin.URL}) {
			t.Errorf("the holders are %q", got)
		}
	})
}

func TestAPinnedVersionIsReadFromAMirrorThatSkippedIt(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		skipper := repo.NewMirror()
		repo.Publish(files{"pool/f": "1", "index": "first"})
		repo.List(skipper)
		o := options(t, repo)
		pin(t, openWith(t, o), 1, "").SaveTop(t.Context())
		repo.Publish(files{"index": "2"})
		repo.Publish(files{"index": "3"}, skipper)
		pin(t, openWith(t, o), 3)

		repo.Origin.Break(on(wire.PathRoot, answer(http.StatusGone)))
		wantKind(t, second(openWith(t, o).At(t.Context(), 1)), fail.ErrExpired)

		repo.Origin.Stop()
		s := must(openWith(t, o).At(t.Context(), 1))
		defer s.Close()
		if got := s.Holders(t.Context()); len(got) > 0 {
			t.Errorf("a stock tool would be sent to %q", got)
		}
		wantKind(t, second(openWith(t, o).At(t.Context(), 2)), fail.ErrUnavailable)
		wantFile(t, s, "pool/f", "1")
		wantKind(t, second(read(t, s, "index")), fail.ErrUnavailable)
	})
}

func TestPublicURLsAndHTTPSOnlyKeepPlainAddressesOut(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		plain := repo.NewMirror()
		repo.Publish(files{"f": "1"}, plain)
		repo.List(plain)
		o := options(t, repo)
		o.HTTPSOnly = true
		if got := pin(t, openWith(t, o), 1).Holders(t.Context()); len(got) > 0 {
			t.Errorf("with no HTTPS server the holders are %q", got)
		}

		const public = "https://origin.example/pub"
		o.Repo.PublicURLs = []string{public + "/"}
		o.HTTPClient = &http.Client{Transport: tlsProxy{repo}}
		s := pin(t, openWith(t, o), 1)
		wantFile(t, s, "f", "1")
		if got := s.Holders(t.Context()); !slices.Equal(got, []string{public}) || plain.Requests("/") > 0 {
			t.Errorf("the holders are %q, and the plain mirror had %d requests", got, plain.Requests("/"))
		}
	})
}

// tlsProxy stands for a proxy at https://origin.example/pub, on a network that
// lets nothing else through.
type tlsProxy struct{ repo *testrepo.Repo }

func (p tlsProxy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		panic("a plain request for " + r.URL.String())
	}
	r = r.Clone(r.Context())
	r.URL = must(r.URL.Parse(p.repo.Origin.URL + r.URL.RequestURI()[len("/pub"):]))
	return p.repo.HTTPClient.Transport.RoundTrip(r)
}

func TestAnOriginNamedLastIsTheLastResort(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		m := repo.NewMirror()
		tree := files{"a": testrepo.Binary(1, 2<<20), "b": testrepo.Binary(2, 2<<20)}
		repo.Publish(tree, m)
		s := pin(t, open(t, repo, m, repo.Origin), 1)
		m.Break(on(wire.PathObjects, away(400*time.Millisecond)))
		wantFile(t, s, "a", tree["a"])
		if sent := repo.Origin.Sent.Load(); sent > 10_000 {
			t.Errorf("the origin sent %d bytes because the mirror was a little late", sent)
		}
		m.Break(hang)
		wantFile(t, s, "b", tree["b"])
	})
}
