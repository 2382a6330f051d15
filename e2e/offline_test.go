package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestACarriedDiskUpdatesASiteAgainAndAgain(t *testing.T) {
	need(t, "curl")
	s := newSite(t, time.Hour)
	addr, diskAddr := testport.Addr(t, "127.0.0.4"), testport.Addr(t, "127.0.0.5")
	page := blocksOf("offline.md")
	for i := range page {
		page[i] = strings.NewReplacer("/srv/", "", "/media/", "", "localhost:8081", diskAddr, "localhost:8080", addr, ":8080", addr).Replace(page[i])
	}
	// Nothing at the site may ask the servers in its repo.toml, nor those in the signed list, which stay up.
	outside := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the site asked for %s", r.URL) }))
	t.Cleanup(outside.Close)
	repo := must(config.LoadRepo(s.origin.RepoFile))
	repo.Origins, repo.Mirrors = []string{outside.Listener.Addr().String()}, []string{outside.URL}
	must(repo, repo.Save(s.dir+"/site.toml"))
	const inside = "env -u SLIPWAY_KEY SLIPWAY_REPO=site.toml "
	trip := func(version int) {
		t.Helper()
		stop := s.serve("%s", inside+page[2])
		s.sh("version=%d\n%s", version, page[3])
		stop()
	}

	s.wantExit(2, "--key", "SLIPWAY_KEY=mirror0.key "+page[0])
	stopSite := s.serve("%s", inside+page[0])
	s.fill(1)
	s.write("tree/bad", "malware")
	s.publish()
	s.want("1", page[1])
	s.fill(2)
	s.publish()
	trip(1)
	if status := s.sh("curl -fs http://%s/status", addr); !strings.Contains(status, `"newest_known":1`) {
		t.Errorf("the site has heard from outside: %s", status)
	}

	s.sh("slipway takedown bad --reason test; slipway rotate --root-key %s; rm tree/bad", s.origin.RootKey)
	s.fill(3)
	s.publish()
	s.want("3", page[1])
	trip(3)
	s.want("451", fmt.Sprintf("curl -s -o /dev/null -w '%%{http_code}' http://%s/v/1/bad", addr))
	s.sh(inside+"slipway get --state reader --mirror http://%s -o got; diff -r -x .slipway-copy tree got", addr)

	s.sh("slipway takedown --lift 1")
	s.want("3", page[1])
	trip(3)
	s.sh("curl -s http://%s/v/1/bad | grep lifted", addr)

	// The site's own run may be one with --once, and takes the newest of its sources.
	s.fill(4)
	s.publish()
	s.want("4", page[1])
	s.serve("%s", inside+page[2])
	s.awaitLatest(addr, 4)
	stopSite()
	s.want("4", fmt.Sprintf(inside+"slipway mirror --data other --once --source http://%s --source http://%s", addr, diskAddr))
	s.wantExit(6, "no source offered", fmt.Sprintf(inside+"slipway mirror --data other --once --timeout 200ms --source http://%s", addr))
}

// A source passes on each root as soon as it has heard of it, and may never finish that version.
func TestAFixedSourceThatIsStuckGivesWhatItHasWhole(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	stuck, addr := testport.Addr(t, "127.0.0.4"), testport.Addr(t, "127.0.0.5")
	s.sh("echo 1 >tree/a; slipway publish tree; slipway mirror --data stuck --once")
	s.sh("head -c 40M /dev/urandom >tree/big; slipway publish tree")
	s.serve("env -u SLIPWAY_KEY slipway mirror --data stuck --listen %s --disk-limit 20MB", stuck)
	s.awaitOutput(`"newest_known":2`, "curl -fs http://%s/status", stuck)
	s.serve("env -u SLIPWAY_KEY slipway mirror --data site --listen %s --source http://%s --trust-own-disk", addr, stuck)
	s.awaitLatest(addr, 1)
}

func TestOnSwitch(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	addr := testport.Addr(t, "127.0.0.4")
	s.write("hook", `echo "$SLIPWAY_PREVIOUS_VERSION>$SLIPWAY_VERSION" >>begun; echo noise
		while [ -e wait ]; do sleep 0.02; done; test ! -e fail; echo "$SLIPWAY_PREVIOUS_VERSION>$SLIPWAY_VERSION" >>ended`)
	const mirror = "env -u SLIPWAY_KEY slipway mirror --data m --on-switch 'sh -e hook' "
	publish := func(n int) { s.sh("echo %d >tree/%[1]d; slipway publish tree", n) }
	publish(1)
	s.sh("touch fail")
	s.wantExit(1, "on_switch for version 1", mirror+"--once")
	s.sh("rm fail")
	s.want("1\n1\n0>1", mirror+"--once; "+mirror+"--once; cat ended")

	// It holds nothing up, and a stop doesn't lose its run.
	s.sh("touch wait")
	stop := s.serve(mirror+"--listen %s", addr)
	publish(2)
	s.awaitOutput("1>2", "cat begun")
	publish(3)
	publish(4)
	s.awaitLatest(addr, 4)
	stop()
	s.sh("mv wait fail")
	s.serve(mirror+"--listen %s", addr)
	s.awaitOutput("on_switch for version 4", "curl -fs http://%s/status", addr)
	s.sh("rm fail")
	s.awaitOutput("1>4", "cat ended")
	s.sh("slipway takedown 1 --reason test")
	s.awaitOutput("4>4", "cat ended")
	s.want("0>1\n1>4\n4>4", "cat ended")
}
