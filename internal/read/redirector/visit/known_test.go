package visit

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownDnf5WithSignedRepositoriesGetsTheNewestVersion(t *testing.T) {
	c := newClient(t, true)
	ask := func(repository int, name string, kind filename.Kind) {
		c.Visit = c.Ask(Request{Path: fmt.Sprint(repository, "/repodata/", name)}.From("GET", "libdnf", kind, false), c.offer(), c.now)
	}
	for _, order := range [][]int{{0, 1, 2, 3, 4, 5}, {3, 5, 1, 0, 4, 2}, {1, 4, 0, 5, 2, 3}} {
		for _, repository := range order {
			ask(repository, "repomd.xml", filename.EntryPoint)
			ask(repository, "repomd.xml.asc", filename.Index)
		}
		c.newest, c.now = 2, c.now.Add(2*Pause)
	}
	var fault error
	if c.Version != 2 {
		fault = fmt.Errorf("it stays at version %d", c.Version)
	}
	testbug.Known(t, "dnf5-with-signed-repositories-stays-stale", fault)
}

func TestKnownARestoredVisitOfUnchangedFilesHoldsNothingBack(t *testing.T) {
	var v Visit
	v.Reads = []Read{{Path: "README", Role: File}}
	var fault error
	if v = v.Restored(); v.find(anything) >= 0 {
		fault = fmt.Errorf("it counts as having read %d files, one of which differs in every version", len(v.Reads))
	}
	testbug.Known(t, "unread-sums-are-old-after-a-restart-or-17-downloads", fault)
}
