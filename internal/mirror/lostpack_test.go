package mirror

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/pack"
)

// loseFirstVersion leaves a stopped mirror with two versions that share nothing, and without the first one's pack.
func loseFirstVersion(t *testing.T, u *upstream) Config {
	c := u.config()
	for seed := range byte(2) {
		m := start(t, c)
		m.await(u.publish(files{"a/file": noise(seed, 100_000)}))
		m.stop()
	}
	check(t, os.Remove(filepath.Join(c.Data, store.DirName, "packs", pack.Name(1))))
	return c
}

func TestAMirrorThatLostAPackStartsWithoutARecountAndFetchesIt(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := loseFirstVersion(t, u)
		opened := must(Open(c, logTo(t)))
		if oldest := opened.store.Versions()[0]; !opened.store.Sealed(oldest.Tree) {
			t.Error("the store was recounted")
		}
		m := run(t, opened)
		m.await(u.publish(files{"a/file": noise(2, 100_000)}))
		m.expect("/v/1/a/file", 200, noise(0, 100_000))
		m.expect("/v/3/a/file", 200, noise(2, 100_000))
	})
}

func TestAMirrorThatCannotFetchALostPackOffersTheVersionsThatAreWhole(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := loseFirstVersion(t, u)
		u.refuse(wire.PathObjects)
		m := start(t, c)
		time.Sleep(time.Second)
		synctest.Wait() // for the walk, which begins at that very moment
		m.expect("/v/2/a/file", 200, noise(1, 100_000))
		m.expect("/v/1/a/file", 503, nil)
	})
}
