package redirector

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testpgp"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestPathsNarrowWhatIsAnswered(t *testing.T) {
	simulate(t, func(s *site) {
		s.config.Paths = []string{"*.iso"}
		s.start()
		for _, path := range []string{"/iso/x.iso", "/latest.iso", "/iso/a%20b%2B%3F.iso"} {
			s.wantHolders(path, holders{s.a: 1, s.b: 1})
		}
		for _, path := range []string{"/", "/a/InRelease", "/v/1/a/InRelease", "/none.iso", "/x.iso/../a/InRelease", "/iso/x.iso/", "/%00.iso"} {
			s.wantStatus(http.StatusNotFound, path)
		}
		metalink := s.get("/latest.iso?metalink").body
		sum := object.Sum([]byte("one")).String()
		for _, want := range []string{`name="` + sum[:12] + `-latest.iso"`, "<size>3<", sum, s.a.URL + "/v/1/latest.iso", s.b.URL + "/v/1/latest.iso"} {
			if !strings.Contains(metalink, want) {
				t.Errorf("the metalink lacks %s:\n%s", want, metalink)
			}
		}
	})
}

func TestAVisitHasOneVersion(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("1", "/a/InRelease", as(1)...)
		s.release(s.a, s.b)
		time.Sleep(moment)
		s.wantBody("2", "//a/./InRelease", as(2)...)
		time.Sleep(visit.Linger - time.Second)
		s.wantBody("1", "/b/InRelease", as(1)...)
		time.Sleep(visit.Pause)
		s.wantBody("1", "/b/InRelease", as(1)...) // which may be a retry
		time.Sleep(visit.Linger + time.Second)
		if got := s.get("/b/InRelease", as(1)...); got.body != "2" || got.Get("Cache-Control") != "no-cache, max-age=0" {
			t.Errorf("the next update gets %+v", got)
		}
	})
}

func TestARecoveryMixesNoUpdate(t *testing.T) {
	for name, keeps := range map[string]bool{"that keeps the version": true, "that gives it up": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				kept := s.Head
				if s.release(s.a, s.b); keeps {
					kept = s.Head
				}
				s.start()
				s.wantBody("2", "/a/InRelease", as(1)...)
				s.wantBody("2", "/a/InRelease", as(2)...)
				s.Recover(kept)
				s.Publish(testrepo.Files{"a/InRelease": "new", "b/InRelease": "new"})
				settle()
				s.wantBody("new", "/a/InRelease", as(2)...)
				if keeps {
					s.wantBody("2", "/b/InRelease", as(1)...)
					time.Sleep(visit.Linger + time.Second)
				} else {
					s.wantStatus(http.StatusGone, "/b/InRelease", as(1)...)
				}
				s.wantBody("new", "/a/InRelease", as(1)...)
				s.wantBody("new", "/b/InRelease", as(1)...)
			})
		})
	}
}

func TestAVersionIsOfferedOnceItHasSpreadOrHadItsTime(t *testing.T) {
	simulate(t, func(s *site) {
		c := s.NewMirror()
		c.Take(s.Head)
		s.List(s.a, s.b, c)
		s.start()
		s.wantBody("1\n", "/-/latest")
		s.release(s.a)
		time.Sleep(spreadFor - time.Second)
		s.wantBody("1\n", "/-/latest")
		time.Sleep(2 * time.Second)
		s.wantBody("2\n", "/-/latest")
		s.release(s.a) // the others are behind, and aren't waited for again
		time.Sleep(moment)
		s.wantBody("3\n", "/-/latest")
	})
}

func TestAVersionThatOnlyFarServersHaveIsOffered(t *testing.T) {
	simulate(t, func(s *site) {
		for _, far := range []*testrepo.Server{s.b, s.Origin} {
			far.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				time.Sleep(200 * time.Millisecond)
				honest.ServeHTTP(w, r)
			})
		}
		s.start()
		settle()
		s.Publish(testrepo.Files{"new.iso": "2"}, s.b)
		settle()
		s.wantStatus(http.StatusFound, "/new.iso")
		s.stop()
		settle()
	})
}

