package publish

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAFileThatIsClosedToOthersIsRefused(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("README", "")
	u.write("embargoed.iso", "secret")
	check(t, os.Chmod(filepath.Join(u.dir, "embargoed.iso"), 0o600))
	var fault error
	if _, err := u.publish(nil); err == nil {
		fault = errors.New("it was published")
	}
	testbug.Known(t, "v5-21-closed-folder-goes-public", fault)
}
