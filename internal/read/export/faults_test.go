package export

import (
	"context"
	"errors"
	"net/http"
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
	simulate(t, func(_ *testing.T, s *site) {
		write(s.release(files{"a": "good"}), files{"a": "rot!"})
		check(os.Chtimes(s.current()+"/a", time.Time{}, time.Unix(s.Head.Stamp, 0)))
		s.followFor(5 * time.Minute)
		s.wantTree(s.current(), s.published())
	})
}

func (s *site) followFor(span time.Duration) {
	e := must(Open(s.Options))
	defer e.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), span)
	defer cancel()
	check(e.Follow(ctx, func(uint64) {}))
}

func TestARottenFileIsNeverAbsentAndIsMendedWithNoFreeTree(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Trees = 2
		first, wantFirst := s.release(files{"d/a": "good"}), s.published()
		write(s.release(files{"b": ""}), files{"d/a": "rot!"})
		s.withhold("good", func(*http.Request) {})
		s.followFor(5 * time.Minute)
		if info, err := os.Stat(s.current() + "/d/a"); err != nil || info.Mode() != 0 {
			t.Errorf("while no server gives it, it should be there and unreadable: %v, %v", info, err)
		}
		s.Origin.Break(nil)
		s.followFor(5 * time.Minute)
		s.wantTree(s.current(), s.published())
		s.wantTree(first, wantFirst)
	})
}

func TestAStopWhileFoldersAreRenewedKeepsTheWorkTree(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.release(files{"d/a": "1", "d/b": "1"})
		s.release(files{"d/a": "2"})
		time.Sleep(2 * s.Grace)
		e := must(Open(s.Options))
		work := must(e.newWorkTree())
		stopped, stop := context.WithCancel(t.Context())
		stop()
		_ = e.renewFolders(stopped, work)
		check(e.Close())

		// A kill leaves a folder's entries in two places.
		draft := e.path(treesName, renewingName, draftOf(work.name()+"/d"))
		check(os.MkdirAll(draft, 0o755))
		if err := os.Rename(e.pathOf(work)+"/d/b", draft+"/b"); err != nil {
			t.Fatal(err)
		}
		s.wantTree(s.release(files{"d/a": "3"}), s.published())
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

func TestAFollowerRestoresDeletedFiles(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		first, wantFirst := s.release(files{"kept": ""}), s.published()
		tree := s.release(files{"a": "1", "d/e/b": "2"})
		check(os.Remove(tree + "/a"))
		check(os.Remove(tree + "/d/e/b"))
		check(os.Chtimes(tree+"/d/e", time.Time{}, time.Unix(s.Head.Stamp, 0)))
		s.followFor(10 * time.Minute)
		s.wantTree(s.current(), s.published())
		s.wantTree(first, wantFirst)
	})
}

func TestAFailedReadOfTheRecordsIsNotDamage(t *testing.T) {
	for _, name := range []string{"state", "log/1"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, s *site) {
				s.release(files{"index": "1"})
				s.Publish(files{"index": "2"})
				// A folder in a file's place opens, and then fails each read, as a bad disk does.
				path, aside := filepath.Join(s.Dir, privateName, name), filepath.Join(t.TempDir(), "aside")
				check(os.Rename(path, aside))
				check(os.Mkdir(path, 0o700))
				if _, err := s.try(); err == nil || errors.Is(err, errDamaged) {
					t.Errorf("with %s unreadable: %v", name, err)
				}
				check(os.Remove(path))
				check(os.Rename(aside, path))
				s.wantTree(s.update(), s.published())
			})
		})
	}
}