func TestPackagesGoToAnyMirrorThatHasTheirBytes(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.release(s.a)
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a)
		settle()
		s.wantHolders("/pool/lib_1.deb", holders{s.a: 3, s.b: 1})
		s.wantHolders("/pool/app_2.deb", holders{s.a: 3})
		s.wantHolders("/latest.iso", holders{s.a: 3})
		s.wantHolders("/v/2/iso/x.iso", holders{s.a: 2, s.b: 1})
		s.List(s.b)
		settle()
		s.wantHolders("/pool/lib_1.deb", holders{s.b: 1})
		s.wantBody("app 2", "/pool/app_2.deb")
	})
}

func TestOnlyPackagesComeBackFromRetainedVersions(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"r1/old_1.deb": "old", "r2/new_1.deb": "new", "current": "-> r1"}, s.a)
		s.Publish(testrepo.Files{"pool/app_1.deb": testrepo.Deleted, "b/InRelease": testrepo.Deleted, "current": "-> r2"}, s.a, s.b)
		for range 2 {
			s.start()
			s.wantHolders("/pool/app_1.deb", holders{s.a: 2, s.b: 1}) // b skipped that version
			s.wantHolders("/current/old_1.deb", holders{s.a: 2})
			s.wantStatus(http.StatusNotFound, "/b/InRelease")
			s.wantStatus(http.StatusNotFound, "/pool/never_1.deb")
		}
		s.Publish(testrepo.Files{"pool/brief_1.deb": "brief"})
		s.Publish(testrepo.Files{"pool/brief_1.deb": testrepo.Deleted}, s.a, s.b)
		settle()
		s.wantBody("brief", "/pool/brief_1.deb")
	})
}

func TestNobodyIsSentToADeadOrFrozenMirror(t *testing.T) {
	for name, strike := range map[string]func(*testrepo.Server){
		"dead":   (*testrepo.Server).Stop,
		"frozen": func(m *testrepo.Server) { m.Break(freeze); time.Sleep(3 * moment) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.start()
				s.wantHolders("/pool/app_1.deb", holders{s.a: 1, s.b: 1})
				strike(s.a)
				time.Sleep(time.Millisecond)
				began := time.Now()
				s.wantHolders("/pool/app_1.deb", holders{s.b: 1})
				if waited := time.Since(began); waited > time.Second {
					t.Errorf("readers waited %v", waited)
				}
			})
		})
	}
}

// The mirror refuses whatever comes next, but its long polls stay open.
func TestAClientThatAMirrorHasJustFailedIsNotSentBack(t *testing.T) {
	for name, next := range map[string]struct{ agent, elsewhere string }{
		"at another redirector": {"pacman/6", "pacman/6 on another machine"},
		"apt, at the same one":  {apt, apt},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.List(s.a)
				s.start()
				s.wantStatus(http.StatusFound, "/pool/lib_1.deb", "User-Agent", next.elsewhere)
				time.Sleep(time.Millisecond)
				s.a.Break(refuse)
				s.wantBody("app 1", "/pool/app_1.deb", "User-Agent", next.agent)
			})
		})
	}
}

func TestProbesCostARunOfPackagesOneWaitAndACrowdNone(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	simulate(t, func(s *site) {
		files := testrepo.Files{}
		for i := range 100 {
			files[fmt.Sprintf("pool/p%d_1.deb", i)] = "package"
		}
		s.Publish(files, s.a)
		s.List(s.a)
		s.a.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(roundTrip)
			honest.ServeHTTP(w, r)
		})
		s.start()
		settle()
		waited := func(path string, machine int) time.Duration {
			time.Sleep(roundTrip / 800)
			began := time.Now()
			s.wantStatus(http.StatusFound, "/"+path, as(machine)...)
			return time.Since(began)
		}
		var run time.Duration
		for path := range files {
			run += waited(path, 0)
			time.Sleep(roundTrip / 10)
		}
		if run > 3*roundTrip {
			t.Errorf("a hundred packages waited %v", run)
		}

		before := s.a.Requests(wire.PathRoot)
		var crowd sync.WaitGroup
		for machine := range 2000 {
			crowd.Go(func() { waited("pool/lib_1.deb", machine+1) })
			time.Sleep(roundTrip / 800)
		}
		crowd.Wait()
		if probes := s.a.Requests(wire.PathRoot) - before; probes > 700 {
			t.Errorf("2,000 clients in a fifth of a second made %d probes", probes)
		}
	})
}

