package session

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/testrepo"
)

// A suspended process keeps whatever locks it has, so a reader may wait for none.
func TestAReaderWaitsForNoLock(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		o := options(t, repo)
		repo.Publish(files{"index": testrepo.Text(1, 2<<20)})
		r := openWith(t, o)
		must(read(t, pin(t, r, 1), "index"))
		for _, path := range append(must(filepath.Glob(r.state.path("*"))), r.state.dir) {
			lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
			if !must(lock.TryLock()) {
				t.Fatalf("%s is locked", path)
			}
			defer lock.Close()
		}
		next := testrepo.Text(2, 2<<20)
		repo.Publish(files{"index": next})
		wantFile(t, pin(t, openWith(t, o), 2), "index", next)
	})
}

func TestTheFloorKeepsFewRootsAndALateWriterCantLowerIt(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		r := open(t, repo)
		oldest := repo.Publish(files{"a": ""})
		for i := range keptRoots + 3 {
			must(r.raise(repo.Publish(files{"a": strings.Repeat("x", i+1)})))
		}
		if floor := must(r.raise(oldest)); floor.Version != repo.Head.Version {
			t.Errorf("the floor is %d, not %d", floor.Version, repo.Head.Version)
		}
		if n := len(must(os.ReadDir(r.floor.dir))); n != keptRoots {
			t.Errorf("%d roots are kept", n)
		}
	})
}

func TestAReaderWithItsOwnFloor(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"a": "1"}, behind)
		repo.Publish(files{"a": "2"})
		shared := options(t, repo)
		own := shared
		own.OwnFloor = "mine"

		pin(t, openWith(t, shared), 2)
		pin(t, openWith(t, own, behind), 1)

		repo.Publish(files{"a": "3"})
		pin(t, openWith(t, own), 3)
		wantKind(t, second(openWith(t, own, behind).Pin(t.Context())), fail.ErrUnavailable)
		if floor := must(openWith(t, shared).Floor()); floor.Version != 3 {
			t.Errorf("the shared floor is %d", floor.Version)
		}
	})
}

// 0.3.0 reads only its own floor, under a lock that it takes as this test does.
func TestAReleaseThatCantSeeTheFloorIsLockedOut(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		repo.Publish(files{"f": "1"})
		r := open(t, repo)
		lock := flock.New(r.state.path("floor.lock"))
		must(lock, lock.Lock())
		must(lock, lock.Close())
		pin(t, r, 1)
		if err := lock.Lock(); err == nil {
			t.Error("it can still use the folder")
		}
	})
}
