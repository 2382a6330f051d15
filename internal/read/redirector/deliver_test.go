package redirector

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestPacmanIsSentOnlyWhereThePackageHasItsSignature(t *testing.T) {
	const file = "demo-1-1-any.pkg.tar.zst"
	for name, before := range map[string]testrepo.Files{"replaced": {file: "demo", file + ".sig": "old"}, "added": {file: "demo"}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				s.Publish(before, s.a, s.b)
				s.List(s.b)
				s.start()
				s.wantStatus(http.StatusFound, "/"+file, "User-Agent", "pacman/6 first")
				s.Publish(testrepo.Files{file + ".sig": "new"}, s.a)
				settle()
				s.wantBody("demo", "/"+file, pacman...)
				s.wantStatus(http.StatusFound, "/"+file, dnf...)
			})
		})
	}
}

func TestAClientThatMayGoByAFilesTimeIsSentOnlyWhereItHasThatTime(t *testing.T) {
	simulate(t, func(s *site) {
		for _, text := range []string{"bad", "lib 1"} {
			time.Sleep(2 * time.Second)
			s.Publish(testrepo.Files{"pool/lib_1.deb": text}, s.a)
		}
		s.List(s.b)
		s.start()
		settle()
		s.wantBody("lib 1", "/pool/lib_1.deb", "If-Modified-Since", time.Now().Add(-2*spreadFor-time.Second).UTC().Format(http.TimeFormat))
		s.wantStatus(http.StatusFound, "/pool/lib_1.deb", as(1)...)
	})
}

// withoutTLS lets a test's mirror have an https:// URL.
type withoutTLS struct{ http.RoundTripper }

func (w withoutTLS) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "http"
	return w.RoundTripper.RoundTrip(r)
}

func TestAptThatCameByHTTPIsNotSentToHTTPS(t *testing.T) {
	simulate(t, func(s *site) {
		secure := s.b.Alias()
		secure.URL = strings.Replace(secure.URL, "http:", "https:", 1)
		s.List(secure)
		s.config.HTTPClient = &http.Client{Transport: withoutTLS{s.HTTPClient.Transport}}
		s.start()
		settle()
		s.wantHolders("/pool/app_1.deb", holders{secure: 1})
		s.wantBody("app 1", "/pool/app_1.deb", as(1)...)
		s.config.HTTPSOnly = true
		s.start()
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", as(2)...)
	})
}

func TestIndexesOutlastAnOriginThatDiesAheadOfTheMirrors(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		s.wantBody("1\n", "/-/latest")
		s.Publish(testrepo.Files{"a/InRelease": "only at the origin", "a/Packages": testrepo.Binary(1, 1<<20)})
		settle()
		s.wantBody("2\n", "/-/latest") // from which there is no going back
		s.Origin.Stop()
		for range 2 {
			settle()
			s.wantBody("only at the origin", "/a/InRelease", as(1)...)
			s.wantStatus(http.StatusOK, "/a/Packages", as(1)...)
			s.wantBody("1", "/b/InRelease", as(1)...)
			s.wantStatus(http.StatusFound, "/pool/lib_1.deb", as(1)...)
			s.start()
		}
	})
}

func TestAClientIsSentOnlyToAnAddressLikeItsOwn(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", "X-Forwarded-For", "192.0.2.7")
		s.wantStatus(http.StatusFound, "/pool/app_1.deb", "X-Forwarded-For", "::ffff:192.0.2.8")
		s.wantBody("app 1", "/pool/app_1.deb", "X-Forwarded-For", "2001:db8::7")
	})
}

// hideRanges puts each server behind a cache that drops them.
func (s *site) hideRanges(servers ...*testrepo.Server) {
	for _, server := range servers {
		server.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			r.Header.Del("Range")
			honest.ServeHTTP(w, r)
		})
	}
}

func TestAProxiedDownloadGoesOnlyToAMirrorThatRefusesItsResume(t *testing.T) {
	simulate(t, func(s *site) {
		s.hideRanges(s.a)
		s.start()
		settle()
		for agent, refusal := range map[string]int{wget: http.StatusPreconditionFailed, "curl/8.0": http.StatusPreconditionFailed, "Wget/2.2.0": http.StatusNotFound} {
			for range 10 {
				link := s.wantStatus(http.StatusFound, "/iso/x.iso", "User-Agent", agent, "Accept", "*/*", "Via", "1.1 cdn").Get("Location")
				if !strings.HasPrefix(link, s.b.URL+"/") || !strings.HasSuffix(link, "/iso/x.iso") {
					t.Fatalf("%s is sent to %s", agent, link)
				}
				mirror := &door{url: link, site: &site{t: s.t, client: s.HTTPClient}}
				mirror.wantStatus(refusal, "", "User-Agent", agent, "Range", "bytes=1-")
				if got := mirror.wantStatus(http.StatusOK, "", "User-Agent", agent); got.body != "one" || got.Get("Cache-Control") != "no-store" {
					t.Errorf("a new download gives %q, to be kept by %q", got.body, got.Get("Cache-Control"))
				}
			}
		}
	})
}

