package bulletin

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func (o *origin) next(b *Board, c *checkpoint.Checkpoint, news checkpoint.Contents) *checkpoint.Checkpoint {
	draft := c.Next()
	draft.Add(news)
	return must(draft.Sign(b.Chain(), o.online))
}

func granting(name string) checkpoint.Contents {
	return checkpoint.Contents{Grants: []checkpoint.Grant{{Key: checkpoint.HashKey(name), Name: name}}}
}

func publishing(root trust.SignedRoot) checkpoint.Contents {
	return checkpoint.Contents{Versions: []checkpoint.Version{{Number: root.Version, Root: root.ID()}}}
}

// A disk has a store that can lose power.
type disk struct {
	*store.Store
	fs *vfs.MemFS
}

func openDisk(t *testing.T, fs *vfs.MemFS) disk {
	s := must(store.Open("/store", store.Options{FS: testfs.Wrap(fs)}))
	t.Cleanup(func() { s.Close() })
	return disk{s, fs}
}

func (d disk) afterPowerCut(t *testing.T, o *origin) *State {
	return must(Open(openDisk(t, d.fs.CrashClone(vfs.CrashCloneCfg{})), o.first)).State()
}

func TestAPublishWakesAWatcherOnceWithItsCheckpoint(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		first := o.next(b, nil, granting("a"))
		check(b.AdoptCheckpoint(first))
		heard := make(chan wire.Announcement, 1)
		go func() {
			a, _ := b.Watch(t.Context(), wire.Watch{Checkpoint: new(first.Position()), Wait: time.Minute})
			heard <- a
		}()
		second := o.next(b, first, publishing(o.root(1)))
		check(b.AdoptCheckpoint(second))
		synctest.Wait()
		must(b.PostRoot(o.root(1).Note))
		a := <-heard
		if len(a.Root) == 0 {
			t.Fatal("the checkpoint woke the watcher ahead of its root")
		}
		if got := must(checkpoint.Open(b.Chain(), first, a.CheckpointChanges)); got.Position() != second.Position() {
			t.Errorf("it heard of %v", got.Position())
		}
	})
}

func TestACheckpointBringsItsTakedowns(t *testing.T) {
	_, o := newBoard()
	b := must(Open(openDisk(t, vfs.NewCrashableMem()), o.first))
	orders := trust.Takedowns{Repository: "repo", Serial: trust.TakedownSerial(1, 1), Orders: []trust.Order{{ID: 1, File: object.ID{1}, Reason: "malware"}}}
	news := checkpoint.Contents{Takedowns: must(o.online.SignTakedowns(orders))}
	skipped := o.next(b, nil, news)
	news.Grants = granting("a").Grants
	check(b.AdoptCheckpoint(o.next(b, skipped, news)))
	if b.State().Takedowns.Check(object.ID{1}) == nil {
		t.Error("the order is not in force")
	}
}

func TestWhichCheckpointsABoardKeeps(t *testing.T) {
	_, o := newBoard()
	d := openDisk(t, vfs.NewCrashableMem())
	b := must(Open(d, o.first))
	want := func(when string, held, displaced *checkpoint.Checkpoint) {
		t.Helper()
		check(b.Save())
		for _, s := range []*State{b.State(), d.afterPowerCut(t, o)} {
			if s.Checkpoint.Position() != held.Position() || s.Displaced.Last().Position() != displaced.Position() {
				t.Errorf("%s it has %v, and %v displaced", when, s.Checkpoint.Position(), s.Displaced.Last().Position())
			}
		}
	}
	first := o.next(b, nil, granting("a"))
	second := o.next(b, first, granting("b"))
	fork := o.next(b, first, granting("c"))
	for _, c := range []*checkpoint.Checkpoint{first, second, first, fork} {
		check(b.AdoptCheckpoint(c))
	}
	want("after an older one and a fork", second, nil)

	fork = o.next(b, fork, granting("d"))
	check(b.AdoptCheckpoint(fork))
	want("once the fork is ahead", fork, second)

	stolen := o.next(b, fork, granting("thief"))
	check(b.PostKeyList(o.rotate(0)))
	check(b.AdoptCheckpoint(stolen))
	want("after one under a retired key", fork, second)

	recovered := o.next(b, nil, granting("a"))
	check(b.AdoptCheckpoint(recovered))
	want("after a recovery", recovered, fork)

	recoverWith := func(name string) *checkpoint.Checkpoint {
		check(b.PostKeyList(o.rotate(0)))
		c := o.next(b, nil, granting(name))
		check(b.AdoptCheckpoint(c))
		return c
	}
	again := recoverWith("a")
	want("after another that lost nothing", again, fork)
	want("after one that lost a key", recoverWith("b"), again)
}

