package redirector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/maxmind/mmdbwriter"
	"github.com/maxmind/mmdbwriter/mmdbtype"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func must[T any](value T, err error) T { return testrepo.Must(value, err) }

// site is a redirector before two listed mirrors, on a simulated clock.
type site struct {
	*testrepo.Repo
	t      *testing.T
	a, b   *testrepo.Server
	config Config
	url    string
	client *http.Client
	stop   func()
}

func simulate(t *testing.T, test func(*site)) {
	testrepo.Simulate(t, func(t *testing.T, r *testrepo.Repo) {
		s := &site{Repo: r, t: t, a: r.NewMirror(), b: r.NewMirror(), stop: func() {}}
		s.config = Config{
			Session: session.Options{Repo: r.Config, StateDir: t.TempDir(), HTTPClient: r.HTTPClient},
			Paths:   []string{"*.iso"}, Logger: slog.New(slog.DiscardHandler),
		}
		r.Publish(testrepo.Files{"iso/a b+?.iso": "odd", "iso/x.iso": "one", "latest.iso": "-> iso/x.iso", "folder.iso": testrepo.Folder, "index": "i"}, s.a, s.b)
		r.List(s.a, s.b)
		defer func() { s.stop() }()
		test(s)
	})
}

// start starts the redirector, or restarts it.
func (s *site) start() {
	s.stop()
	network := new(testnet.Network)
	listener := network.Listen()
	s.url = "http://" + listener.Addr().String()
	s.client = &http.Client{
		Transport:     &http.Transport{DialContext: network.Dial},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	r := must(Open(s.config))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- r.Serve(ctx, listener) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			s.t.Error(err)
		}
	})
}

func (s *site) get(path string, headers ...string) (status int, location, body string) {
	request := must(http.NewRequest(http.MethodGet, s.url+path, nil))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := s.client.Do(request)
	if err != nil {
		s.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, response.Header.Get("Location"), string(must(io.ReadAll(response.Body)))
}

func (s *site) wantStatus(want int, path string, headers ...string) {
	s.t.Helper()
	if status, _, body := s.get(path, headers...); status != want {
		s.t.Errorf("%s with %q gave %d, %q; want %d", path, headers, status, body, want)
	}
}

// wantServers checks where many requests are sent.
func (s *site) wantServers(version int, path string, servers ...*testrepo.Server) {
	s.t.Helper()
	got, want := map[string]bool{}, map[string]bool{}
	for range 80 {
		_, location, _ := s.get(path)
		got[location] = true
	}
	for _, server := range servers {
		want[fmt.Sprintf("%s/v/%d%s", server.URL, version, path)] = true
	}
	if !maps.Equal(got, want) {
		s.t.Errorf("%s went to %v; want %v", path, got, want)
	}
}

func settle() { time.Sleep(3 * spreadFor) }

func refuse(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusServiceUnavailable)
}

func TestOnlyFilesThatMatchAreRedirected(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		for _, path := range []string{"/iso/x.iso", "/latest.iso", "/iso/a%20b%2B%3F.iso"} {
			s.wantServers(1, path, s.a, s.b)
		}
		for _, path := range []string{"/", "/index", "/none.iso", "/folder.iso", "/iso//x.iso", "/x.iso/../index", "/iso/x.iso/", "/%00.iso"} {
			s.wantStatus(http.StatusNotFound, path)
		}
		_, _, metalink := s.get("/latest.iso?metalink")
		for _, want := range []string{`name="latest.iso"`, "<size>3<", object.Sum([]byte("one")).String(), s.a.URL + "/v/1/latest.iso", s.b.URL + "/v/1/latest.iso"} {
			if !strings.Contains(metalink, want) {
				s.t.Errorf("the metalink lacks %s:\n%s", want, metalink)
			}
		}
	})
}

func TestReadersGoOnlyToListedMirrorsThatHoldTheVersion(t *testing.T) {
	simulate(t, func(s *site) {
		c := s.NewMirror()
		c.Take(s.Head)
		s.List(s.a, s.b, c)
		s.start()
		s.wantServers(1, "/iso/x.iso", s.a, s.b, c)
		s.Publish(testrepo.Files{"other": "2"}, s.a)
		time.Sleep(spreadFor - leastPause)
		s.wantServers(1, "/iso/x.iso", s.a, s.b, c) // while it spreads
		settle()
		s.wantServers(2, "/iso/x.iso", s.a)
		s.b.Take(s.Head)
		s.a.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
		settle()
		s.wantServers(2, "/iso/x.iso", s.b)
		s.a.Break(nil)
		s.List(s.a)
		settle()
		s.wantServers(2, "/iso/x.iso", s.a)
		s.a.Break(refuse)
		settle()
		s.wantServers(2, "/iso/x.iso", s.Origin)
	})
}

