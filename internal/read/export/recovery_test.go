package export

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/protocol/wire"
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

// A client may have had the lost file from another server.
func TestARecoveryRedatesAnExportThatMissedTheLostVersion(t *testing.T) {
	const pkg = "a-1-1-any.pkg.tar.zst"
	for free, redated := range map[uint64][]string{1 << 30: {"core.db", "catalog", "latest.iso"}, 100_000: {"core.db", "catalog"}} {
		t.Run(fmt.Sprint(free, " bytes free"), func(t *testing.T) {
			simulate(t, func(t *testing.T, s *site) {
				s.freeSpace = func(string) (uint64, error) { return free, nil }
				tree := files{"core.db": "1", "catalog": "1", "latest.iso": strings.Repeat("1", 60_000), pkg: "a"}
				kept := s.Publish(tree)
				before := s.update()
				lost := s.Publish(files{"core.db": "2", "catalog": "2", "latest.iso": "2"})
				s.Recover(kept)
				after := s.update()
				for name := range tree {
					was, now := must(os.Stat(before+"/"+name)), must(os.Stat(after+"/"+name))
					if want := slices.Contains(redated, name); want != (now.ModTime().Unix() > lost.Stamp) || want == os.SameFile(was, now) {
						t.Errorf("%s is of %d, and the lost version was of %d", name, now.ModTime().Unix(), lost.Stamp)
					}
				}
			})
		})
	}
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

func TestAChangeIsLaterThanTheTimeThatARecoveryGaveItsPath(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		kept := s.Publish(files{"index": "kept"})
		for i := range 40 { // so that its time runs ahead
			s.Publish(files{"index": fmt.Sprint("lost ", i)})
		}
		last := must(os.Stat(s.update() + "/index")).ModTime()
		s.Recover(kept)
		for _, change := range []files{{"other": ""}, {"index": "mended"}, {"index": "again"}} {
			now := must(os.Stat(s.release(change) + "/index")).ModTime()
			if !now.After(last) {
				t.Errorf("after %q it is of %v, and it was of %v", change, now, last)
			}
			last = now
		}
	})
}

func TestKnownARecoveryRedatesAPackageThatTheLostVersionHadReplaced(t *testing.T) {
	const pkg = "a-1-1-any.pkg.tar.zst"
	var fault error
	simulate(t, func(_ *testing.T, s *site) {
		kept := s.Publish(files{pkg: "1"})
		s.update()
		lost := s.Publish(files{pkg: "2"})
		s.Recover(kept)
		if now := must(os.Stat(s.update() + "/" + pkg)).ModTime().Unix(); now <= lost.Stamp {
			fault = fmt.Errorf("it is of %d, and the lost one was of %d", now, lost.Stamp)
		}
	})
	testbug.Known(t, "new-export-dates-an-index-back", fault)
}
