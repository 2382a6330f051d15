package e2e

import (
	"bytes"
	"crypto/rand"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// cacheSite has two mirrors, a listed cache at $CACHE and a redirector at $LINK.
type cacheSite struct {
	*site
	cache, link         string
	stopCache, stopLink func()
}

func newCacheSite(t *testing.T, cacheFlags func(*site) string) *cacheSite {
	need(t, "curl")
	s := &cacheSite{site: newSite(t, time.Hour)}
	s.write("tree/pool/app_1_all.deb", testrepo.Binary(1, 300_000))
	s.write("tree/pool/rare_1_all.deb", testrepo.Binary(2, 300_000))
	s.publish()
	cache, link := testport.Addr(t, "127.0.0.5"), testport.Addr(t, "127.0.0.4")
	s.cache, s.link = "http://"+cache, "http://"+link
	s.env = append(s.env, "CACHE="+s.cache, "LINK="+s.link)
	s.sh("slipway grant mirror small -o small.key")
	s.stopCache = s.serve("slipway cache --data small --size 20MB --key small.key --listen %s --advertise $CACHE %s", cache, cacheFlags(s.site))
	s.startLink()
	return s
}

func (s *cacheSite) startLink() {
	s.stopLink = s.serve("slipway redirector --listen %s --state redirector", strings.TrimPrefix(s.link, "http://"))
	s.awaitOutput(`"caches":1`, "curl -s $LINK/status")
}

func noFlags(*site) string { return "" }

// toCache downloads a file as so many machines, and returns how many were sent to the cache.
func (s *cacheSite) toCache(path string, machines int) (count int) {
	s.t.Helper()
	want := must(os.ReadFile(filepath.Join(s.dir, "tree", path)))
	for range machines {
		request := must(http.NewRequest(http.MethodGet, s.link+"/"+path, nil))
		request.Header.Set("User-Agent", "curl/"+rand.Text())
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			s.t.Fatal(err)
		}
		got := must(io.ReadAll(response.Body))
		_ = response.Body.Close()
		if !bytes.Equal(got, want) {
			s.t.Fatalf("%s gave %s and %d bytes", response.Request.URL, response.Status, len(got))
		}
		if "http://"+response.Request.URL.Host == s.cache {
			count++
		}
	}
	return count
}

func (s *cacheSite) awaitReaders(path string, atLeast int) {
	s.t.Helper()
	sent := 0
	s.eventually("the cache got readers", func() bool { sent += s.toCache(path, 10); return sent >= atLeast })
}

func (s *cacheSite) fetched() uint64 {
	return must(wire.NewClient(s.cache, http.DefaultClient).Status(s.t.Context())).FetchedBytes
}

func TestAListedCacheGetsPopularFilesAndIsNeverAMirror(t *testing.T) {
	s := newCacheSite(t, noFlags)
	s.awaitReaders("pool/app_1_all.deb", 20)
	if n := s.toCache("pool/rare_1_all.deb", 2); n > 0 {
		t.Errorf("%d readers of a rare file were sent to the cache", n)
	}
	origin := s.origin.Nodes[0].URL
	s.sh("curl -fs %s/caches | grep -F $CACHE; curl -fs %[1]s/mirrors >out; slipway pin --for urls >>out; ! grep -F $CACHE out", origin)
	s.sh("slipway status | grep -A1 '^CACHE' | grep ^small; slipway grants | grep 'small.*used by a cache'")

	before := s.fetched()
	s.sh("rm tree/pool/*")
	s.write("tree/pool/app_2_all.deb", testrepo.Binary(3, 1_000_000))
	s.write("tree/pool/rare_2_all.deb", testrepo.Binary(4, 1_000_000))
	s.publish()
	s.eventually("the cache fetched ahead", func() bool { return s.fetched()-before >= 1_000_000 })
	s.awaitOutput("2", "curl -fs $LINK/-/latest")
	s.awaitReaders("pool/app_2_all.deb", 3)
	if got := s.fetched() - before; got > 1_900_000 {
		t.Errorf("it fetched %d bytes for one popular file of 1 MB", got)
	}

	s.sh("slipway takedown pool/app_2_all.deb --reason test")
	s.awaitOutput(`{"name":"small","role":"cache","state":"complied"}`, "slipway takedown --json")
	s.sh(`test $(curl -s -o /dev/null -w '%%{http_code}' $CACHE/v/2/pool/app_2_all.deb) = 451`)

	s.stopCache()
	s.write("tree/other", "3")
	s.publish()
	s.sh("slipway status --wait 3 --fraction 1")
	s.awaitOutput(`"caches":0`, "curl -s $LINK/status")
}