func TestWithTheOriginDownItWorksAndNeverGoesBack(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"new.iso": "2"}, s.a)
		s.start()
		settle()
		s.Origin.Break(refuse)
		for range 2 {
			settle()
			s.wantServers(2, "/new.iso", s.a)
			s.wantStatus(http.StatusFound, "/iso/x.iso", "Range", "bytes=1-")
			s.start()
		}
		s.a.Break(refuse)
		for range 2 {
			settle()
			s.wantStatus(http.StatusServiceUnavailable, "/iso/x.iso")
			s.wantStatus(http.StatusServiceUnavailable, "/healthz")
			s.start()
		}
	})
}

func TestNobodyIsSentToAMirrorThatLacksATakedown(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantServers(1, "/iso/x.iso", s.a, s.b)
		s.TakeDown("odd", false, s.a)
		time.Sleep(surveyEvery + leastPause)
		s.wantServers(1, "/iso/x.iso", s.a)
		s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso")
		s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso?metalink")
		s.a.Break(refuse)
		s.Origin.Break(refuse)
		s.start()
		s.wantStatus(http.StatusServiceUnavailable, "/iso/x.iso")
	})
}

func TestABrowsersErrorPageLeadsToACurrentMirror(t *testing.T) {
	simulate(t, func(s *site) {
		s.TakeDown("odd", false, s.a)
		s.start()
		settle()
		for path, want := range map[string]int{"/iso/gone.iso": http.StatusNotFound, "/iso/a%20b%2B%3F.iso": http.StatusUnavailableForLegalReasons} {
			status, _, page := s.get(path, "Accept", "text/html,application/xhtml+xml")
			if status != want || !strings.Contains(page, `href="`+s.a.URL+`/latest/iso/"`) {
				s.t.Errorf("%s gave a browser %d:\n%s", path, status, page)
			}
			if _, _, text := s.get(path); strings.Contains(text, "href") {
				s.t.Errorf("%s gave a tool a page", path)
			}
		}
	})
}

func TestATakedownCountsAsSoonAsTheOriginHasIt(t *testing.T) {
	for _, sinceSurvey := range []time.Duration{time.Millisecond, leastPause, surveyEvery / 2} {
		simulate(t, func(s *site) {
			s.start()
			s.wantServers(1, "/iso/x.iso", s.a, s.b)
			time.Sleep(sinceSurvey)
			s.TakeDown("odd", false)
			time.Sleep(time.Millisecond)
			s.wantStatus(http.StatusUnavailableForLegalReasons, "/iso/a%20b%2B%3F.iso")
			began := time.Now()
			s.wantServers(1, "/iso/x.iso", s.Origin)
			if waited := time.Since(began); waited > 2*leastPause {
				t.Errorf("other files waited %v", waited)
			}
		})
	}
}

func TestWithNoOriginATakedownCountsAsSoonAsAnyMirrorHasIt(t *testing.T) {
	for first := range 2 {
		simulate(t, func(s *site) {
			mirrors := []*testrepo.Server{s.a, s.b}
			s.start()
			s.wantServers(1, "/iso/x.iso", mirrors...)
			s.Origin.Break(refuse)
			s.start() // without its polls on the origin
			settle()
			time.Sleep(surveyEvery / 2)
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

func TestPathsThroughLoopsOfSymlinksDoNotFillTheDisk(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"a": "-> .", "b": "-> ."}, s.a, s.b)
		s.start()
		s.wantStatus(http.StatusFound, "/a/iso/x.iso", "Range", "bytes=1-")
		for i := range 50 {
			path := strings.NewReplacer("0", "/a", "1", "/b").Replace(fmt.Sprintf("%08b", i)) + "/iso/x.iso"
			s.wantStatus(http.StatusFound, path)
			s.wantStatus(http.StatusPreconditionFailed, path, "Range", "bytes=1-")
		}
		if records := must(os.ReadDir(filepath.Join(s.config.Session.StateDir, "redirected"))); len(records) != 1 {
			t.Errorf("it keeps %d records", len(records))
		}
	})
}

