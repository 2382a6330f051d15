package mirror

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
)

// smallDisk has room for about 6 MB beside the reserve.
const smallDisk = 12 << 20

func (r *running) awaitFull() {
	r.t.Helper()
	eventually(r.t, "the disk to fill", func() bool { return r.status().DiskFull })
}

// awaitSlowly allows for a full mirror's pauses.
func (r *running) awaitSlowly(version uint64) {
	r.t.Helper()
	time.Sleep(5 * time.Minute)
	r.await(version)
}

func TestAFullMirrorTakesARevertThatIsNoSmaller(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		m := start(t, c)
		m.await(u.publish(files{"file": noise(1, 5<<20)}))
		u.publish(files{"file": noise(2, 4<<20)})
		m.awaitFull()
		m.awaitSlowly(u.publish(files{"file": noise(1, 5<<20)}))
	})
}

func TestOnceFreesWhatAnEarlierRunFetchedInVain(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DiskLimit = smallDisk
		once := func() error {
			m := must(Open(c, logTo(t)))
			_, err := m.SyncOnce(t.Context(), time.Minute)
			return errors.Join(err, m.Close())
		}
		u.publish(files{"first": {1}})
		check(t, once())
		u.publish(files{"mistake": noise(1, smallDisk)})
		if err := once(); !errors.Is(err, store.ErrFull) {
			t.Fatalf("with no room: %v", err)
		}
		u.publish(files{"mistake": nil, "package": noise(2, 2<<20)})
		check(t, once())
	})
}

func TestAMirrorGivesUpATargetThatTheOriginCannotSend(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		m := start(t, c)
		m.await(u.publish(files{"file": {1}}))
		m.stop()
		// The origin loses a file as it would to a takedown, but tells nobody.
		lost := []byte("lost")
		u.publish(files{"file": lost})
		order := trust.Order{ID: 1, File: object.Sum(lost), Objects: []object.ID{object.Sum(lost)}, Stamp: u.head.Stamp}
		check(t, errors.Join(u.store.Withdraw([]trust.Order{order}), u.store.Erase(t.Context())))
		m = start(t, c)
		eventually(t, "the sync to fail", func() bool { return m.health.failing(syncing) })
		m.await(u.publish(files{"file": {3}}))
	})
}

func TestAMirrorKeepsItsTargetWhileTheOriginIsOnlyBusy(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		m := start(t, u.config())
		m.await(u.publish(files{"1": {1}}))
		u.refuse(wire.PathObjects)
		u.publish(files{"2": noise(2, 1<<20)})
		eventually(t, "the sync to fail", func() bool { return m.health.failing(syncing) })
		u.publish(files{"3": noise(3, 1<<20)})
		time.Sleep(5 * time.Minute)
		if target := m.status().Progress.Target; target != 2 {
			t.Errorf("its target is %d", target)
		}
	})
}

func TestAMirrorHoldsItsTargetAtEveryOriginNode(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		version := u.publish(files{"file": {1}})
		asked := make(chan struct{}, 3)
		u.editRepo(func(repo *config.Repo) {
			for range cap(asked) {
				repo.PublicURLs = append(repo.PublicURLs, newServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					asked <- struct{}{}
					proxyTo(u.URL).ServeHTTP(w, r)
				})).URL)
			}
		})
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		check(t, m.holdAtOrigin(t.Context(), version))
		eventually(t, "every node to be asked", func() bool { return len(asked) == cap(asked) })
	})
}

func TestOnceGivesUpOnAFrozenOriginInTime(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.publish(files{"file": noise(1, 1<<20)})
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			frozen := !strings.Contains(r.URL.RawQuery, "fresh") && r.URL.Path != wire.PathMirrors
			if frozen {
				time.Sleep(10 * time.Minute)
			}
			return frozen
		}))
		m := must(Open(u.config(), logTo(t)))
		defer m.Close()
		const timeout = 5 * time.Second
		began := time.Now()
		_, err := m.SyncOnce(t.Context(), timeout)
		if took := time.Since(began); !errors.Is(err, fail.ErrUnavailable) || took > timeout+askTimeout+time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAFirstCopyGoesOnWithoutASeedThatHasGone(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.Seed = filepath.Join(t.TempDir(), "seed")
		check(t, os.Mkdir(c.Seed, 0o755))
		m := start(t, c)
		check(t, os.Remove(c.Seed))
		m.await(u.publish(files{"file": {1}}))
	})
}

func TestTheDiskNeededCoversTheReserve(t *testing.T) {
	const size, reserve = 8 << 30, 160 << 20
	if needed := DiskNeeded(trust.Root{Size: size, Count: 8}); needed < units.Bytes(size+reserve) {
		t.Errorf("a tree of %v is said to need %v", units.Bytes(size), needed)
	}
}
