package export

import (
	"net/http"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/protocol/wire"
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

func TestANewExportDatesNothingBeforeARecovery(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"index": "1"})
		s.Publish(files{"index": "2"})
		first := s.Recover(kept)
		s.Publish(files{"news": "1"})
		for _, tree := range []string{s.update(), s.release(files{"news": "2"})} {
			if got := must(os.Stat(tree + "/index")).ModTime().Unix(); got != first.Stamp {
				t.Errorf("%s dates it %d, and the recovery was at %d", tree, got, first.Stamp)
			}
		}
	})
}

func TestANewExportOfARecoverysOwnVersionIsLaterThanTheLostOne(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"index": "1"})
		lost := s.Publish(files{"index": "2"})
		s.Recover(kept)
		if must(os.Stat(s.update()+"/index")).ModTime().Unix() <= lost.Stamp {
			t.Error("the index is no newer than the lost one")
		}
	})
}

// A client may have had the lost list from another server.
func TestARecoveryRedatesTheListsOfAnExportThatMissedTheLostVersion(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"core.db": "1", "a.pkg.tar.zst": "a"})
		before := must(os.Stat(s.update() + "/a.pkg.tar.zst"))
		lost := s.Publish(files{"core.db": "2"})
		s.Recover(kept)
		tree := s.update()
		if got := must(os.Stat(tree + "/core.db")).ModTime().Unix(); got <= lost.Stamp {
			t.Errorf("the list is of %d, and the lost one was of %d", got, lost.Stamp)
		}
		if !os.SameFile(before, must(os.Stat(tree+"/a.pkg.tar.zst"))) {
			t.Error("the package was copied")
		}
	})
}

func TestAVersionThatARecoveryGaveUpIsNoLongerOffered(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"index": "1"})
		s.update()
		s.release(files{"index": "2"})
		s.Recover(kept)
		s.update()
		for version, want := range map[string]bool{"1": true, "2": false, "1000000001": true} {
			if _, err := os.Stat(s.Dir + "/pinned/v/" + version); (err == nil) != want {
				t.Errorf("version %s is offered: %v", version, !want)
			}
		}
	})
}

// The next version may change the list under the head's stamp.
func TestARecoveryDatesNoListWithALaterVersionsStamp(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"core.db": "1"})
		s.update()
		uninformed := *s
		uninformed.Dir += "2"
		uninformed.update()
		first := s.Recover(kept)
		head := s.Publish(files{"news": "1"})
		for _, export := range []*site{s, &uninformed} {
			if got := must(os.Stat(export.update() + "/core.db")).ModTime().Unix(); got < first.Stamp || got >= head.Stamp {
				t.Errorf("the list is of %d, the recovery of %d and the head of %d", got, first.Stamp, head.Stamp)
			}
			s.Origin.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if r.URL.Path != wire.PathCheckpoint {
					honest.ServeHTTP(w, r)
				}
			})
		}
	})
}

func TestAFileThatIsRestoredAfterARecoveryIsLaterThanTheLostOne(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		kept := s.Publish(files{"f": "bad"})
		s.TakeDown("bad", false)
		s.release(files{"f": "lost"})
		first := s.Recover(kept)
		s.update()
		s.TakeDown("bad", true)
		s.release(files{"again": "bad"})
		s.wantTime("f", first.Stamp)
	})
}