func TestACacheGetsNoReadersWhileItCannotFetchOrIsUnlisted(t *testing.T) {
	var cutOff atomic.Bool
	s := newCacheSite(t, func(s *site) string {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(s.origin.Nodes[0].URL)))
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cutOff.Load() {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(source.Close)
		return "--timeout 1s --source " + source.URL
	})
	const path = "pool/app_1_all.deb"
	wantNone := func() {
		t.Helper()
		s.awaitOutput(`"caches":0`, "curl -s $LINK/status")
		if n := s.toCache(path, 30); n > 0 {
			t.Errorf("%d readers were sent to the cache", n)
		}
	}
	s.awaitReaders(path, 1)
	cutOff.Store(true)
	wantNone()
	s.awaitOutput("can't fetch", "slipway status")
	cutOff.Store(false)
	s.awaitReaders(path, 1)

	s.sh("slipway unlist small")
	wantNone()
	s.sh("slipway relist small")
	s.awaitReaders(path, 1)
	s.sh("slipway revoke small")
	wantNone()
}

func TestARedirectorThatStartsWhileTheOriginIsDownStillUsesCaches(t *testing.T) {
	s := newCacheSite(t, noFlags)
	s.origin.Nodes[0].Stop()
	s.stopLink()
	s.startLink()
	s.awaitReaders("pool/app_1_all.deb", 1)
}

func TestARecoveryDoesNotLookForACache(t *testing.T) {
	d := newDrill(t)
	d.sh("slipway grant mirror small -o small.key")
	stop := d.serve("slipway cache --data small --size 20MB --key small.key --listen %s", testport.Addr(t, "127.0.0.5"))
	d.awaitOutput("used by a cache", "slipway grants")
	d.sh("slipway grant publisher later -o later.key; slipway revoke later") // which waits for a mirror to have the checkpoint
	stop()
	d.destroyOrigin()
	if report := d.recover("--mirror http://" + d.mirrors[0]); strings.Contains(report, "small") {
		t.Errorf("the recovery looked for the cache:\n%s", report)
	}
	d.startOrigin(0)
	d.awaitOutput("used by a cache", "slipway grants")
}

func TestAKeyServesAMirrorOrACacheButNotBothAtOnce(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 >tree/f; slipway publish tree; slipway grant mirror both -o both.key")
	mirror, cache := testport.Addr(t, "127.0.0.2"), testport.Addr(t, "127.0.0.3")
	const runMirror = "slipway mirror --data m --key both.key --listen %s --advertise http://%[1]s"
	stopMirror := s.serve(runMirror, mirror)
	s.awaitOutput(mirror, "curl -s %s/mirrors", s.origin.Nodes[0].URL)
	stopCache := s.serve("slipway cache --data c --size 20MB --key both.key --listen %s --advertise http://%[1]s", cache)
	s.awaitOutput("can't both use the key", "curl -s http://%s/status", cache)
	stopMirror()
	s.awaitOutput(cache, "curl -s %s/caches", s.origin.Nodes[0].URL)
	s.sh("! curl -s %s/mirrors | grep both", s.origin.Nodes[0].URL)
	stopCache()
	s.serve(runMirror, mirror)
	s.awaitOutput(mirror, "curl -s %s/mirrors", s.origin.Nodes[0].URL)
	s.sh("! slipway grants | grep cache")
}