func TestAnUpdateThatPausesAndLosesItsVersionFails(t *testing.T) {
	simulate(t, func(s *site) {
		kept := s.Head
		s.release(s.a, s.b)
		s.start()
		s.wantBody("2", "/a/InRelease", as(1)...)
		s.Recover(kept)
		s.Publish(testrepo.Files{"a/InRelease": "new", "b/InRelease": "new"})
		time.Sleep(time.Minute)
		s.wantStatus(http.StatusGone, "/b/InRelease", as(1)...)
		s.wantBody("new", "/a/InRelease", as(1)...)
		s.wantBody("new", "/b/InRelease", as(1)...)
	})
}

func TestAMirrorThatLiesOrCrawlsIsDroppedUntilItStops(t *testing.T) {
	lie := func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		honest.ServeHTTP(testrepo.Tap(w, bytes.ToUpper), r)
	}
	for name, fault := range map[string]testrepo.Fault{"lies": lie, "crawls": freeze, "refuses": refuse} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.a.Break(onFiles(fault))
				s.start()
				s.get("/iso/x.iso?metalink") // which names both, and so has both sampled
				time.Sleep(3 * time.Second)
				s.wantHolders("/pool/app_1.deb", holders{s.b: 1})
				if status := s.get("/status").body; !strings.Contains(status, "gets no readers") {
					t.Errorf("the status is %s", status)
				}
				s.a.Break(nil)
				time.Sleep(11 * time.Minute)
				s.get("/latest.iso?metalink")
				time.Sleep(moment)
				s.wantHolders("/pool/app_1.deb", holders{s.a: 1, s.b: 1})
			})
		})
	}
}

func TestAClientThatAsksAgainIsServedHereButABusyAddressIsNot(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", as(1)...)
		s.wantBody("app 1", "/pool/app_1.deb", as(1)...)
		time.Sleep(moment)
		s.get("/a/InRelease", as(1)...)
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", as(1)...) // for a second install
		served := 0
		for range 200 {
			if s.get("/pool/app_1.deb", as(1)...).status != http.StatusFound {
				served++
			}
		}
		if served > freeRetries {
			t.Errorf("it served %d of 200 itself", served)
		}
	})
}

func TestWithTheOriginDownItWorksAndNeverGoesBack(t *testing.T) {
	simulate(t, func(s *site) {
		s.release(s.a)
		s.start()
		settle()
		s.Origin.Break(refuse)
		for range 2 {
			s.wantBody("2", "/a/InRelease")
			s.wantHolders("/pool/app_2.deb", holders{s.a: 2})
			s.wantHolders("/pool/app_1.deb", holders{s.a: 1, s.b: 1})
			s.start()
		}
		s.a.Break(refuse)
		for range 2 {
			s.start()
			s.wantBody("2", "/a/InRelease")
			s.wantStatus(http.StatusServiceUnavailable, "/pool/app_2.deb", "User-Agent", wget)
			s.wantStatus(http.StatusServiceUnavailable, "/healthz")
		}
	})
}

func TestAVersionThatCannotBeSavedIsNotOffered(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("1", "/a/InRelease")
		floor := must(filepath.Glob(s.config.State + "/redirector/*/floor"))[0]
		must(0, errors.Join(os.Remove(floor), os.MkdirAll(floor+"/obstacle", 0o700)))
		s.release(s.a, s.b)
		settle()
		s.wantBody("1", "/a/InRelease")
		must(0, os.RemoveAll(floor))
		settle()
		s.wantBody("2", "/a/InRelease")
	})
}

