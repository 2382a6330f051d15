package session

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// deafMirror lists a mirror that has version 1, and hears of no other.
func deafMirror(repo *testrepo.Repo) {
	mirror := repo.NewMirror()
	repo.Publish(files{"f": "1"}, mirror)
	repo.List(mirror)
}

func TestANewClientGetsTheNewestVersion(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		deafMirror(repo)
		repo.Publish(files{"f": "2"})
		wantFile(t, pin(t, open(t, repo), 2), "f", "2")
	})
}

func TestANewClientLooksPastAnOriginNodeThatIsCutOff(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		deafMirror(repo)
		cutOff, follower := repo.NewMirror(), repo.NewMirror()
		for _, node := range []*testrepo.Server{cutOff, follower} {
			node.Take(repo.Head)
			repo.Config.Origins = append(repo.Config.Origins, strings.TrimPrefix(node.URL, "http://"))
		}
		repo.Publish(files{"f": "2"}, follower)
		for _, far := range []*testrepo.Server{repo.Origin, follower} {
			far.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				time.Sleep(300 * time.Millisecond)
				honest.ServeHTTP(w, r)
			})
		}
		for range 5 { // the nodes are shuffled
			pin(t, open(t, repo), 2)
		}
	})
}

func TestASilentOriginCostsANewClientOneSecond(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"f": "1"}, mirror)
		repo.List(mirror)
		repo.Config.Mirrors = []string{mirror.URL}
		repo.Origin.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		r := open(t, repo)
		for _, want := range []time.Duration{time.Second, 0} {
			began := time.Now()
			pin(t, r, 1)
			if took := time.Since(began); took != want {
				t.Errorf("the pin took %v, want %v", took, want)
			}
		}
	})
}

func TestANewClientKeepsToItsMirrorsIfItMayNotUseTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"f": "1"}, mirror)
		mirror.URL = strings.Replace(mirror.URL, "http:", "https:", 1)
		repo.List(mirror)
		mirror.HearOf(repo.Publish(files{"f": "2"}))
		o := options(t, repo)
		o.HTTPSOnly = true
		o.HTTPClient = &http.Client{Transport: withoutTLS{repo.HTTPClient.Transport}}
		pin(t, openWith(t, o), 1)
	})
}

// behindMirror lists a mirror that has version 1, from an hour before version 2, and knows of every later one.
func behindMirror(repo *testrepo.Repo, later ...files) *testrepo.Server {
	mirror := repo.NewMirror()
	repo.Publish(files{"dir/f": "1", "same/f": "same"}, mirror)
	time.Sleep(time.Hour)
	repo.List(mirror)
	for _, changes := range later {
		mirror.HearOf(repo.Publish(changes))
	}
	mirror.Beat()
	return mirror
}

func TestAStockToolIsGivenTheMirrorsVersionForTenMinutes(t *testing.T) {
	two, three := files{"dir/f": "2"}, files{"new/f": "3"}
	for name, c := range map[string]struct {
		later  []files
		wait   time.Duration
		folder string
		floor  uint64
		want   uint64
	}{
		"one behind":                {[]files{two}, 9 * time.Minute, "dir", 0, 1},
		"two behind":                {[]files{two, three}, 9 * time.Minute, "dir", 0, 1},
		"at the floor":              {[]files{two}, 9 * time.Minute, "dir", 1, 1},
		"below the floor":           {[]files{two, three}, 0, "dir", 2, 3},
		"too long ago":              {[]files{two}, 11 * time.Minute, "dir", 0, 2},
		"too long ago, two behind":  {[]files{two, three}, 11 * time.Minute, "dir", 0, 3},
		"the folder is only in new": {[]files{two, three}, 0, "new", 0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				mirror := behindMirror(repo, c.later...)
				time.Sleep(c.wait)
				repo.Origin.Beat()
				var log strings.Builder
				o := options(t, repo)
				o.Logger = slog.New(slog.NewTextHandler(&log, nil))
				r := openWith(t, o)
				if c.floor > 0 {
					_ = must(r.At(t.Context(), c.floor)).Close()
				}
				s := must(r.PinOnMirrors(t.Context(), Needs{Paths: []string{c.folder}}))
				defer s.Close()
				if got, floor := s.Root().Version, must(r.Floor()).Version; got != c.want || floor != c.want {
					t.Fatalf("pinned version %d with the floor at %d, want %d", got, floor, c.want)
				}
				onMirror, said := s.Holders(t.Context())[0] == mirror.URL, strings.Contains(log.String(), "version=1 newest=")
				if onMirror != (c.want == 1) || said != (c.want == 1) {
					t.Errorf("the mirror comes first: %v; the log has %q", onMirror, &log)
				}
			})
		})
	}
}