func TestAChangedFileIsNotResumed(t *testing.T) {
	resume := []string{"Range", "bytes=1-"}
	change := func(s *site) {
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a, s.b)
		s.Publish(testrepo.Files{"other": "3"}, s.a, s.b)
	}
	wantRefused := func(s *site) {
		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", resume...)
		s.wantStatus(http.StatusFound, "/latest.iso", "Range", "bytes=0-")
		s.wantStatus(http.StatusFound, "/latest.iso", "Range", "bytes=1-", "If-Range", `"the mirror judges this"`)
		s.wantStatus(http.StatusFound, "/iso/a%20b%2B%3F.iso", resume...)
	}
	t.Run("that another redirector served", func(t *testing.T) {
		simulate(t, func(s *site) {
			change(s)
			s.start()
			wantRefused(s)
		})
	})
	t.Run("whose old content has expired", func(t *testing.T) {
		simulate(t, func(s *site) {
			s.start()
			s.wantStatus(http.StatusFound, "/latest.iso", resume...)
			s.stop()
			change(s)
			for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
				server.Expire(1)
			}
			s.start()
			wantRefused(s)
		})
	})
}

func TestEveryClientIsKeptFromResumingAChangedFileAtTheMirror(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a, s.b)
		s.start()
		if _, location, _ := s.get("/latest.iso"); !strings.HasSuffix(location, "?no-resume") {
			t.Errorf("it redirects to %s", location)
		}
	})
}

func TestAResumeIsRefusedIfAVersionCannotBeSearched(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.stop()
		s.Publish(testrepo.Files{"skipped": "2"})
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a, s.b)
		s.Origin.Break(refuse)
		s.start()
		settle()
		s.wantStatus(http.StatusServiceUnavailable, "/latest.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusFound, "/latest.iso")
	})
}

func TestExpiredVersionsStopNoResumeWhileTheOriginIsDown(t *testing.T) {
	simulate(t, func(s *site) {
		for version := uint64(1); version < 80; version++ {
			s.Publish(testrepo.Files{"other": fmt.Sprint(version)}, s.a, s.b)
			s.a.Expire(version)
			s.b.Expire(version)
		}
		s.start()
		settle()
		s.Origin.Break(refuse)
		s.wantStatus(http.StatusFound, "/latest.iso", "Range", "bytes=1-")
	})
}

func TestAChangeIsRememberedThoughNobodyAskedHere(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.Publish(testrepo.Files{"iso/x.iso": "two", "iso/y.iso": "new", "latest.iso": "-> iso/y.iso"}, s.a, s.b)
		settle()
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(1)
		}
		s.wantStatus(http.StatusPreconditionFailed, "/iso/x.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusFound, "/iso/y.iso", "Range", "bytes=1-")
	})
}

func TestAChangeBehindASymlinkIsRememberedThoughNobodyAskedHere(t *testing.T) {
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"r1/net.iso": "1", "r1/same.iso": "s", "current": "-> r1", "dangling": "-> none"}, s.a, s.b)
		s.start()
		settle()
		s.Publish(testrepo.Files{
			"iso/x.iso": "two", "r2/net.iso": "2", "r2/same.iso": "s", "r2/new.iso": "n", "current": "-> r2", "dangling": testrepo.Deleted,
		}, s.a, s.b)
		settle()
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(1)
			server.Expire(2)
		}
		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusPreconditionFailed, "/current/net.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusFound, "/current/same.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusFound, "/current/new.iso", "Range", "bytes=1-")
	})
}

// Another redirector may have given the newer version's file.
func TestARedirectorThatCannotFollowLetsNothingResume(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantStatus(http.StatusFound, "/latest.iso", "Range", "bytes=1-")
		obstacle := filepath.Join(filepath.Dir(must(filepath.Glob(s.config.Session.StateDir + "/*/*/roots/1"))[0]), "2")
		must(0, os.Mkdir(obstacle, 0o700))
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a, s.b)
		settle()
		s.wantStatus(http.StatusServiceUnavailable, "/latest.iso", "Range", "bytes=1-")
		if _, location, _ := s.get("/latest.iso"); !strings.HasSuffix(location, "/v/1/latest.iso?no-resume") {
			t.Errorf("a whole download goes to %q", location)
		}
		must(0, os.Remove(obstacle))
		settle()
		s.wantStatus(http.StatusPreconditionFailed, "/latest.iso", "Range", "bytes=1-")
		s.wantStatus(http.StatusFound, "/iso/a%20b+%3F.iso", "Range", "bytes=1-")
	})
}

