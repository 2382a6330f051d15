package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// addCache starts "slipway cache" in the folder cache.
func (s *site) addCache(flags string) (addr string) {
	addr = testport.Addr(s.t, "127.0.0.4")
	s.serve("slipway cache --data cache --listen %s --size 20MB %s", addr, flags)
	return addr
}

func (s *site) statusOf(url string) string {
	return s.sh("curl -s -o /dev/null -w '%%{http_code}' %s", url)
}

func TestAptInstallsThroughACacheWhoseOriginHasStopped(t *testing.T) {
	m := managers["apt"]
	need(t, append(m.programs, "curl")...)
	s := newLoneSite(t, time.Hour)
	cache := s.addCache("")
	s.confineApt()
	s.setup("apt harborline --path repo --suite stable --component main --unsigned --offline --mirror http://%s", cache)
	m.publish(s, 1)
	s.awaitLatest(cache, 1)
	s.sh("%s", m.update)
	m.wantInstall(s, 1)

	s.write("tree/other", "a change")
	s.publish()
	s.awaitLatest(cache, 2)
	s.origin.Nodes[0].Stop()
	s.sh("apt-get purge -y demo; apt-get clean; rm -r root/var/lib/apt/lists/*; %s", m.update)
	m.wantInstall(s, 1)
}

func TestACacheServesTheClientTagsAndTakedowns(t *testing.T) {
	need(t, "curl", "diff")
	s := newLoneSite(t, time.Hour)
	s.write("tree/pool/bad", strings.Repeat("x", 100)+testrepo.Binary(1, 500_000)+"telltale"+testrepo.Binary(2, 500_000))
	s.write("tree/pool/good", testrepo.Binary(3, 30<<20)) // more than the cache holds
	s.write("tree/index", testrepo.Text(1, 1<<20))
	s.publish()
	cache := s.addCache("")
	s.awaitLatest(cache, 1)
	s.sh("slipway get --mirror http://%s -o got pool index; diff -r got tree", cache)

	s.sh("slipway tag first")
	s.awaitOutput("same", "curl -fs http://%s/v/first/pool/bad | cmp - tree/pool/bad && echo same", cache)
	s.sh("grep -rq telltale cache; slipway takedown pool/bad --reason test")
	s.eventually("the cache refused the file, or cut off its download", func() bool {
		status, err := s.try("curl -s -o /dev/null -w '%%{http_code}' http://%s/v/1/pool/bad", cache)
		return err != nil || status == "451"
	})
	if status := s.statusOf("http://" + cache + "/v/1/pool/bad"); status != "451" {
		t.Errorf("the next request gets %s", status)
	}
	if out := s.sh("slipway cat --state new --mirror http://%s pool/bad >/dev/null 2>&1 || echo $?", cache); out != "9" {
		t.Errorf("cat exited with %q", out)
	}
	s.awaitOutput("erased", "grep -rsq telltale cache || echo erased")

	s.sh("slipway takedown --lift 1")
	s.awaitOutput("was lifted", "curl -s http://%s/v/1/pool/bad", cache)
}
