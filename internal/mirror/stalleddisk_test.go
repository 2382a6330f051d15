package mirror

import (
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A stallingStore takes no object while it is stalled.
type stallingStore struct {
	*store.Store
	stalled atomic.Bool
	resumed chan struct{}
}

func (s *stallingStore) Put(o object.Object) error {
	if s.stalled.Load() {
		<-s.resumed
	}
	return s.Store.Put(o)
}

func TestAMirrorThatIsStuckOnAnAnnouncementHearsAnOrder(t *testing.T) {
	simulateIncident(t, func(in incident) {
		m := must(Open(Config{Repo: in.RepoFile, Data: in.t.TempDir()}, logTo(in.t)))
		disk := &stallingStore{Store: m.store, resumed: make(chan struct{})}
		defer close(disk.resumed)
		m.board = must(bulletin.Open(disk, m.board.Chain()))
		m.checkpoints = newCheckpointFetcher(m.board, m.sources.origins)
		r := run(in.t, m)
		r.await(1)

		disk.stalled.Store(true)
		in.Publish(map[string]string{"other": "news"})
		time.Sleep(time.Second)
		in.takeDown("tiny")
		time.Sleep(5 * time.Second)
		r.expect("/v/1/tiny", http.StatusUnavailableForLegalReasons, nil)
	})
}

// A failingMetaStore takes no part of a checkpoint until a time.
type failingMetaStore struct {
	*store.Store
	until atomic.Int64
}

func (s *failingMetaStore) SetMetaLazily(key string, value []byte) error {
	if time.Now().UnixNano() < s.until.Load() {
		return syscall.EIO
	}
	return s.Store.SetMetaLazily(key, value)
}

func TestAMirrorSaysOfATagOnlyWhatItHasSaved(t *testing.T) {
	simulateIncident(t, func(in incident) {
		m := must(Open(Config{Repo: in.RepoFile, Data: in.t.TempDir()}, logTo(in.t)))
		disk := &failingMetaStore{Store: m.store}
		m.board = must(bulletin.Open(disk, m.board.Chain()))
		m.checkpoints = newCheckpointFetcher(m.board, m.sources.origins)
		r := run(in.t, m)
		r.await(1)
		change := func(tagging control.Tagging, saving time.Duration) {
			time.Sleep(5 * time.Second)
			disk.until.Store(time.Now().Add(saving).UnixNano())
			must(in.Client(in.AdminKey).Tag(in.t.Context(), tagging))
			must(m.board.Wait(in.t.Context(), func(s *bulletin.State) bool {
				tag, known := s.Checkpoint.Tag(tagging.Name)
				return known && tag.Deleted == tagging.Delete
			}))
		}
		for _, status := range []int{http.StatusOK, http.StatusGone} {
			tagging := control.Tagging{Name: "release", Version: 1}
			if status == http.StatusGone {
				tagging = control.Tagging{Name: "release", Delete: true}
			}
			change(tagging, time.Second)
			r.expect("/v/release/tiny", status, nil)
			saved, _, err := bulletin.ReadCheckpoints(m.store, m.board.Chain())
			check(in.t, err)
			if tag, known := saved.Tag("release"); !known || tag.Deleted != tagging.Delete {
				in.t.Errorf("a kill would take back its %d", status)
			}
		}
		change(control.Tagging{Name: "unsaved", Version: 1}, time.Minute)
		r.expect("/v/unsaved/tiny", http.StatusServiceUnavailable, nil)
		r.expect("/v/release/tiny", http.StatusGone, nil)
		r.expect("/v/1/tiny", http.StatusOK, nil)
	})
}

func TestARevocationCountsAsMirroredOnlyOnceItIsSaved(t *testing.T) {
	simulateIncident(t, func(in incident) {
		ctx, listener, config := in.t.Context(), testcluster.Network.Listen(), in.settings("only")
		config.Advertise = URL("http://" + listener.Addr().String())
		in.Grant(credential.Publisher, "leaked")
		m := must(Open(config, logTo(in.t)))
		disk := &failingMetaStore{Store: m.store}
		m.board = must(bulletin.Open(disk, m.board.Chain()))
		m.checkpoints = newCheckpointFetcher(m.board, m.sources.origins)
		r := runOn(in.t, m, listener)
		r.await(1)
		eventually(in.t, "the mirror to be listed", func() bool { return r.lists("only") })

		disk.until.Store(time.Now().Add(time.Minute).UnixNano())
		check(in.t, in.Admin.Revoke(ctx, "leaked"))
		if name, listed := in.Admin.AwaitMirrored(ctx, 10*time.Second); name != "" || !listed {
			in.t.Errorf("before the disk took it, the revocation was on %q (listed: %t)", name, listed)
		}
		if name, _ := in.Admin.AwaitMirrored(ctx, 2*time.Minute); name != "only" {
			in.t.Errorf("after the disk took it, the revocation was on %q", name)
		}
	})
}