func TestNobodyIsSentToAMirrorThatLacksATakedown(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantHolders("/iso/x.iso", holders{s.a: 1, s.b: 1})
		s.TakeDown("odd", false, s.a)
		time.Sleep(time.Millisecond)
		s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso")
		s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso?metalink")
		s.wantHolders("/iso/x.iso", holders{s.a: 1})
		s.a.Break(refuse)
		s.Origin.Break(refuse)
		s.start()
		s.wantStatus(http.StatusServiceUnavailable, "/iso/x.iso")
	})
}

func TestATakedownCountsAsSoonAsTheOriginHasIt(t *testing.T) {
	for _, idle := range []time.Duration{0, time.Millisecond, time.Second, spreadFor} {
		simulate(t, func(s *site) {
			s.start()
			s.wantHolders("/iso/x.iso", holders{s.a: 1, s.b: 1})
			time.Sleep(idle)
			s.TakeDown("odd", false)
			time.Sleep(time.Millisecond)
			s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso")
			began := time.Now()
			s.wantBody("one", "/iso/x.iso")
			if waited := time.Since(began); waited > 2*time.Second {
				t.Errorf("another file waited %v", waited)
			}
		})
	}
}

func TestWithNoOriginATakedownCountsAsSoonAsAnyMirrorHasIt(t *testing.T) {
	for first := range 2 {
		simulate(t, func(s *site) {
			mirrors := []*testrepo.Server{s.a, s.b}
			s.start()
			s.wantHolders("/iso/x.iso", holders{s.a: 1, s.b: 1})
			s.Origin.Break(refuse)
			s.start() // without its polls on the origin
			settle()
			// The other mirror announces orders, but never gives them.
			mirrors[1-first].Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if r.URL.Path == wire.PathTakedowns {
					<-r.Context().Done()
					return
				}
				honest.ServeHTTP(w, r)
			})
			s.TakeDown("odd", false, mirrors[first])
			time.Sleep(time.Millisecond)
			s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso")
			s.TakeDown("one", false, mirrors[1-first])
			time.Sleep(time.Millisecond)
			s.TakeDown("one", false, mirrors[first])
			time.Sleep(time.Millisecond)
			s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/x.iso")
		})
	}
}

func TestOnlyAWriteOncePathIsResumedBlindly(t *testing.T) {
	resume := []string{"Range", "bytes=1-"}
	simulate(t, func(s *site) {
		s.ShowImmutable("*.deb")
		s.start()
		s.wantStatus(http.StatusPreconditionFailed, "/iso/x.iso", resume...)
		s.wantBody("one", "/iso/x.iso", "User-Agent", wget)
	})
	simulate(t, func(s *site) {
		s.start()
		s.ShowImmutable("*.iso")
		settle()
		s.wantStatus(http.StatusFound, "/iso/x.iso", resume...)
		s.wantStatus(http.StatusFound, "/iso/x.iso", "User-Agent", wget)

		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", resume...)
		s.wantStatus(http.StatusFound, "/latest.iso", "Range", "bytes=0-")
		s.wantStatus(http.StatusFound, "/latest.iso", "Range", "bytes=1-", "If-Range", `"the mirror judges this"`)
		s.wantStatus(http.StatusFound, "/v/1/latest.iso", resume...)
		s.wantBody("one", "/latest.iso", "User-Agent", wget)
		s.wantBody("one", "/latest.iso", "User-Agent", "unheard-of/1")

		s.wantStatus(http.StatusPreconditionFailed, "/pool/app_1.deb", resume...)
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", append(resume, as(1)...)...)
	})
}

func TestARedirectorRefusesAResumeWhileTheChangeIsSpreading(t *testing.T) {
	simulate(t, func(s *site) {
		s.ShowImmutable("*.iso")
		s.start()
		settle()
		s.Publish(testrepo.Files{"iso/y.iso": "two", "latest.iso": "-> iso/y.iso"})
		time.Sleep(spreadFor / 2)
		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusFound, "/iso/x.iso", "Range", "bytes=1-")
	})
}

