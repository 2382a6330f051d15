package serve

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAnOldPipGetsAFoldersIndexPage(t *testing.T) {
	s := newSite(t)
	s.publish(files{"simple/demo/index.html": "the page"})
	var fault error
	if got := s.want(s.do("/v/1/simple/demo/", "Accept: text/html", "User-Agent: pip/21.3.1"), 200); got.body != "the page" {
		fault = errors.New("it got the listing")
	}
	testbug.Known(t, "v5-34-pip-cant-read-index", fault)
}