func TestNoNumberOfForksPushesOutAWarrant(t *testing.T) {
	_, o := newBoard()
	d := openDisk(t, vfs.NewCrashableMem())
	b := must(Open(d, o.first))
	admin, adminKey, _ := ed25519.GenerateKey(nil)
	_, thiefKey, _ := ed25519.GenerateKey(nil)
	b.KeepWarrantedOrders(admin)
	fork := func(name string, signer ed25519.PrivateKey) *checkpoint.Checkpoint {
		news := granting(name)
		news.Warrants = append(news.Warrants, checkpoint.NewWarrant(checkpoint.RevocationSubject(news.Grants[0].Key), func(message []byte) (ed25519.PublicKey, []byte) {
			return signer.Public().(ed25519.PublicKey), ed25519.Sign(signer, message)
		}))
		c := o.next(b, nil, news)
		for !c.Position().After(b.State().Checkpoint.Position()) || c.Position().Seq == b.State().Checkpoint.Position().Seq {
			c = o.next(b, c, granting(fmt.Sprint(name, c.Position().Seq)))
		}
		check(b.AdoptCheckpoint(c))
		check(b.Save())
		return c
	}
	fork("before", thiefKey)
	warranted := fork("revoked", adminKey)
	for i := range 3 * maxUnwarranted {
		fork(fmt.Sprint("forged-", i), thiefKey)
	}
	for _, s := range []*State{b.State(), d.afterPowerCut(t, o)} {
		if len(s.Displaced) != 1+maxUnwarranted || s.Displaced[0].Position() != warranted.Position() {
			t.Errorf("it keeps %d, from %v", len(s.Displaced), s.Displaced[0].Position())
		}
	}
}

func TestAVersionIsNeverOnDiskWithoutItsCheckpoint(t *testing.T) {
	_, o := newBoard()
	d := openDisk(t, vfs.NewCrashableMem())
	b := must(Open(d, o.first))
	const versions = 120 // enough for the parts to be merged twice
	for version := uint64(1); version <= versions; version++ {
		check(b.AdoptCheckpoint(o.next(b, b.State().Checkpoint, publishing(o.root(version)))))
		check(b.PrepareCommit())
		check(d.Commit(o.root(version)))
		if s := d.afterPowerCut(t, o); s.Whole != version || s.Checkpoint.Signed().Version != version {
			t.Fatalf("version %d has the checkpoint of version %d", s.Whole, s.Checkpoint.Signed().Version)
		}
		check(b.Save())
		if version%25 == 0 {
			b = must(Open(d, o.first))
		}
	}
	if must(d.Meta(checkpointKey(versions/2))) != nil {
		t.Error("the parts are never merged")
	}
}

func TestACheckpointIsSavedThoughItsVersionNeverComes(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		_, o := newBoard()
		d := openDisk(t, vfs.NewCrashableMem())
		b := must(Open(d, o.first))
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- b.Run(ctx) }()
		synctest.Wait()
		check(b.AdoptCheckpoint(o.next(b, nil, publishing(o.root(1)))))
		time.Sleep(2 * commitWait)
		if d.afterPowerCut(t, o).Checkpoint == nil {
			t.Error("it is not on disk")
		}
		stop()
		check(<-ended)
	})
}

func TestATagIsSavedWithoutWaitingForAVersion(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		_, o := newBoard()
		d := openDisk(t, vfs.NewCrashableMem())
		b := must(Open(d, o.first))
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- b.Run(ctx) }()
		synctest.Wait()
		awaited := o.next(b, nil, publishing(o.root(1)))
		check(b.AdoptCheckpoint(awaited))
		synctest.Wait()
		if d.afterPowerCut(t, o).Checkpoint != nil {
			t.Error("a version's checkpoint has a sync of its own")
		}
		tag := checkpoint.Tag{Name: "release", Version: checkpoint.Version{Number: 1, Root: o.root(1).ID()}}
		check(b.AdoptCheckpoint(o.next(b, awaited, checkpoint.Contents{Tags: []checkpoint.Tag{tag}})))
		synctest.Wait()
		if !b.State().HasSaved(tag) || !d.afterPowerCut(t, o).HasSaved(tag) {
			t.Error("the tag is not on disk")
		}
		stop()
		check(<-ended)
	})
}