func TestExpiredVersionsStopNoResumeWhileTheOriginIsDown(t *testing.T) {
	simulate(t, func(s *site) {
		for version := uint64(1); version < 80; version++ {
			s.Publish(testrepo.Files{"other": fmt.Sprint(version)}, s.a, s.b)
			s.a.Expire(version)
			s.b.Expire(version)
		}
		s.ShowImmutable("*.iso")
		s.start()
		settle()
		s.Origin.Break(refuse)
		for range 2 {
			settle()
			s.wantStatus(http.StatusFound, "/iso/x.iso", "Range", "bytes=1-")
			s.start()
		}
	})
}

func TestANewRedirectorRefusesAResumeAcrossAnExpiredChange(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"r1/net.iso": "1", "r2/net.iso": "2", "stable": "-> r1", "current": "-> stable"}, s.a, s.b)
		s.Publish(testrepo.Files{"stable": "-> r2", "latest.iso": "-> r2/net.iso"}, s.a, s.b)
		s.ShowImmutable("*.iso")
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(1)
			server.Expire(2)
		}
		s.start()
		s.wantStatus(http.StatusFound, "/r2/net.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusPreconditionFailed, "/current/net.iso", "Range", "bytes=1-")
	})
}

func TestACDNMayKeepOnlyWriteOnceFiles(t *testing.T) {
	simulate(t, func(s *site) {
		s.ShowImmutable("*.deb")
		s.start()
		for path, want := range map[string]string{"/pool/app_1.deb": "immutable", "/a/InRelease": "no-cache", "/iso/x.iso": "no-store"} {
			if got := s.get(path, "CDN-Loop", "edge").Get("Cache-Control"); !strings.Contains(got, want) {
				t.Errorf("%s has %q", path, got)
			}
		}
	})
}

func TestAPinnedURLOutlastsTheOriginAndAMirror(t *testing.T) {
	simulate(t, func(s *site) {
		time.Sleep(time.Minute)
		between := fmt.Sprint("/at/@", time.Now().Unix())
		time.Sleep(time.Minute)
		s.release(s.a, s.b)
		s.ShowImmutable("*.deb") // a checkpoint, for the dates
		s.start()
		settle()
		s.Origin.Stop()
		s.a.Stop()
		time.Sleep(moment)
		s.wantBody("1", "/v/1/a/InRelease")
		s.wantBody("1", between+"/a/InRelease")
		s.wantHolders("/v/1/pool/app_1.deb", holders{s.b: 1})
		s.wantStatus(http.StatusNotFound, "/v/1/pool/app_2.deb")
		s.wantStatus(http.StatusNotFound, "/at/2999-01-01/a/InRelease")
		s.wantStatus(http.StatusBadRequest, "/at/noon/a/InRelease")
	})
}

func TestBrowsersGetListingsAndOperatorsAreToldOfHiddenPaths(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"v/hidden": "h", "status/shown": "s", "latest/x": "x"}, s.a, s.b)
		s.start()
		browser := []string{"Accept", "text/html,application/xhtml+xml"}
		if page := s.wantStatus(http.StatusOK, "/", browser...).body; !strings.Contains(page, `href="./pool/"`) || strings.Contains(page, "versions") {
			t.Errorf("the top is\n%s", page)
		}
		if page := s.wantStatus(http.StatusNotFound, "/iso/gone.iso", browser...).body; !strings.Contains(page, `href="./"`) {
			t.Errorf("the error page is\n%s", page)
		}
		s.wantStatus(http.StatusMovedPermanently, "/pool")
		s.wantStatus(http.StatusFound, "/status/shown")
		s.wantStatus(http.StatusFound, "/latest/x")
		if status := s.get("/status").body; strings.Count(status, "is hidden") != 1 || !strings.Contains(status, `\"v/\"`) {
			t.Errorf("the status is %s", status)
		}
	})
}