func TestKnownARedirectorRefusesAResumeWhileTheChangeIsSpreading(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.Publish(testrepo.Files{"iso/x.iso": "two"})
		time.Sleep(spreadFor / 2)
		if status, _, _ := s.get("/latest.iso", "Range", "bytes=1-"); status == http.StatusFound {
			fault = fmt.Errorf("the resume gets %d", status)
		}
	})
	testbug.Known(t, "lagging-redirector-splices-a-resume", fault)
}

func TestKnownANewRedirectorRefusesAResumeAcrossAnExpiredChange(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.Publish(testrepo.Files{"iso/x.iso": "two"}, s.a, s.b)
		for _, server := range []*testrepo.Server{s.a, s.b, s.Origin} {
			server.Expire(1)
		}
		s.start()
		if status, _, _ := s.get("/latest.iso", "Range", "bytes=1-"); status != http.StatusPreconditionFailed {
			fault = fmt.Errorf("the resume gets %d", status)
		}
	})
	testbug.Known(t, "new-redirector-misses-an-old-change", fault)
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

// writeGeoIP writes a database of networks, each with a country and its continent.
func writeGeoIP(t *testing.T, networks map[string][2]string) string {
	tree := must(mmdbwriter.New(mmdbwriter.Options{IncludeReservedNetworks: true}))
	for cidr, at := range networks {
		_, network, _ := net.ParseCIDR(cidr)
		record := mmdbtype.Map{"country": mmdbtype.Map{"iso_code": mmdbtype.String(at[0])}, "continent": mmdbtype.Map{"code": mmdbtype.String(at[1])}}
		must(tree, tree.Insert(network, record))
	}
	file := must(os.Create(filepath.Join(t.TempDir(), "countries.mmdb")))
	defer file.Close()
	must(tree.WriteTo(file))
	return file.Name()
}

func TestMirrorsAreChosenByRegionAndWeight(t *testing.T) {
	geo := must(openGeoIP(writeGeoIP(t, map[string][2]string{
		"10.1.0.0/16": {"DE", "EU"}, "10.2.0.0/16": {"FR", "EU"}, "10.3.0.0/16": {"US", "NA"},
		"10.4.0.0/16": {"NA", "AF"}, "2001:db8::/32": {"PL", "EU"},
	})))
	const de, fr, us = "http://10.1.0.1", "http://10.2.0.1:8080/pub", "http://10.3.0.1"
	servers := []trust.Mirror{{URL: de, Uplink: 1000}, {URL: fr, Uplink: 3000}, {URL: us, Uplink: 4000}}
	offered := &table{regions: groupByRegion(servers, geo.locate(t.Context(), servers))}
	world := map[string]float64{de: 0.125, fr: 0.375, us: 0.5}
	for client, want := range map[string]map[string]float64{
		"10.1.9.9": {de: 1}, "2001:db8::1": {de: 0.25, fr: 0.75}, "10.4.0.1": world, "192.0.2.1": world,
	} {
		at := geo.find(netip.MustParseAddr(client))
		const draws = 40_000 // so that 0.03 is twelve standard deviations
		got := map[string]float64{}
		for range draws {
			got[offered.choose(at)] += 1.0 / draws
		}
		if !maps.EqualFunc(got, want, func(a, b float64) bool { return max(a-b, b-a) < 0.03 }) {
			t.Errorf("%s went to %v; want %v", client, got, want)
		}
	}
	if got := offered.chooseSeveral(geo.find(netip.MustParseAddr("10.2.9.9")), metalinkURLs); !slices.Equal(got, []string{fr, de, us}) {
		t.Errorf("a metalink has %v", got)
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for name, c := range map[string]Config{
		"no pattern":     {},
		"a bad pattern":  {Paths: []string{"[a"}},
		"no database":    {Paths: []string{"*"}, GeoIP: "absent.mmdb"},
		"another format": {Paths: []string{"*"}, GeoIP: "redirector.go"},
		"no countries":   {Paths: []string{"*"}, GeoIP: writeGeoIP(t, map[string][2]string{"10.0.0.0/8": {}})},
	} {
		if _, err := Open(c); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
