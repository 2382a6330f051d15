package export

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// oldCopy makes a folder to adopt, beside the export.
func (s *site) oldCopy(all files) string {
	s.Adopt = filepath.Join(filepath.Dir(s.Dir), "pub")
	write(s.Adopt, all)
	return s.Adopt
}

func TestAdoptionKeepsTheRightFilesAndLosesNone(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"pool/a": "kept", "pool/rotten": "good", "run": "#!sh", "index": "new", "twin1": "twin"})
		s.Publish(files{"twin2": "twin"})
		old := s.oldCopy(files{"pool/a": "kept", "pool/rotten": "rot!", "run": "#!sh", "index": "stale", "twin1": "twin", "trace/site": "ours"})
		check(os.Link(old+"/twin1", old+"/twin2"))
		kept := inodeOf(old, "pool/a")

		before := onDisk(old)
		if _, err := s.try(); !errors.Is(err, fail.ErrConflict) || !strings.Contains(err.Error(), `"trace/site"`) {
			t.Fatalf("a site's own file gave %v", err)
		}
		s.wantTree(old, before)

		s.SetAside = true
		s.refuse("kept")
		tree := s.update()
		s.wantTree(tree, s.published())
		if must(filepath.EvalSymlinks(old)) != tree || inodeOf(tree, "pool/a") != kept {
			t.Error("the copy wasn't taken over in place")
		}
		for _, content := range []string{"kept", "rot!", "stale", "ours"} {
			if len(holding(s.Dir+"/adopted", content)) != 1 {
				t.Errorf("%q is lost", content)
			}
		}

		// The flag may stay.
		if s.release(files{"index": "newer"}) != must(filepath.EvalSymlinks(old)) {
			t.Error("the old path doesn't follow")
		}
	})
}

func TestATakedownReachesTheAdoptedFolder(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"x": "bad", "y": "worse"})
		s.oldCopy(files{"x": "bad", "y": "worse", "stale/x": "bad", "stale/y": "worse", "ours": "ours"})
		s.SetAside = true
		s.TakeDown("bad", false)
		s.update()
		s.wantGone("bad")
		s.TakeDown("worse", false)
		s.update()
		s.wantGone("worse")
		if len(holding(s.Dir, "ours")) != 1 {
			t.Error("the site's own file is lost")
		}
	})
}

func TestAdoptionsThatAreRefused(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"a": "a"})
		old := s.oldCopy(files{"a": "a"})
		before := onDisk(old)
		private := filepath.Join(filepath.Dir(old), "private")
		check(errors.Join(os.Mkdir(private, 0o700), os.Chmod(old, 0o755)))
		for _, c := range []struct{ dir, old string }{
			{old, old},
			{old + "/export", old},
			{s.Dir, old + "/a"},
			{s.Dir, old + "/missing"},
			{s.Dir, s.Dir + "/trees"},
			{private + "/export", old},
		} {
			s.Dir, s.Adopt = c.dir, c.old
			if _, err := s.try(); !errors.Is(err, fail.ErrUsage) {
				t.Errorf("%+v gave %v", c, err)
			}
			s.wantTree(old, before)
		}
	})
}

func TestAdoptionLeavesAnotherExportItsVersion(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		old := s.release(files{"index": "1", "kept": "kept"})
		first, pinned := s.published(), s.Dir+"/pinned/v/1"
		s.Adopt = s.Dir + "/current"
		s.Dir += "2"
		if tree := s.release(files{"index": "2"}); inodeOf(tree, "kept") != inodeOf(old, "kept") {
			t.Error("the file isn't shared")
		}
		s.wantTree(s.release(files{"kept": testrepo.Deleted}), s.published()) // the flag may stay
		s.wantTree(must(filepath.EvalSymlinks(pinned)), first)
	})
}

func TestAPathThatAnotherExportHasAdoptedIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.oldCopy(files{"a": "a"})
		s.release(files{"a": "a"})
		s.Dir += "2"
		if _, err := s.try(); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("got %v, though that path would stay behind", err)
		}
	})
}
