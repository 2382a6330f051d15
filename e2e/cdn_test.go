package e2e

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// addMirrorBehindCDN puts a mirror behind an nginx that takes only GET and caches by URL. It logs each answer to cdn.log.
func (s *site) addMirrorBehindCDN() {
	back := testport.Addr(s.t, "127.0.0.3")
	url := "http://" + s.startCDN(back) + "/harborline"
	s.sh("slipway grant mirror behind -o behind.key")
	s.serve("slipway mirror --data behind --key behind.key --listen %s --advertise %s --redirect-by-hash", back, url)
	s.mirrors = append(s.mirrors, url)
	s.env = append(s.env, "CDN="+url)
}

// startCDN puts a plain nginx cache in front of an address, and returns its own.
func (s *site) startCDN(back string) (front string) {
	front = testport.Addr(s.t, "127.0.0.2")
	s.write("nginx.conf", fmt.Sprintf(`
		daemon off; master_process off; pid $W/nginx.pid; events {}
		http {
			log_format hits '$upstream_cache_status $body_bytes_sent $request_uri'; access_log $W/cdn.log hits;
			client_body_temp_path $W/nginx; proxy_temp_path $W/nginx;
			fastcgi_temp_path $W/nginx; scgi_temp_path $W/nginx; uwsgi_temp_path $W/nginx;
			proxy_cache_path $W/cdn keys_zone=cdn:1m;
			server { listen %s; location / { limit_except GET { deny all; } proxy_pass http://%s; proxy_cache cdn; } }
		}`, front, back))
	s.serve("nginx -e /dev/null -c $W/nginx.conf")
	return front
}

// cdnBytes returns what the CDN has sent of files and objects, from its cache and otherwise.
func (s *site) cdnBytes() (hit, missed int) {
	for line := range strings.Lines(s.sh("grep -E '/(v|objects|slipway-files)/' cdn.log || true")) {
		fields := strings.Fields(line)
		if bytes := must(strconv.Atoi(fields[1])); fields[0] == "HIT" {
			hit += bytes
		} else {
			missed += bytes
		}
	}
	return hit, missed
}

// repeatedMisses returns the bytes of the CDN's misses of objects, but for the largest of each.
func (s *site) repeatedMisses() int {
	return must(strconv.Atoi(s.sh(`grep '^MISS .*/objects/' cdn.log | sort -k2nr | awk 'seen[$3]++ { n += $2 } END { print n+0 }'`)))
}

func TestAnUnchangedPackageIsAHitInAStockCDN(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ manager, download string }{
		"apt":    {"apt", "apt-get update && apt-get clean && apt-get install -y --download-only demo"},
		"dnf":    {"dnf", "rm -rf got; " + dnf + "-y install --downloadonly --downloaddir $W/got demo"},
		"pacman": {"pacman", "rm -f root/cache/*; sh pacman --config pacman.conf --noconfirm -Syw demo"},
		"client": {"apt", "rm -rf got new; slipway get --state new --mirror $CDN -o got repo; diff -r got/repo tree/repo"},
	} {
		t.Run(name, func(t *testing.T) {
			m := managers[c.manager]
			need(t, append(m.programs, "nginx", "curl")...)
			s := newLoneSite(t, time.Hour)
			s.addMirrorBehindCDN()
			s.sh("mkdir root")
			m.setUp(s)
			m.publish(s, 1)
			const versions = 4
			repeated := 0
			for version := range versions {
				s.sh("%s", c.download)
				if name == "client" && version == 0 {
					// It asks again for a chunk that is late, as on a busy machine. TestOnlyALateObjectIsAskedForTwiceByGET counts those.
					repeated = s.repeatedMisses()
				}
				s.write("tree/other", fmt.Sprint(version))
				s.publish()
			}
			hit, missed := s.cdnBytes()
			t.Logf("%d bytes were hits, and %d misses", hit, missed)
			if missed-repeated > payloadSize*11/10 || hit == 0 {
				t.Errorf("%d versions of one package cost the mirror %d bytes, beside %d of hits", versions, missed, hit)
			}
			m.publish(s, 2)
			s.sh("%s", m.update)
			m.wantInstall(s, 2)
		})
	}
}

func TestARedirectByHashChangesNoAnswer(t *testing.T) {
	need(t, "nginx", "curl")
	s := newLoneSite(t, time.Hour)
	s.addMirrorBehindCDN()
	const versions = 7
	content := func(version int) string { return testrepo.Text(uint64(version%5), 100) } // the last two come back
	for version := 1; version <= versions; version++ {
		s.write("tree/d/a b%", content(version))
		s.publish()
	}
	for version := 1; version <= versions; version++ {
		const ask = "curl -fs -w ' %%header{etag} %%header{last-modified}' "
		got := s.sh(ask+"-L $CDN/v/%d/d/a%%20b%%25?by-hash", version)
		if want := s.sh(ask+"$CDN/v/%d/d/a%%20b%%25", version); got != want || !strings.HasPrefix(got, content(version)) {
			t.Errorf("version %d gave %q, and with no redirect %q", version, got, want)
		}
	}
	// Where pacman would otherwise look for a signature.
	byHash := s.sh("curl -s -w '%%{redirect_url}' -A pacman/6.0 $CDN/v/1/d/a%%20b%%25?x")
	if !strings.Contains(byHash, "/harborline/slipway-files/") || !strings.HasSuffix(byHash, "/-") {
		t.Fatalf("pacman is sent to %q", byHash)
	}
	for url, want := range map[string]string{
		"$CDN/v/1/none?by-hash": "404", "$CDN/v/1/d/?by-hash": "200", "$CDN/v/99/d?by-hash": "409",
		byHash + ".sig": "404", strings.Replace(byHash, "/d/", "0/d/", 1): "410",
	} {
		if got := s.statusOf(url); got != want {
			t.Errorf("%s gave %s, not %s", url, got, want)
		}
	}

	s.sh("slipway takedown 'd/a b%%' --version 1 --reason test")
	s.eventually("the path was refused", func() bool { return s.statusOf("$CDN/v/1/d/a%20b%25?by-hash") == "451" })
	if got := s.statusOf(byHash); got != "200" {
		t.Errorf("before a purge the CDN gave %s, so the manual is wrong", got)
	}
	s.sh("grep -rlaE '^KEY: .*/(slipway-files/%x-|objects/|v/)' cdn | xargs rm", sha256.Sum256([]byte(content(1))))
	if got, left := s.statusOf(byHash), s.sh("grep -rlF %s cdn || true", content(1)[:20]); got != "451" || left != "" {
		t.Errorf("after the manual's purge the CDN gave %s, and has %q", got, left)
	}
}

func TestAnOriginNodeRedirectsWithinItsAdvertisedPrefix(t *testing.T) {
	need(t, "curl")
	s, addr := newShell(t), testport.Addr(t, "127.0.0.1")
	s.sh("slipway init conf --origin %s; mkdir tree; echo a >tree/a.deb", addr)
	s.serve("env SLIPWAY_MARK_DIR=$W/marks slipway origin --config conf/origin-0.toml --data origin --redirect-by-hash --advertise https://cdn.example/harborline")
	s.sh("slipway publish tree --repo conf/repo.toml --key conf/admin.key")
	s.sh("curl -si 'http://%s/v/1/a.deb?by-hash' | grep '^Location: /harborline/slipway-files/'", addr)
}
