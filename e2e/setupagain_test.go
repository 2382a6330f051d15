package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// countRequests starts a proxy for a server, which counts the requests for paths with a suffix.
func (s *site) countRequests(server, suffix string) (proxyURL string, count *atomic.Int32) {
	count = new(atomic.Int32)
	behind := httputil.NewSingleHostReverseProxy(must(url.Parse(server)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, suffix) {
			count.Add(1)
		}
		behind.ServeHTTP(w, r)
	}))
	s.t.Cleanup(proxy.Close)
	return proxy.URL, count
}

func TestANewMirrorCountsBeforeTheNextUpdate(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"apt", "pacman"} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			s := m.site(t, time.Hour)
			m.publish(s, 1)
			former, asked := s.countRequests(s.mirrors[0], m.extension)
			s.setup("%s harborline --path repo --unsigned --mirror %s", name, former)
			s.sh("%s", m.update)
			s.setup("%s harborline --path repo --unsigned --mirror %s", name, s.mirrors[1])
			m.wantInstall(s, 1)
			if asked.Load() != 0 {
				t.Error("the package came from the former mirror")
			}
		})
	}
}

// The test's name is short because gpg's sockets are in its folder.
func TestSetupsFloor(t *testing.T) {
	need(t, "gpg", "gpg-agent", "curl")
	s := newLoneSite(t, time.Hour)
	s.env = append(s.env, "SLIPWAY_STATE="+s.dir)
	s.newKeys("withdrawn", "current")
	s.write("tree/Release", "")
	s.sh("cp withdrawn.gpg tree/key")
	s.publish()
	behind, nowhere := testport.Addr(t, "127.0.0.4"), testport.Addr(t, "127.0.0.4")
	s.sh("slipway mirror --data behind --once")
	s.serve("slipway mirror --data behind --listen %s --source http://%s", behind, nowhere)
	s.awaitOutput("1", "curl -fs http://%s/latest", behind)
	s.sh("cp current.gpg tree/key")
	s.publish()

	const setup = "slipway setup apt harborline --path . --signing-key-in-tree key --root root"
	s.sh("%s; slipway pin", setup)
	if out, err := s.try("%s --timeout 5s --mirror http://%s", setup, behind); err == nil {
		t.Errorf("setup read a version below the floor:\n%s", out)
	}
	s.sh("gpg --show-keys root/etc/apt/keyrings/* | grep current@")
}

// The test's name is short because gpg's sockets are in its folder.
func TestForgedIndex(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]string{"dnf": "-a tree/repo/repodata/repomd.xml", "pacman": "tree/repo/harborline.db"} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			m.programs = append([]string{"gpg", "gpg-agent"}, m.programs...)
			s := m.site(t, time.Hour)
			s.newKeys("ours")
			if name == "pacman" {
				s.prepareAgent("root/etc/pacman.d/gnupg")
				s.sh("pacman-key --gpgdir $W/root/etc/pacman.d/gnupg --init")
			}
			m.publish(s, 1)
			s.sh("gpg --detach-sign %s", sign)
			s.publish()
			s.setup("%s harborline --path repo --signing-key ours.gpg", name)

			m.publish(s, 2) // which is to the tool as a mirror's forgery
			if out, err := s.try("%s", m.update); err == nil {
				t.Errorf("an index with no signature was taken:\n%s", out)
			}
			m.publish(s, 3)
			s.sh("gpg --detach-sign %s", sign)
			s.publish()
			s.sh("%s", m.update)
		})
	}
}
