package session

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testrepo"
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

func TestServersThatAreBehindGiveWhatTheyHaveOfTheFloor(t *testing.T) {
	simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		behind := repo.NewMirror()
		repo.Publish(files{"changed": "1", "same": "same"}, behind)
		repo.Publish(files{"changed": "2"})
		o := options(t, repo)
		pin(t, openWith(t, o), 2).SaveTop(t.Context())

		r := openWith(t, o, behind)
		wantKind(t, second(r.Pin(t.Context())), fail.ErrUnavailable)
		s := must(r.PinOrFloor(t.Context()))
		defer s.Close()
		wantFile(t, s, "same", "same")
		wantKind(t, second(read(t, s, "changed")), fail.ErrUnavailable)

		behind.Stop()
		wantKind(t, second(r.PinOrFloor(t.Context())), fail.ErrUnavailable)
	})
}
