package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestATakedownsReportCountsARedirectorThatHasAKey(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	address := testport.Addr(t, "127.0.0.2")
	s.sh("echo backdoor >tree/bad; echo worse >tree/worse; slipway publish tree; slipway grant redirector r0 -o r0.key")
	if report := s.sh("slipway takedown worse --reason backdoor 2>&1"); !strings.Contains(report, "1 of 2 servers") || !strings.Contains(report, "r0 is not in touch") {
		t.Errorf("without the redirector it says: %s", report)
	}
	s.serve("slipway redirector --listen %s --state redirector --key r0.key", address)
	s.awaitOutput("2 of 2 servers", "slipway takedown")
	s.awaitOutput("backdoor", "curl -s http://%s/bad", address)
	s.want("2 of 2 servers have complied\n451", "slipway takedown bad --reason backdoor 2>&1 | grep complied; curl -so /dev/null -w '%{http_code}' http://"+address+"/bad")
}
