package export

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func (s *site) wantTime(path string, want int64) {
	s.t.Helper()
	if got := must(os.Stat(filepath.Join(s.current(), path))).ModTime().Unix(); got != want {
		s.t.Errorf("%s has time %d, want %d", path, got, want)
	}
}

func TestAFileIsAsNewAsTheSymlinksThatLeadToIt(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Prefix = new("p")
		first := s.release(files{
			"p/r/1/VERSION": "one", "p/r/2/VERSION": "two", "p/r/2/iso": "-> ../../pool/b", "p/pool/a": "a", "p/pool/b": "b",
			"p/stable": "-> r/1", "p/testing": "-> r/2",
		})
		own, before := s.Head.Stamp, onDisk(first)
		s.refuse("two")
		second := s.release(files{"p/stable": "-> r/2", "p/dangling": "-> pool/a/b/c"})
		repointed := s.Head.Stamp
		s.wantTime("stable/VERSION", repointed)
		s.wantTime("stable/iso", repointed)
		s.wantTime("pool/a", own)
		s.wantTree(first, before)
		if got := must(os.ReadFile(filepath.Join(second, "stable/VERSION"))); string(got) != "two" {
			t.Errorf("the copy holds %q", got)
		}

		third := s.release(files{"p/stable": "-> r/1"})
		s.wantTime("stable/VERSION", s.Head.Stamp)
		if inodeOf(second, "r/2/VERSION") != inodeOf(third, "r/2/VERSION") {
			t.Error("the folder that the symlink left was copied")
		}

		s.Version = 1
		must(s.try())
		s.wantTree(s.current(), before)
	})
}

func TestAdoptionGivesNoNewTimeToWhatAStaleSymlinkServes(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"r1/VERSION": "1", "r2/VERSION": "2", "oldstable": "-> r1", "stable": "-> r2"})
		old := s.oldCopy(files{"r1/VERSION": "1", "r2/VERSION": "2"})
		check(os.Symlink("r1", filepath.Join(old, "stable")))
		want := onDisk(old)["r1/VERSION"]
		s.wantTree(s.update(), s.published())
		if got := onDisk(filepath.Join(s.Dir, adoptedName))["r1/VERSION"]; got != want {
			t.Errorf("the copy served %s, want %s", got, want)
		}
	})
}

func TestASymlinkToAnErasedFileDoesNotPublishItAnew(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"d/x": "bad"})
		s.TakeDown("bad", true)
		s.refuse("bad")
		s.release(files{"link": "-> d"})
		s.wantGone("bad")
	})
}

// readLate fails if a path can be opened from an unchanged folder that has been open since before its tree was reused.
func (s *site) readLate(dir, path string) error {
	folder := must(os.Open(s.release(files{"pool/a": "1", "suites/stable/a": "-> ../../pool/a", "alias/os": "-> ../suites", "other/f": "f"}) + "/" + dir))
	defer folder.Close()
	s.release(files{"pool/a": "2"})
	time.Sleep(2 * s.Grace)
	s.wantTree(s.release(files{"pool/a": "3"}), s.published())
	if fd, err := unix.Openat(int(folder.Fd()), path, unix.O_RDONLY, 0); err == nil {
		return errors.Join(errors.New("the reader of version 1 gets a file of version 3"), unix.Close(fd))
	}
	return nil
}

func TestALateReaderGetsNoOtherVersionThroughASymlink(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		if err := s.readLate("suites/stable", "a"); err != nil {
			t.Error(err)
		}
	})
}

func TestALateReaderGetsNoOtherVersionThroughTwoSymlinks(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		if err := s.readLate("alias", "os/stable/a"); err != nil {
			t.Error(err)
		}
	})
}

func TestKnownALateReaderGetsNoOtherVersionThroughItsParent(t *testing.T) {
	var fault error
	simulate(t, func(_ *testing.T, s *site) { fault = s.readLate("other", "../pool/a") })
	testbug.Known(t, "export-reader-gets-another-version-through-a-symlink", fault)
}