func TestDownloadsAreCountedAcrossARestart(t *testing.T) {
	simulate(t, func(s *site) {
		s.List(s.a)
		for machine := range 2 {
			s.start()
			s.get("/a/InRelease", as(machine)...)
			s.get("/pool/app_1.deb", as(machine)...)
			s.get("/iso/x.iso", "User-Agent", wget)
		}
		report := s.get("/-/downloads/?prefix=pool/").body
		for _, want := range []string{`"files":{"pool/app_1.deb":2}`, `"(redirector)":{"downloads":2,"bytes":6}`, `{"downloads":2,"bytes":10}`} {
			if !strings.Contains(report, want) {
				t.Errorf("the report lacks %s: %s", want, report)
			}
		}
	})
}

func TestBadSettingsAreRefused(t *testing.T) {
	for name, s := range map[string]Settings{
		"a bad pattern":  {Paths: []string{"[a"}},
		"a bad peer":     {Peers: []string{"b.example.org"}},
		"a plain peer":   {Peers: []string{"http://b.example.org"}},
		"a short secret": {PeerSecret: secretFile(t, "short\n")},
		"a huge secret":  {PeerSecret: "/dev/zero"},
		"no database":    {GeoIP: "absent.mmdb"},
		"another format": {GeoIP: "redirector.go"},
	} {
		if _, err := Open(Config{Settings: s}); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARedirectWaitsForNoManifest(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.Publish(testrepo.Files{"deep/down/new_1.deb": "new"}, s.a, s.b)
		settle()
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if !strings.HasPrefix(r.URL.Path, wire.PathObjects) {
					honest.ServeHTTP(w, r)
				}
			})
		}
		s.wantStatus(http.StatusFound, "/deep/down/new_1.deb")
	})
}

func TestAVisitOutlastsARestartOfALoneRedirector(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("1", "/a/InRelease", as(1)...)
		s.release(s.a, s.b)
		s.start()
		s.wantBody("2", "/b/InRelease", as(2)...)
		s.wantBody("1", "/b/InRelease", as(1)...)
	})
}

func TestARecoveryEndsVisitsAndRefusesAnAptThatHoldsALostRelease(t *testing.T) {
	simulate(t, func(s *site) {
		kept := s.Head
		time.Sleep(time.Minute)
		s.release(s.a, s.b)
		s.start()
		lost := s.wantStatus(http.StatusOK, "/a/InRelease", as(1)...).Get("Last-Modified")
		time.Sleep(10 * time.Second)
		s.Recover(kept)
		settle()
		s.wantStatus(http.StatusGone, "/b/InRelease", as(1)...)
		s.wantStatus(http.StatusConflict, "/a/InRelease", append(as(1), "If-Modified-Since", lost)...)
		s.wantStatus(http.StatusNotFound, "/pool/app_2.deb", as(1)...)
	})
}

// apt without the archive's key names a time only for Release.
func TestAptWithoutTheKeyIsToldOfALostRelease(t *testing.T) {
	simulate(t, func(s *site) {
		key := testpgp.NewKey()
		signed := map[string]string{}
		sign := func(text string) {
			time.Sleep(time.Minute)
			signed[text] = key.ClearSign(text)
			s.Publish(testrepo.Files{"a/InRelease": signed[text], "a/Release": text, "a/Release.gpg": key.Sign(text, true)}, s.a, s.b)
		}
		s.Publish(testrepo.Files{"c/Release": "abandoned", "c/Release.gpg": key.Sign("abandoned", true)}, s.a, s.b)
		time.Sleep(time.Minute)
		alone := key.ClearSign("alone")
		s.Publish(testrepo.Files{"c/InRelease": alone, "b/InRelease": alone, "b/Release": "alone", "b/Release.gpg": key.Sign("alone", false)}, s.a, s.b)
		s.Publish(testrepo.Files{"a/Release": "kept"}, s.a, s.b)
		sign("kept")
		kept := s.Head
		sign("lost")
		s.start()
		lost := s.wantStatus(http.StatusOK, "/a/InRelease", as(1)...).Get("Last-Modified")
		time.Sleep(10 * time.Second)
		s.Recover(kept)
		time.Sleep(2 * visit.Linger)
		s.wantStatus(http.StatusNotFound, "/a/InRelease", as(1)...)
		s.wantStatus(http.StatusConflict, "/a/Release", append(as(1), "If-Modified-Since", lost)...)
		s.wantBody("kept", "/a/Release", as(2)...)
		s.wantBody(alone, "/b/InRelease", as(2)...)
		s.wantBody(alone, "/c/InRelease", as(2)...)
		s.wantBody(signed["kept"], "/a/InRelease")
		sign("again")
		settle()
		s.wantBody(signed["again"], "/a/InRelease", as(3)...)
	})
}

