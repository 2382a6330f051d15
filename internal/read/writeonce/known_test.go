package writeonce

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownNoLaterFileBehindASymlinkTakesANameThatItsFolderHadLost(t *testing.T) {
	var fault error
	simulate(t, testrepo.Files{"43/net.iso": "1", "43/README": "", "44/README": ""}, func(a *archive) {
		testrepo.Must(0, a.publish(testrepo.Files{"43/net.iso": testrepo.Deleted}))
		testrepo.Must(0, a.publish(testrepo.Files{"43": "-> 44"}))
		if a.publish(testrepo.Files{"44/net.iso": "2"}) == nil {
			fault = errors.New("43/net.iso has other bytes")
		}
	})
	testbug.Known(t, "symlink-in-a-folders-place-rewrites-a-write-once-path", fault)
}
