package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// startNginx runs one of the shipped set-ups.
func (s *site) startNginx(conf, front, back string) {
	s.sh("mkdir cache") // empty, as /var/cache may be
	yours := strings.NewReplacer("/var/cache/", "$W/cache/", "127.0.0.1:8080", back, "listen 80", "listen "+front)
	s.write("nginx.conf", fmt.Sprintf(`
		daemon off; master_process off; pid $W/nginx.pid; events {}
		http {
			access_log off;
			client_body_temp_path $W/nginx; proxy_temp_path $W/nginx;
			fastcgi_temp_path $W/nginx; scgi_temp_path $W/nginx; uwsgi_temp_path $W/nginx;
			%s
		}`, yours.Replace(string(must(os.ReadFile("../packaging/nginx/"+conf))))))
	s.serve("nginx -e stderr -c $W/nginx.conf")
}

// addMirrorBehindCache starts nginx with the shipped set-up, and returns its URL.
// The mirror logs its requests to upstream.log.
func (s *site) addMirrorBehindCache() string {
	front, back := testport.Addr(s.t, "127.0.0.2"), testport.Addr(s.t, "127.0.0.3")
	s.startNginx("cache.conf", front, back)
	url := "http://" + front + "/harborline"
	s.sh("slipway grant mirror behind -o behind.key")
	s.serve("slipway mirror --data behind --key behind.key --listen %s --advertise %s --access-log upstream.log", back, url)
	s.mirrors = append(s.mirrors, url)
	return url
}

func TestLastModifiedIsNotAfterDateThroughTheCache(t *testing.T) {
	need(t, "nginx", "curl")
	s := newLoneSite(t, time.Hour)
	url := s.addMirrorBehindCache()
	s.sh("for n in $(seq 8); do echo change $n >tree/index; slipway publish tree; done")
	s.awaitOutput("change 8", "curl -fs %s/v/8/index", url)
	s.sh(`curl -fsI %s/v/8/index >headers; cat headers; test $(grep -c ^Date: headers) = 1
at() { date +%%s -d "$(sed -n "s/^$1: //p" headers)"; }; test $(at Last-Modified) -le $(at Date)`, url)
}

func TestACacheFetchesAnUnchangedPackageOnce(t *testing.T) {
	t.Parallel()
	for name, download := range map[string]string{
		"apt":    "apt-get update && apt-get clean && apt-get install -y --download-only demo && ls root/var/cache/apt/archives/*.deb",
		"dnf":    "rm -rf got; " + dnf + "-y install --downloadonly --downloaddir $W/got demo && ls got/*.rpm",
		"pacman": "rm -f root/cache/*; sh pacman --config pacman.conf --noconfirm -Syw demo && ls root/cache/*.pkg.tar",
	} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			need(t, append(m.programs, "nginx", "curl")...)
			s := newLoneSite(t, time.Hour)
			cache := s.addMirrorBehindCache()
			s.sh("mkdir root")
			m.setUp(s)
			// Unless it is named, a list leaves the cache out whenever it answers well after the origin.
			suite := map[string]string{"apt": "--suite stable --component main"}[name]
			s.setup("%s harborline --path repo %s --unsigned --offline --mirror %s", name, suite, cache)
			m.publish(s, 1)
			const versions = 20
			for version := range versions {
				s.sh("%s", download)
				s.write("tree/other", fmt.Sprint(version))
				s.publish()
			}
			count := func(method string) string {
				return s.sh(`grep -o '"%s [^ ]*%s ' upstream.log | sort -u | wc -l`, method, m.extension)
			}
			if asked, fetched := count("HEAD"), count("GET"); asked != fmt.Sprint(versions) || fetched != "1" {
				t.Errorf("the package was asked for in %s versions, and fetched from %s", asked, fetched)
			}
			m.publish(s, 2)
			s.sh("%s", m.update)
			m.wantInstall(s, 2)
		})
	}
}

func TestACacheChangesNoAnswer(t *testing.T) {
	need(t, "nginx", "curl")
	s := newLoneSite(t, time.Hour)
	url := s.addMirrorBehindCache()
	for _, content := range []string{"first", "other", "first"} {
		s.write("tree/d/a+b %3a", content)
		s.write("tree/d/steady", "steady")
		s.publish()
	}
	s.sh("rm tree/d/steady")
	s.publish()
	const ask = `curl -s -w ' %%{http_code} %%header{slipway-version} %%header{last-modified} %%header{etag} %%header{location}' %s %s/v/%d/%s`
	for range 2 {
		for version := range 6 {
			for _, path := range []string{"d/a+b%20%253a", "d/steady", "d", "d/absent"} {
				for _, options := range []string{"", "-r 1-2"} {
					got := s.sh(ask, options, url, version, path)
					if want := s.sh(ask, options, s.origin.Repo.OriginURLs()[0], version, path); got != want {
						t.Errorf("%s in version %d:\ngot  %s\nwant %s", path, version, got, want)
					}
				}
			}
		}
	}
}

func TestACachedFileExpiresWithItsVersion(t *testing.T) {
	need(t, "nginx", "curl")
	s := newLoneSite(t, shortRetention)
	url := s.addMirrorBehindCache()
	s.write("tree/steady", "steady")
	s.publish()
	s.sh("curl -fsS %s/v/1/steady", url)
	s.write("tree/other", "news")
	s.publish()
	s.awaitExpiry("1")
	s.sh("curl -fsS %s/v/2/steady", url)
	if got := s.sh("curl -s -w %%{http_code} %s/v/1/steady", url); !strings.HasSuffix(got, "410") || !strings.Contains(got, "slipway pin") {
		t.Errorf("got %s", got)
	}
}

func TestACacheSplicesNoResume(t *testing.T) {
	need(t, "nginx", "curl", "wget")
	s := newLoneSite(t, time.Hour)
	url := s.addMirrorBehindCache()
	withChangedLink(s).awaitOutput(url+"/v/2/", "curl -sI $LINK/daily.iso")
	s.sh("curl -fsL $LINK/daily.iso | cmp - tree/iso/daily.iso")
	s.sh("cp begun daily.iso; wget -qc --content-disposition $LINK/daily.iso && exit 1; cmp begun daily.iso")
}
