package export

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownANewSymlinkCopiesNoFile(t *testing.T) {
	var fault error
	simulate(t, func(_ *testing.T, s *site) {
		before := s.release(files{"r1/iso": "large"})
		if after := s.release(files{"stable": "-> r1"}); inodeOf(after, "r1/iso") != inodeOf(before, "r1/iso") {
			fault = errors.New("the trees no longer share it")
		}
	})
	testbug.Known(t, "new-symlink-makes-an-export-copy", fault)
}