func TestWhichWgetIsRedirected(t *testing.T) {
	const wget2 = "Wget/2.2.0"
	simulate(t, func(s *site) {
		s.start()
		settle()
		for request, status := range map[[3]string]int{
			{wget, "Connection", "Keep-Alive"}: http.StatusOK, {wget, "Connection", "keep-alive"}: http.StatusFound,
			{wget2, "Via", "1.1 cdn"}: http.StatusFound, {wget2, "Connection", "keep-alive"}: http.StatusOK,
		} {
			s.wantStatus(status, "/iso/x.iso", "User-Agent", request[0], "Accept", "*/*", request[1], request[2])
		}
		s.wantBody("one", "/iso/x.iso", "User-Agent", wget2, "Via", "1.1 cdn", "Accept", "text/html,*/*;q=0.8")
		s.wantBody("one", "/iso/x.iso", "User-Agent", wget2, "Via", "1.1 cdn", "Referer", s.url+"/iso/")
		s.wantStatus(http.StatusFound, "/v/1/iso/x.iso", "User-Agent", wget2)
		s.wantBody("one", "/v/1/iso/x.iso", "User-Agent", wget2, "Referer", s.url+"/v/1/iso/")
		s.wantBody("one", "/v/1/iso/x.iso", "User-Agent", wget2, "Accept", "text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8")
		s.wantStatus(http.StatusFound, "/v/1/iso/x.iso", "User-Agent", wget2, "Accept", "*/*")
	})
}

func TestKnownWgetBehindACDNIsSafeWithNoSuchMirror(t *testing.T) {
	var fault error
	simulate(t, func(s *site) {
		s.hideRanges(s.a, s.b)
		s.start()
		if s.get("/iso/x.iso", "User-Agent", wget, "Accept", "*/*", "Via", "1.1 cdn").status == http.StatusOK {
			fault = errors.New("a resume would skip into the file")
		}
	})
	testbug.Known(t, "cdn-that-hides-a-range-splices-a-download", fault)
}

func TestOnlyWgetBehindANamelessProxyGetsAWholeFileAsPartial(t *testing.T) {
	simulate(t, func(s *site) {
		s.hideRanges(s.a, s.b)
		s.start()
		s.wantStatus(http.StatusOK, "/iso/x.iso", "User-Agent", wget)
		for header, status := range map[[2]string]int{
			{"Connection", "Keep-Alive"}: http.StatusOK, {"Via", "1.1 cdn"}: http.StatusOK, {"CDN-Loop", "nginx"}: http.StatusOK,
			{"Connection", "close"}: http.StatusPartialContent, {"X-Forwarded-For", "192.0.2.7"}: http.StatusPartialContent,
		} {
			if got := s.wantStatus(status, "/iso/x.iso", "User-Agent", wget, "Accept", "*/*", header[0], header[1]); got.body != "one" {
				t.Errorf("with %q it gives %q", header, got.body)
			}
		}
	})
}

// Varnish asks for gzip whatever its client did, and unpacks only a whole answer.
func TestAFileThatIsCalledPartialIsNotCompressed(t *testing.T) {
	simulate(t, func(s *site) {
		text := strings.Repeat("echo a line of a long script\n", 4000)
		s.Publish(testrepo.Files{"install.sh": text}, s.a, s.b)
		s.hideRanges(s.a, s.b)
		s.start()
		got := s.wantStatus(http.StatusPartialContent, "/install.sh", "User-Agent", wget, "Accept", "*/*", "X-Forwarded-For", "192.0.2.7", "Accept-Encoding", "gzip")
		if got.body != text {
			t.Errorf("it gives %d bytes in the coding %q", len(got.body), got.Get("Content-Encoding"))
		}
	})
}

func TestAResumeWaitsForItsVersionsCheckpoint(t *testing.T) {
	simulate(t, func(s *site) {
		s.start()
		settle()
		s.wantStatus(http.StatusServiceUnavailable, "/iso/x.iso", "Range", "bytes=1-")
		for _, server := range s.servers() { // so that it asks again soon
			server.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				ctx, cancel := context.WithTimeout(r.Context(), moment)
				defer cancel()
				honest.ServeHTTP(w, r.WithContext(ctx))
			})
		}
		settle()
		time.AfterFunc(time.Second, func() { s.ShowImmutable("*.iso") })
		s.wantStatus(http.StatusFound, "/iso/x.iso", "Range", "bytes=1-")
	})
}
