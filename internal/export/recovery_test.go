package export

import (
	"errors"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestWhatARecoveryPutsBackGetsALaterTime(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"index": "1"})
		lost := must(os.Stat(s.release(files{"index": "2"}) + "/index")).ModTime()
		s.Recover(kept)
		for _, tree := range []string{s.update(), s.release(files{"news": ""})} {
			if now := must(os.Stat(tree + "/index")).ModTime(); !now.After(lost) {
				t.Errorf("%s dates it %v, and the lost one was of %v", tree, now, lost)
			}
		}
	})
}

func TestKnownANewExportDatesNothingBeforeARecovery(t *testing.T) {
	var fault error
	simulate(t, func(_ *testing.T, s *site) {
		kept := s.Publish(files{"index": "1"})
		lost := s.Publish(files{"index": "2"})
		s.Recover(kept)
		if must(os.Stat(s.update()+"/index")).ModTime().Unix() <= lost.Stamp {
			fault = errors.New("the index is older than the lost one")
		}
	})
	testbug.Known(t, "new-export-dates-an-index-back", fault)
}