func TestTheAdminCanFindContactAndUnlistMirrors(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	origin, addr := s.origin.Nodes[0].URL, testport.Addr(t, "127.0.0.2")
	s.sh("echo 1 >tree/f; slipway publish tree; for key in mirror:oslo mirror:lazy registrar:reg auditor:aud; do slipway grant ${key%%:*} ${key#*:} -o ${key#*:}.key; done")
	stop := s.serve("slipway mirror --data oslo --key oslo.key --listen %s --advertise http://%[1]s --sponsor 'Uni <b>' --country no --contact ops@example.org", addr)
	s.awaitOutput(addr, "curl -s %s/mirrors", origin)
	s.awaitOutput("Uni &lt;b&gt;", "curl -s %s/sponsors", origin)

	s.sh("slipway status --state never >out; grep '^lazy.*never checked in' out; ! grep oslo out")
	s.sh("slipway status --release 0.1 | grep '0 of 2 match'; slipway status --release $(slipway version | cut -d' ' -f2) | grep '^oslo.* NO .*ops@example.org'")
	s.sh("slipway status --json --key reg.key | grep ops@example.org; slipway status --state $W/folder | grep ^oslo")
	s.sh("{ for key in aud oslo; do slipway status --json --key $key.key; done; SLIPWAY_KEY= slipway status --json; curl -fs %[1]s/ %[1]s/fleet %[1]s/sponsors %[1]s/metrics; } >out; ! grep ops@ out", origin)

	s.sh("slipway unlist oslo nobody || test $? = 4; curl -s %s/mirrors | grep oslo; ! slipway unlist oslo --key aud.key", origin)
	s.sh("slipway unlist oslo --key reg.key; ! curl -s %s/mirrors | grep oslo", origin)
	s.sh("echo 2 >tree/f; slipway publish tree; slipway status --wait 2; slipway log --all | grep 'reg  *unlist  *oslo'")
	s.awaitOutput("1 of 2 match", "slipway status --state unlisted")
	s.sh("slipway relist oslo; curl -s %s/mirrors | grep oslo", origin)
	stop()
	s.awaitOutput("ops@example.org", "slipway status --state silent")
}

func TestSettingsThatWouldMisleadAreRefused(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.write("zero.toml", "data = 'd'\ndownload_limit = '0Mbit'\n")
	s.write("url.toml", "data = 's3://bucket/x'\n")
	const mirror = "slipway mirror --listen 127.0.0.1:0 "
	for command, want := range map[string]string{
		mirror + "--data d --download-limit 0Mbit":                                            "can't be zero",
		mirror + "--data d --monthly-limit 0":                                                 "can't be zero",
		mirror + "--data d --monthly-limit 2":                                                 "give it a unit",
		mirror + "--config zero.toml":                                                         "zero.toml:2: download_limit: a limit can't be zero",
		"SLIPWAY_DISK_LIMIT=0GB " + mirror + "--data d":                                       "can't be zero",
		"SLIPWAY_SYNC_HOURS=late " + mirror + "--data d":                                      "$SLIPWAY_SYNC_HOURS",
		mirror + "--data d --country Norway":                                                  "two-letter code",
		mirror + "--data d --data e":                                                          "takes one value",
		mirror + "--data s3://bucket/x":                                                       "is a URL",
		mirror + "--config url.toml":                                                          "is a URL",
		"slipway export s3://bucket/x":                                                        "is a URL",
		"slipway status --state asleep":                                                       "is not one of",
		"slipway cache --listen 127.0.0.1:0 --data d --size 1GB --advertise http://x.example": "needs a --key",
	} {
		if out := s.sh("%s || echo exit $?", strings.Replace(command, "slipway ", "timeout 60 slipway ", 1)); !strings.Contains(out, want) || !strings.HasSuffix(out, "exit 2") {
			t.Errorf("%s: %s", command, out)
		}
	}
	s.sh("test ! -e d -a ! -e e -a ! -e s3:")
}