func TestAnExpiredVersionEndsItsVisitsAndGivesNoPackage(t *testing.T) {
	simulate(t, func(s *site) {
		s.Retention = 10 * time.Second
		s.release(s.a, s.b)
		s.start()
		s.wantBody("2", "/a/InRelease", as(1)...)
		s.release(s.a, s.b)
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(2)
		}
		settle()
		s.wantStatus(http.StatusGone, "/b/InRelease", as(1)...)
		s.wantBody("3", "/a/InRelease", as(1)...)
		s.wantBody("3", "/b/InRelease", as(1)...)
		s.wantStatus(http.StatusNotFound, "/pool/app_2.deb", as(1)...)
		s.wantStatus(http.StatusGone, "/v/2/a/InRelease")
	})
}

func TestAVersionThatOnlyARefusingMirrorMayHaveIsGone(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.wantStatus(http.StatusFound, "/v/1/pool/app_1.deb")
		s.release(s.a)
		s.List(s.a)
		s.b.Break(refuse) // as at its monthly limit
		s.a.Expire(1)
		s.Origin.Expire(1)
		settle()
		s.wantStatus(http.StatusGone, "/v/1/pool/app_1.deb")
	})
}

// apt remembers a refused connection until it exits, and its second entry may lead to a redirector that knows nothing of its first try.
func TestAptIsSentToAMirrorThatHasJustComeBackOnlyIfThereIsNoOther(t *testing.T) {
	simulate(t, func(s *site) {
		sentToB := func(from int) (count int) {
			for machine := range 40 {
				if strings.HasPrefix(s.wantStatus(http.StatusFound, "/pool/app_1.deb", as(from+machine)...).Get("Location"), s.b.URL+"/") {
					count++
				}
			}
			return count
		}
		s.start()
		s.b.Break(refuse)
		settle()
		s.b.Break(nil)
		time.Sleep(5 * time.Second)
		s.wantHolders("/pool/app_1.deb", holders{s.a: 1, s.b: 1})
		if n := sentToB(100); n > 0 {
			s.t.Errorf("%d were sent there", n)
		}
		s.a.Break(refuse)
		time.Sleep(10 * time.Second)
		if n := sentToB(200); n != 40 {
			s.t.Errorf("with the other down, %d were sent there", n)
		}
		s.a.Break(nil)
		time.Sleep(2 * time.Minute)
		if n := sentToB(300); n == 0 || n == 40 {
			s.t.Errorf("minutes later, %d were sent there", n)
		}
	})
}

func TestNoReaderWaitsForAStaleMirrorsManifest(t *testing.T) {
	simulate(t, func(s *site) {
		s.release(s.a)
		s.start()
		settle()
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if strings.HasPrefix(r.URL.Path, "/object") {
					refuse(w, r, honest)
				} else {
					honest.ServeHTTP(w, r)
				}
			})
		}
		s.wantHolders("/pool/lib_1.deb", holders{s.a: 2, s.b: 1})
	})
}

func TestReadersAreRedirectedAcrossARotation(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.Rotate()
		s.release(s.a, s.b)
		s.List(s.b)
		settle()
		s.wantBody("2", "/a/InRelease")
		s.wantHolders("/pool/app_2.deb", holders{s.b: 2})
	})
}
