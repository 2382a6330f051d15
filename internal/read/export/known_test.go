package export

import (
	"fmt"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownTwoRequestsForTheCurrentTreeGetOneVersion(t *testing.T) {
	var fault error
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"index": "1", "package": "1"})
		index := must(os.ReadFile(s.Dir + "/current/index"))
		s.release(files{"index": "2", "package": "2"})
		if got := must(os.ReadFile(s.Dir + "/current/package")); string(got) != string(index) {
			fault = fmt.Errorf("the index is of version %s, and the package of %s", index, got)
		}
	})
	testbug.Known(t, "limit-requests-that-name-no-session", fault)
}
