package export

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestMain(m *testing.M) {
	compactAfter = 4
	m.Run()
}

// Paths change kind, exclusions change, servers fail and versions expire. Each update must
// leave the head in service, and every tree that has been in service within the grace as it was.
func TestRandomHistories(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(t *testing.T, s *site) {
				random := rand.New(rand.NewPCG(seed, 0))
				s.Trees = 4
				promised := map[string]listing{}
				until := map[string]time.Time{}
				var leftOut []string
				var before listing
				for range 30 {
					last := s.Head.Version
					for range 1 + random.IntN(2) {
						s.publishAtRandom(random)
					}
					switch random.IntN(8) {
					case 0:
						leftOut = [][]string{nil, {"a"}, {"b/c", "c"}}[random.IntN(3)]
						s.Exclude = nil
						for _, path := range leftOut {
							s.Exclude = append(s.Exclude, "/"+path)
						}
					case 1:
						if last > 0 {
							s.Origin.Expire(last)
						}
					case 2:
						s.withhold("one", func(*http.Request) {})
					}
					result, err := s.try()
					s.Origin.Break(nil)
					if err != nil && !errors.Is(err, fail.ErrUnavailable) {
						t.Fatal(err)
					}
					for tree, want := range promised {
						if tree == s.current() || time.Now().Before(until[tree]) {
							s.wantTree(tree, want)
						}
					}
					if err == nil && result.Skipped == 0 {
						if _, known := promised[s.current()]; !known {
							s.wantTree(s.current(), s.publishedAfter(before, leftOut))
						} else if got, want := slices.Sorted(maps.Keys(onDisk(s.current()))), slices.Sorted(maps.Keys(s.published(leftOut...))); !slices.Equal(got, want) {
							t.Fatalf("it kept a tree with %v for %v", got, want)
						}
						before = onDisk(s.current())
						promised[s.current()] = before
					}
					if len(s.trees()) > s.Trees {
						t.Fatalf("there are %d trees", len(s.trees()))
					}
					time.Sleep(time.Duration(random.IntN(50)) * time.Minute)
					if len(promised) > 0 {
						until[s.current()] = time.Now().Add(s.Grace)
					}
				}
			})
		})
	}
}

func (s *site) publishAtRandom(random *rand.Rand) {
	var names []string
	for range 1 + random.IntN(3) {
		names = append(names, string(rune('a'+random.IntN(3))))
	}
	path := strings.Join(names, "/")
	// Whatever is in the way goes first.
	for i := range names {
		above := strings.Join(names[:i+1], "/")
		e := must(s.Tree(s.Head).Find(s.t.Context(), above))
		if e.Kind != manifest.Absent && (e.Kind != manifest.Dir || above == path) {
			s.Publish(files{above: testrepo.Deleted})
		}
	}
	contents := []string{"one", "one", "two", "#!three", "", "-> .", "-> a", testrepo.Folder}
	s.Publish(files{path: contents[random.IntN(len(contents))], "index": fmt.Sprint(s.Head.Version % 2)})
}

func TestATreeIsReusedOnlyAfterItsGraceAndItsHolds(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Trees = 2
		first := s.release(files{"pool/a": "a", "index": "1"})
		reused := inodeOf(first, "pool")
		want := onDisk(first)
		second := s.release(files{"index": "2"})
		if inodeOf(first, "pool/a") != inodeOf(second, "pool/a") {
			t.Error("the trees don't share an unchanged file")
		}
		s.Publish(files{"index": "3"})
		skips := func() {
			t.Helper()
			if result, err := s.try(); err != nil || result != (Result{Version: 2, Skipped: 3}) {
				t.Fatalf("got %+v, %v", result, err)
			}
			s.wantTree(first, want)
		}
		time.Sleep(s.Grace - time.Minute)
		skips()

		time.Sleep(24 * time.Hour)
		folder := must(os.Open(first))
		check(unix.Flock(int(folder.Fd()), unix.LOCK_SH))
		skips()
		check(folder.Close())

		// A file that the log doesn't name is never looked at.
		write(first, files{"pool/unseen": ""})
		third := s.update()
		if inodeOf(third, "pool") != reused {
			t.Error("the free tree wasn't reused")
		}
		check(os.Remove(filepath.Join(third, "pool/unseen")))
		if got := string(must(os.ReadFile(filepath.Join(s.Dir, "rsyncd.inc")))); !strings.Contains(got, "path = "+third+"\n") {
			t.Errorf("rsync is told:\n%s", got)
		}
	})
}

func TestARestartOfTheMachineNeverShortensTheGrace(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Trees = 2
		time.Sleep(10 * time.Hour)
		s.release(files{"index": "1"})
		s.release(files{"index": "2"})
		s.Publish(files{"index": "3"})
		s.uptime = func() time.Duration { return s.Grace - time.Second }
		if result := must(s.try()); result.Skipped != 3 {
			t.Errorf("got %+v", result)
		}
		s.uptime = func() time.Duration { return s.Grace }
		s.update()
	})
}

func TestIdleTreesAreDeleted(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		for i := range 4 {
			s.release(files{"index": fmt.Sprint(i)})
		}
		time.Sleep(26 * time.Hour)
		for range 3 {
			s.update()
		}
		if trees := s.trees(); len(trees) != 2 {
			t.Errorf("it keeps %v", trees)
		}
	})
}

func TestEqualFilesAreLinksWhereTimesAndModesAllow(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Exclude = []string{"s390x/"}
		s.release(files{"amd64/doc": "doc", "arm/doc": "doc", "s390x/doc": "doc"})
		s.release(files{"later/doc": "doc"})
		s.Exclude = nil
		s.refuse("doc")
		tree := s.update()
		s.wantTree(tree, s.published())
		for path, want := range map[string]bool{"arm/doc": true, "s390x/doc": true, "later/doc": false} {
			if got := inodeOf(tree, path) == inodeOf(tree, "amd64/doc"); got != want {
				t.Errorf("%s is a link: %v", path, got)
			}
		}
	})
}

