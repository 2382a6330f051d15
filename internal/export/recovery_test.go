package export

import (
	"os"
	"testing"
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
