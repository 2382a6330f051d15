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

func TestATakedownsReportCountsAnExportThatHasAKey(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.sh("for f in bad worse worst; do echo $f >tree/$f; done; slipway publish tree; slipway grant export e0 -o e0.key; slipway export site --report-key e0.key")
	if report := s.sh("slipway takedown worse --reason backdoor 2>&1"); !strings.Contains(report, "1 of 2 servers") || !strings.Contains(report, "e0 is not in touch") {
		t.Errorf("between two runs of the export it says: %s", report)
	}
	s.sh("test -e site/current/worse; slipway export site --report-key e0.key; slipway takedown | grep '2 of 2 servers'")
	s.sh("slipway takedown worst --reason backdoor")
	s.serve("slipway export site --follow --report-key e0.key")
	s.awaitOutput("2 of 2 servers", "slipway takedown")
	s.want("2 of 2 servers have complied", "slipway takedown bad --reason backdoor 2>&1 | grep complied; ls site/current | grep -x -e bad -e worse -e worst || true")
}
