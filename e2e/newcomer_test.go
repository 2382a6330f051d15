package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestAMirrorLeavesTheAdminsKeyInTheEnvironmentAlone(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.sh("echo x >tree/f; slipway publish tree; slipway grant mirror own -o own.key")
	plain, own := testport.Addr(t, "127.0.0.2"), testport.Addr(t, "127.0.0.3")
	s.serve("slipway mirror --data plain --listen %s", plain)
	s.awaitOutput("1", "curl -fs http://%s/latest", plain)
	s.serve("env SLIPWAY_KEY=own.key slipway mirror --data own --listen %s", own)
	const names = `slipway status --json | tr -d ' ' | grep -o '"name":"\(own\|admin\)"'`
	s.awaitOutput("own", names)
	s.want(`"name":"own"`, names)

	// Which is refused with a key.
	site := testport.Addr(t, "127.0.0.4")
	s.serve("slipway mirror --data site --listen %s --source http://%s --trust-own-disk", site, plain)
	s.awaitOutput("1", "curl -fs http://%s/latest", site)
}

func TestAMirrorThatWasGivenTheAdminsKeyIsNotAwaitedOnceItStops(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo x >tree/f; slipway publish tree")
	const count = `slipway status --json | tr -d ' ' | grep -o '"name":"admin"' | wc -l`
	stop := s.serve("slipway mirror --data m --listen %s --key $SLIPWAY_KEY", testport.Addr(t, "127.0.0.2"))
	s.awaitOutput("1", count)
	stop()
	s.awaitOutput("0", count)
}

func TestAMirrorsDryRunSaysThatNothingIsPublished(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.wantExit(6, "nothing is published yet", "slipway mirror --dry-run --timeout 5s")

	origin := must(url.Parse(s.origin.Repo.OriginURLs()[0]))
	var asked atomic.Bool
	silentAtFirst := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !asked.Swap(true) {
			<-r.Context().Done()
			return
		}
		httputil.NewSingleHostReverseProxy(origin).ServeHTTP(w, r)
	}))
	defer silentAtFirst.Close()
	s.sh("grep -q %s $SLIPWAY_REPO; sed s/%[1]s/%s/ $SLIPWAY_REPO >slow.toml", origin.Host, silentAtFirst.Listener.Addr())
	s.wantExit(6, "nothing is published yet", "slipway mirror --dry-run --timeout 1s --repo slow.toml")

	s.want("Version 1", "echo x >tree/f; slipway publish tree >made; slipway mirror --dry-run | cut -c-9")
}

func TestMemberAddSaysToChooseANewFile(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.wantExit(2, "give -o a new name", "touch origin-1.toml; slipway member add 127.0.0.1:1 -o origin-1.toml")
}