func TestAVersionThatChangesOnlyExcludedPathsTakesNoTree(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Exclude = []string{"*_s390x.deb", "iso/"}
		first := s.release(files{"pool/a_amd64.deb": "a", "pool/a_s390x.deb": "b", "iso/c": "c", "pool/iso": "a file"})
		s.wantTree(first, s.published("pool/a_s390x.deb", "iso"))
		if s.release(files{"pool/b_s390x.deb": "d", "iso/c": "e"}) != first {
			t.Error("it switched")
		}
	})
}

func TestAPrefixIsRemembered(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.Publish(files{"debian/index": "1", "fedora/index": "2"})
		s.Prefix = new("debain")
		if _, err := s.try(); !errors.Is(err, fail.ErrNotFound) {
			t.Fatal(err)
		}
		s.Prefix = new("debian")
		s.update()
		s.Prefix = new("fedora")
		if _, err := s.try(); !errors.Is(err, fail.ErrUsage) {
			t.Fatal(err)
		}
		s.Prefix = nil
		if got := holding(s.release(files{"debian/index": "3"}), "3"); !slices.Equal(got, []string{"index"}) {
			t.Errorf("got %v", got)
		}
	})
}

func TestSymlinksThatCouldLeadOutAreLeftOut(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		s.release(files{"d/top": "-> ..", "d/side": "-> ../d/./f", "d/later": "-> f", "d/f": "f"})
		tree := s.release(files{"d/later": "-> /etc/passwd", "d/up": "-> ../../x", "d/through": "-> top/.."})
		s.wantTree(tree, s.published("d/later", "d/up", "d/through"))
	})
}

func TestItNeverGoesBackUnlessAVersionIsNamed(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		stale := s.NewMirror()
		s.Publish(files{"index": "1"}, stale)
		want := s.published()
		second := s.release(files{"index": "2"})
		s.Session.StateDir = t.TempDir()
		s.Session.Mirrors = []string{stale.URL}
		if _, err := s.try(); !errors.Is(err, fail.ErrUnavailable) || s.current() != second {
			t.Fatalf("got %v, and %s", err, s.current())
		}
		s.Version = 1
		must(s.try())
		s.wantTree(s.current(), want)
	})
}

func TestAnInterruptedUpdateResumes(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		t.Run(fmt.Sprint("power cut ", powerCut), func(t *testing.T) {
			simulate(t, func(t *testing.T, s *site) {
				first := s.release(files{"index": "1", "d/.slipway-partial-published": "p"})
				want := onDisk(first)
				s.Publish(files{"d/a": "arrived", "d/b": "torn", "d/c": "late"})
				s.withhold("late", func(*http.Request) {})
				if _, err := s.try(); !errors.Is(err, fail.ErrUnavailable) || s.current() != first {
					t.Fatalf("got %v, and %s", err, s.current())
				}
				s.wantTree(first, want)

				work := filepath.Join(s.Dir, "trees", "work-0")
				left := files{"d/a": "arrived", "d/.slipway-partial-1": "la"}
				if powerCut {
					left["d/b"] = "\x00\x00\x00\x00"
					e := must(Open(s.Options))
					check(errors.Join(e.change(func(s *state) { s.Sound = 0 }), e.Close()))
				}
				write(work, left)
				for path := range left {
					check(os.Chtimes(filepath.Join(work, path), time.Time{}, time.Unix(s.Head.Stamp, 0)))
				}
				s.refuse("arrived")
				s.wantTree(s.release(files{"index": "3"}), s.published())
			})
		})
	}
}

func TestAFileThatSomeoneChangedIsNotCarriedIntoANewTree(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		first := s.release(files{"a": "a", "b": "b"})
		write(first, files{"a": "x"})
		check(os.Remove(filepath.Join(first, "b")))
		s.wantTree(s.release(files{"c": "c"}), s.published())
	})
}

func TestFoldersThatAreRefused(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		s.release(files{"index": "1"})
		open := must(Open(s.Options))
		if _, err := s.try(); err == nil || !strings.Contains(err.Error(), "another slipway export") {
			t.Errorf("a second process got %v", err)
		}
		check(open.Close())

		other := *s
		other.Session.Repo.RootKey = testrepo.NewSigner().Public()
		if _, err := other.try(); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("another repository got %v", err)
		}

		other = *s
		other.Dir = t.TempDir()
		write(other.Dir, files{"mine": "x"})
		if _, err := other.try(); !errors.Is(err, fail.ErrUsage) || len(onDisk(other.Dir)) != 1 {
			t.Errorf("a folder with files got %v", err)
		}

		check(os.Truncate(filepath.Join(s.Dir, ".slipway/log/1"), 30))
		s.Publish(files{"index": "2"})
		if _, err := s.try(); !errors.Is(err, errDamaged) {
			t.Errorf("a damaged log got %v", err)
		}
		s.Adopt = filepath.Join(s.Dir, "current") // as the error says
		s.Dir += "2"
		s.wantTree(s.update(), s.published())
	})
}

func TestAnExpiredVersionIsLeftThoughAServerIsSilent(t *testing.T) {
	simulate(t, func(_ *testing.T, s *site) {
		frozen := s.NewMirror()
		s.release(files{"d/index": "1"})
		s.Publish(files{"d/index": "2"})
		s.Origin.Expire(1)
		frozen.Break(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})
		s.Session.Mirrors = append(s.Session.Mirrors, frozen.URL)
		s.wantTree(s.update(), s.published())
	})
}
