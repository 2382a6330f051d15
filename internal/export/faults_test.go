package export

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALateReaderNeverGetsAnotherVersion(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		folder := must(os.OpenRoot(s.release(files{"d/index": "1"}) + "/d"))
		defer folder.Close()
		s.release(files{"d/index": "2"})
		if got, err := os.ReadFile(s.Dir + "/pinned/v/1/d/index"); string(got) != "1" {
			t.Errorf("within the grace: %q, %v", got, err)
		}
		time.Sleep(2 * s.Grace)
		s.release(files{"d/index": "3"})
		if got, err := folder.ReadFile("index"); err == nil {
			t.Errorf("the open folder gives %q", got)
		}
		if got, err := os.ReadFile(s.Dir + "/pinned/v/1/d/index"); err == nil {
			t.Errorf("the pinned path gives %q", got)
		}
	})
}

func TestAPublishedLostAndFoundIsExported(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) { s.wantTree(s.release(files{"lost+found/a": "a"}), s.published()) })
}

func TestAFlippedBitInTheStateIsNoticed(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.release(files{"index": "1"})
		write(s.Dir, files{".slipway/state": strings.Replace(string(must(os.ReadFile(s.Dir+"/.slipway/state"))), `"version":1`, `"version":3`, 1)})
		if _, err := s.try(); !errors.Is(err, errDamaged) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFollowerMendsARottenFile(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		write(s.release(files{"a": "good"}), files{"a": "rot!"})
		check(os.Chtimes(s.current()+"/a", time.Time{}, time.Unix(s.Head.Stamp, 0)))
		e := must(Open(s.Options))
		defer e.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		check(e.Follow(ctx, func(uint64) {}))
		s.wantTree(s.current(), s.published())
	})
}

func TestAdoptionGivesNoNewTimeToAStaleHardLink(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.Publish(files{"stable": "1", "testing": "2"})
		old := s.oldCopy(files{"stable": "1"})
		check(os.Link(old+"/stable", old+"/testing"))
		want := onDisk(old)
		s.wantTree(s.update(), s.published())
		s.wantTree(s.Dir+"/adopted", want)
	})
}

func TestModulesAreFoundThroughIncludes(t *testing.T) {
	dir := must(filepath.EvalSymlinks(t.TempDir()))
	write(dir, files{"main": "&include " + dir + "/more\n", "more/a.conf": "[pub]\n# path = /\n Path = " + dir + "/\n&merge " + dir + "/main\n"})
	if got := modulePaths(dir+"/main", map[string]bool{}); !slices.Equal(got, []string{dir}) {
		t.Errorf("got %q", got)
	}
}
