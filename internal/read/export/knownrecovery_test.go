package export

import (
	"fmt"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownARecoveryRedatesAnyFileOfAnExportThatMissedTheLostVersion(t *testing.T) {
	var fault error
	simulate(t, func(_ *testing.T, s *site) {
		kept := s.Publish(files{"catalog": "1"})
		s.update()
		lost := s.Publish(files{"catalog": "2"})
		s.Recover(kept)
		if got := must(os.Stat(s.update() + "/catalog")).ModTime().Unix(); got <= lost.Stamp {
			fault = fmt.Errorf("the file is of %d, and the lost one was of %d", got, lost.Stamp)
		}
	})
	testbug.Known(t, "new-export-dates-an-index-back", fault)
}
