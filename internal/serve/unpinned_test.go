package serve

import (
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func withAliases(texts ...string) func(*Config) {
	return func(c *Config) {
		c.Unpinned = make([]Alias, len(texts))
		for i, text := range texts {
			check(c.Unpinned[i].UnmarshalText([]byte(text)))
		}
	}
}

// fresh is do on a connection of its own.
func (s *site) fresh(request string, headers ...string) response {
	plainClient.CloseIdleConnections()
	return s.do(request, headers...)
}

func TestNoURLIsUnpinnedByDefault(t *testing.T) {
	s := newSite(t)
	s.publish(files{"apt/Release": "1"})
	s.want(s.do("/apt/Release"), 404)
}

func TestAnAliasServesTheNewestVersionThatHasTheFile(t *testing.T) {
	s := newSite(t, withAliases("/debian=apt", "/debian/extra/=/other/", "/=/"), func(c *Config) { c.PublicURL = "http://example.org/pub" })
	s.want(s.do("/debian/Release"), 503)
	s.publish(files{"apt/Release": "1", "apt/old.deb": "first", "other/x": "x"})
	s.want(s.fresh("/debian/later.deb"), 404)
	s.publish(files{"apt/Release": "2", "apt/old.deb": "second", "apt/later.deb": "later"})
	s.publish(files{"apt/Release": "3", "apt/old.deb": deleted, "apt/later.deb": deleted})

	s.wantBody(s.fresh("/debian/Release"), 200, "3", "Cache-Control: no-cache", "Slipway-Version: 3")
	s.wantBody(s.fresh("/debian/old.deb"), 200, "second", "Slipway-Version: 2")
	s.wantBody(s.fresh("/debian/later.deb"), 200, "later")
	s.wantBody(s.fresh("/debian/.//Release"), 200, "3")
	s.wantBody(s.fresh("/debian/extra/x"), 200, "x")
	s.wantBody(s.fresh("/other/x"), 200, "x")
	s.wantBody(s.fresh("/latest"), 200, "3\n")
	s.want(s.fresh("/debian"), 301, "Location: ./debian/")
	s.want(s.fresh("/debianx/Release"), 404)
	s.want(s.fresh("/debian/Release", "If-None-Match: "+etag("3")), 304)
	if listing := s.want(s.fresh("/debian/"), 200).body; !strings.Contains(listing, "Release") || strings.Contains(listing, "later") {
		t.Errorf("the listing is %s", listing)
	}
	if _, held := s.held.Load(uint64(2)); held {
		t.Error("a read that names no version extended one")
	}
	check(s.store.Expire(2))
	s.wantBody(s.fresh("/debian/old.deb"), 200, "first")
	s.want(s.fresh("/debian/later.deb"), 404)
}

func TestAConnectionReadsOneVersionUntilItStartsAgain(t *testing.T) {
	s := newSite(t, withAliases("/debian=apt"))
	s.publish(files{"apt/Release": "1", "apt/Packages": "1"})
	s.wantBody(s.do("/debian/Release"), 200, "1")
	s.wantBody(s.do("/debian/Release", "Slipway-Connection: 7"), 200, "1")
	s.publish(files{"apt/Release": "2", "apt/Packages": "2", "apt/new": "new"})
	s.wantBody(s.do("/debian/Packages"), 200, "1")
	s.wantBody(s.do("/debian/new"), 200, "new")
	s.wantBody(s.do("/debian/Release"), 200, "2")
	s.wantBody(s.do("/debian/Packages"), 200, "2")

	// A proxy connects afresh for each request, and names its client's connection.
	s.wantBody(s.fresh("/debian/Packages", "Slipway-Connection: 7"), 200, "1")
	s.wantBody(s.fresh("/debian/Packages", "Slipway-Connection: 8"), 200, "2")
	s.wantBody(s.fresh("/debian/Packages", "Slipway-Connection: 7", "X-Forwarded-For: 192.0.2.1"), 200, "2")
	check(s.store.Expire(1))
	s.wantBody(s.fresh("/debian/Packages", "Slipway-Connection: 7"), 200, "2")
}

func TestAChangedFileIsResumedOnlyWithAValidator(t *testing.T) {
	s := newSite(t, withAliases("/d=/"))
	s.publish(files{"index": "old index", "steady": "steady"})
	s.publish(files{"index": "new index", "added": "added"})
	s.want(s.fresh("/d/index", "Range: bytes=4-"), 412)
	s.wantBody(s.fresh("/d/index", "Range: bytes=0-2"), 206, "new")
	s.wantBody(s.fresh("/d/index", "Range: bytes=4-", "If-Range: "+date(2)), 206, "index")
	s.wantBody(s.fresh("/d/index", "Range: bytes=4-", "If-Range: "+date(1)), 200, "new index")
	s.wantBody(s.fresh("/d/steady", "Range: bytes=4-"), 206, "dy")
	s.wantBody(s.fresh("/d/added", "Range: bytes=4-"), 206, "d")
}

func TestBadSettingsAreRefused(t *testing.T) {
	for _, text := range []string{"", "/debian", "debian=apt", "/v=apt", "/latest/x=apt", "/debian=../apt"} {
		if new(Alias).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken for an alias", text)
		}
	}
	for text, valid := range map[string]bool{"10.0.0.0/8": true, "::1": true, "proxy": false, "10.0.0.1:80": false, "": false} {
		if err := new(Network).UnmarshalText([]byte(text)); (err == nil) != valid {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestTheAccessLogNamesTheClientAndKeepsItsTextInOneField(t *testing.T) {
	file := filepath.Join(t.TempDir(), "access.log")
	s := newSite(t, func(c *Config) { c.AccessLog = file })
	s.publish(files{"a b": "content"})
	s.want(s.do("/v/1/a%20b", "X-Forwarded-For: 192.0.2.1", "User-Agent: apt\t\"é\\"), http.StatusOK)
	s.stop()
	want := regexp.MustCompile(`^192\.0\.2\.1 - - \[\d\d/\w+/\d+:\S+ \S+\] "GET /v/1/a%20b HTTP/1\.1" 200 7 "-" "apt\\x09\\x22\\xC3\\xA9\\x5C"\n$`)
	if got := must(os.ReadFile(file)); !want.Match(got) {
		t.Errorf("got %q", got)
	}
}

func TestAResumeIsRefusedHoweverTheFileCameToDiffer(t *testing.T) {
	s := newSite(t, withAliases("/d=/"))
	s.publish(files{"again": "old bytes", "undone": "the bytes"})
	s.publish(files{"again": deleted, "undone": "bad bytes"})
	s.publish(files{"again": "new bytes", "undone": "the bytes"})
	s.publish(files{"undone": deleted})
	s.publish(files{"undone": "the bytes"})
	s.want(s.fresh("/d/again", "Range: bytes=4-"), 412)
	s.want(s.fresh("/d/undone", "Range: bytes=4-"), 412)
	s.want(s.fresh("/d/again", "Range: bytes=0-1,5-6"), 412)
}

func TestOnlyAPackageOutlastsItsDeletion(t *testing.T) {
	s := newSite(t, withAliases("/d=/"))
	names := []string{"InRelease", "Release", "Release.gpg", "repomd.xml", "repomd.xml.asc", "core.db", "core.db.sig", "core.files",
		"Packages.gz", "repodata.json.zst", "APKINDEX.tar.gz", "packagesite.pkg", "catalog"}
	for _, content := range []string{"index", deleted} {
		tree := files{"r/pkg.deb": content}
		for _, name := range names {
			tree["r/"+name] = content
		}
		s.publish(tree)
	}
	for _, name := range names {
		s.want(s.fresh("/d/r/"+name), 404)
	}
	s.want(s.fresh("/d/r/pkg.deb"), 200)
}

func TestANewConnectionFromTheSamePortGetsTheNewestVersion(t *testing.T) {
	s := newSite(t, withAliases("/d=/"))
	syscall.ForkLock.RLock() // or another test's child could hold the socket, and so the port, until its exec
	defer syscall.ForkLock.RUnlock()
	dialer := net.Dialer{LocalAddr: must(net.ResolveTCPAddr("tcp", testport.Addr(t, "127.0.0.1")))}
	for i, name := range []string{"a", "b"} {
		version := strconv.Itoa(i + 1)
		s.publish(files{"a": version, "b": version})
		c := must(dialer.Dial("tcp", strings.TrimPrefix(s.url, "http://"))).(*net.TCPConn)
		if got := s.raw(c, "GET /d/"+name+" HTTP/1.1\r\nHost: x\r\n\r\n").Header.Get("Slipway-Version"); got != version { //nolint:bodyclose // raw does
			t.Errorf("with version %s on offer it got %s", version, got)
		}
		check(errors.Join(c.SetLinger(0), c.Close())) // which frees the port at once
	}
}

func TestAnAliasOpensOnlyItsFolder(t *testing.T) {
	s := newSite(t, withAliases("/debian=apt"))
	s.publish(files{"apt/pool/f": "in", "apt/link": "-> ../other/deep", "other/f": "out", "other/deep/f": "linked"})
	s.want(s.fresh("/debian/../other/f"), 404)
	s.want(s.fresh("/debian/pool/%2e%2e/../other/f"), 404)
	s.want(s.fresh("/debian/link/../f"), 404)
	s.wantBody(s.fresh("/debian/pool/../pool/f"), 200, "in")
	s.wantBody(s.fresh("/debian/link/f"), 200, "linked")
}

// prefixedSite has the public prefix /pub, and a folder of that name.
func prefixedSite(t *testing.T, aliases ...string) *site {
	s := newSite(t, withAliases(aliases...), func(c *Config) { c.PublicURL = "http://example.org/pub" })
	s.publish(files{"README": "outer", "pub/README": "inner", "other": "other", "public": "public"})
	return s
}

func TestAnUnpinnedURLWithTwoMeaningsIsRefused(t *testing.T) {
	s := prefixedSite(t, "/=/", "/files=/")
	s.want(s.fresh("/pub/README"), 409)
	s.want(s.fresh("/pub/other"), 409) // which the folder lacks
	s.want(s.fresh("/pub/files/README"), 409)
	s.wantBody(s.fresh("/README"), 200, "outer")
	s.wantBody(s.fresh("/public"), 200, "public")
	s.wantBody(s.fresh("/files/pub/README"), 200, "inner")
	s.wantBody(s.fresh("/pub/v/1/README"), 200, "outer")

	s.publish(files{"pub": deleted})
	s.want(s.fresh("/pub/README"), 409)
}

func TestAnAliasThatSpellsThePrefixOutSaysWhatItMeans(t *testing.T) {
	takenOff := prefixedSite(t, "/=/", "/pub=pub")
	takenOff.wantBody(takenOff.fresh("/README"), 200, "outer")
	takenOff.wantBody(takenOff.fresh("/pub/README"), 200, "inner")
	takenOff.want(takenOff.fresh("/pub/other"), 404)

	for _, leftOn := range []*site{prefixedSite(t, "/pub=/"), prefixedSite(t, "/=/", "/pub=/")} {
		leftOn.wantBody(leftOn.fresh("/pub/README"), 200, "outer")
		leftOn.wantBody(leftOn.fresh("/pub/pub/README"), 200, "inner")
		leftOn.want(leftOn.fresh("/pub/pub/other"), 404)
	}
}

func TestAnyOtherAliasWorksWithOrWithoutThePrefix(t *testing.T) {
	s := prefixedSite(t, "/files=/")
	s.wantBody(s.fresh("/files/pub/README"), 200, "inner")
	s.wantBody(s.fresh("/pub/files/pub/README"), 200, "inner")
	s.wantBody(s.fresh("/pub/files/.//README"), 200, "outer")
	s.want(s.fresh("/pub/files/../README"), 404)
}
