package e2e

import (
	"errors"
	"io"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownATakedownsReportCountsACache(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.sh("echo backdoor >tree/bad; slipway publish tree")
	s.awaitLatest(s.addCache(""), 1)
	report := s.sh("slipway takedown bad --reason backdoor 2>&1")
	counted := regexp.MustCompile(`of (\d+) servers? `).FindStringSubmatch(report)
	if counted == nil {
		t.Fatal("it counts no servers: ", report)
	}
	testbug.Known(t, "takedown-report-leaves-servers-out", unless(counted[1], "2"))
}

func TestKnownATakedownCutsADownloadFromAnExport(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.sh("echo backdoor >tree/bad; slipway publish tree; slipway export site")
	download := must(os.Open(s.dir + "/site/current/bad"))
	defer download.Close()
	s.sh("slipway takedown bad --reason backdoor; slipway export site; test ! -e site/current/bad")
	var fault error
	if rest, _ := io.ReadAll(download); len(rest) > 0 {
		fault = errors.New("the open file can still be read")
	}
	testbug.Known(t, "takedown-waits-for-earlier-erasure", fault)
}