func TestAStockToolIsGivenTheMirrorsVersionThoughABurstHasStampedAhead(t *testing.T) {
	for wait, want := range map[time.Duration]uint64{9 * time.Minute: 1, 11 * time.Minute: 2} {
		testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
			repo.Head.Stamp = time.Now().Add(24 * time.Hour).Unix()
			behindMirror(repo, files{"dir/f": "2"})
			repo.ShowCheckpoint(func(draft *checkpoint.Draft) { draft.SetDate(checkpoint.Date{Version: 2, Unix: time.Now().Unix()}) })
			time.Sleep(wait)
			repo.Origin.Beat()
			s := must(open(t, repo).PinOnMirrors(t.Context(), Needs{Paths: []string{"dir"}}))
			defer s.Close()
			if got := s.Root().Version; got != want {
				t.Errorf("after %v it pinned version %d", wait, got)
			}
		})
	}
}

func TestAStockToolIsGivenTheNewestVersionOnceAMirrorHasIt(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind, current := behindMirror(repo, files{"dir/f": "2"}), repo.NewMirror()
		current.Take(repo.Head)
		current.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(300 * time.Millisecond)
			honest.ServeHTTP(w, r)
		})
		repo.List(behind, current)
		s := must(open(t, repo).PinOnMirrors(t.Context(), Needs{Paths: []string{"dir"}}))
		defer s.Close()
		if s.Root().Version != 2 {
			t.Errorf("pinned version %d", s.Root().Version)
		}
	})
}

func TestASilentOriginCostsAStockToolOneSecondWhileMirrorsAreBehind(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := repo.NewMirror()
		repo.Publish(files{"dir/f": "1"}, mirror)
		repo.List(mirror)
		mirror.HearOf(repo.Publish(files{"dir/f": "2"}))
		repo.Config.Mirrors = []string{mirror.URL}
		repo.Origin.Break(hang)
		began := time.Now()
		s := must(open(t, repo).PinOnMirrors(t.Context(), Needs{Paths: []string{"dir"}}))
		defer s.Close()
		if took := time.Since(began); s.Root().Version != 1 || took != time.Second {
			t.Errorf("pinned version %d in %v", s.Root().Version, took)
		}
	})
}

func TestANewClientReadsWhatItCanFromAMirrorThatIsBehind(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		mirror := behindMirror(repo, files{"dir/f": "2"})
		// It answers as one that has fetched all of version 2, and has yet to commit it.
		fetched := repo.NewMirror()
		fetched.Take(repo.Head)
		mirror.Break(on(wire.PathLookup, func(w http.ResponseWriter, r *http.Request, _ http.Handler) { fetched.ServeHTTP(w, r) }))
		s := pin(t, open(t, repo), 2)
		wantFile(t, s, "same/f", "same")
		if asked := repo.Origin.Requests(wire.PathLookup) + repo.Origin.Requests(wire.PathObjects); asked > 0 {
			t.Errorf("the origin had %d requests for objects", asked)
		}
		wantFile(t, s, "dir/f", "2")
	})
}

func TestAMirrorThatIsBehindAndSilentHoldsUpOnlyOneLookup(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behindMirror(repo, files{"dir/f": "2", "same/g": "2"}).Break(on(wire.PathLookup, hang))
		s := pin(t, open(t, repo), 2)
		wantFile(t, s, "dir/f", "2")
		began := time.Now()
		if must(s.Resolve(t.Context(), "same/g")); time.Since(began) > 0 {
			t.Errorf("the second lookup took %v", time.Since(began))
		}
	})
}

type withoutTLS struct{ http.RoundTripper }

func (plain withoutTLS) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "http"
	return plain.RoundTripper.RoundTrip(r)
}

func TestTheMirrorsVersionIsTakenOnlyIfItMeetsAllNeeds(t *testing.T) {
	lacks := func(context.Context, *Session, *Session) bool { return true }
	for name, c := range map[string]struct {
		needs Needs
		want  uint64
	}{
		"it does":              {Needs{Paths: []string{"dir", "dir/f"}, AtLeast: 1}, 1},
		"a second folder":      {Needs{Paths: []string{"dir", "new"}}, 2},
		"a pin is ahead":       {Needs{Paths: []string{"dir"}, AtLeast: 2}, 2},
		"the caller finds one": {Needs{Paths: []string{"dir"}, Lacks: lacks}, 2},
	} {
		for _, frozen := range []bool{false, true} {
			testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
				mirror, other := behindMirror(repo, files{"new/f": "2"}), repo.NewMirror()
				if frozen {
					other.Break(hang)
					repo.List(mirror, other)
				}
				r := open(t, repo)
				s := must(r.PinOnMirrors(t.Context(), c.needs))
				defer s.Close()
				if got, floor := s.Root().Version, must(r.Floor()).Version; got != c.want || floor != c.want {
					t.Errorf("%s, with a frozen mirror %v: pinned version %d with the floor at %d, want %d", name, frozen, got, floor, c.want)
				}
			})
		}
	}
}
