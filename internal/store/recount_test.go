package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// orderAgainst takes content down as of stamp 1, which build gives to every entry.
func orderAgainst(t *testing.T, content []byte) trust.Order {
	file, err := manifest.StreamFile(bytes.NewReader(content), manifest.Discard)
	check(t, err)
	ref, _ := file.Ref()
	return trust.Order{File: file.Sum, Stamp: 1, Objects: []object.ID{ref.ID}, Versions: []uint64{1}}
}

// putLater puts a tree of one file with a stamp after every order's.
func putLater(t *testing.T, s *Store, name string, content []byte) object.ID {
	file, err := manifest.BuildFile(bytes.NewReader(content), s.Put)
	check(t, err)
	result, err := manifest.Tree{Nodes: s.Nodes()}.Apply(ctx,
		sequence([]manifest.Change{{Path: name, New: file}}), manifest.ApplyOptions{Stamp: 2, Put: s.Put})
	check(t, err)
	return result.Root.Tree
}

// nested returns a large file, and a small one that is its first chunk.
func nested(t *testing.T) (outer, inner []byte) {
	outer = noise(7, 300_000)
	return outer, build(t, files{"outer": outer}).objects[0].Plain
}

func wantSound(t *testing.T, s *Store) {
	t.Helper()
	check(t, s.Verify(ctx, func(p Problem) { t.Error(p) }))
	if stats := s.Stats(); stats.Damaged > 0 || len(s.Incomplete()) > 0 {
		t.Fatalf("the store wants objects: %+v", stats)
	}
	audit(t, s)
}

func wantNotOffered(t *testing.T, s *Store) {
	t.Helper()
	if _, _, err := s.AcquireWhole(1); !errors.Is(err, fail.ErrUnavailable) {
		t.Fatalf("version 1 has lost objects, and gave %v", err)
	}
}

func TestARefusedPublishTakesNoCountFromAFilePublishedAfterALift(t *testing.T) {
	t.Parallel()
	s, file := open(t, roomy(vfs.NewMem())), noise(1, 3000)
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": file}))
	check(t, s.Lease("upload"))
	check(t, s.Seal(ctx, putLater(t, s, "refused", file)))

	order := orderAgainst(t, file)
	check(t, s.Withdraw([]trust.Order{order}))
	order.Lifted = true
	check(t, s.Withdraw([]trust.Order{order}))
	check(t, s.Commit(rootOf(t, 2, putLater(t, s, "again", file))))
	check(t, errors.Join(s.Release("upload"), s.Collect(ctx)))
	wantSound(t, s)
}

func TestATakedownSparesWhatTheOriginDidNotKnowToBeShared(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	folder := build(t, files{"a": noise(1, 100)})
	for name, content := range map[string]files{
		"a chunk":      {"banned": inner, "outer": outer},
		"a folder":     {"banned": folder.byID[folder.id].Plain, "pool/a": noise(1, 100)},
		"a chunk list": {"banned": outer, "list": build(t, files{"outer": outer}).byID[orderAgainst(t, outer).Objects[0]].Plain},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, roomy(vfs.NewMem()))
			defer kill(s)
			publish(t, s, 1, build(t, content))
			check(t, s.Withdraw([]trust.Order{orderAgainst(t, content["banned"])}))
			check(t, errors.Join(s.Erase(ctx), s.Collect(ctx)))
			delete(content, "banned")
			others := build(t, content)
			others.objects = others.objects[:len(others.objects)-1] // the top folder differs
			wantReadable(t, s, others)
			wantSound(t, s)
		})
	}
}

func TestATakedownSparesAChunkOfAFileThatIsBeingPublished(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	s := open(t, roomy(vfs.NewMem()))
	defer kill(s)
	publish(t, s, 1, build(t, files{"banned": inner}))
	check(t, s.Lease("upload"))
	pending := putLater(t, s, "outer", outer)
	check(t, s.Seal(ctx, pending))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, inner)}), s.Erase(ctx)))
	check(t, errors.Join(s.Commit(rootOf(t, 2, pending)), s.Erase(ctx)))
	wantSound(t, s)
}

func TestAFileIsWantedAgainOnceItsOrderHasGone(t *testing.T) {
	t.Parallel()
	b := newBanned(t)
	s := open(t, roomy(vfs.NewMem()))
	defer kill(s)
	publish(t, s, 1, b.tree)
	check(t, errors.Join(s.Withdraw(b.orders), s.Erase(ctx), s.Withdraw(nil)))
	wantNotOffered(t, s)
	heal(t, s, b.tree)
	wantOnly(t, s, b.tree)
	wantSound(t, s)
}

// Release 0.4.0 took every count off a withdrawn object, and then freed it.
func TestAStoreThatAnOldReleaseMiscountedHealsWhenOpened(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	for _, freed := range []bool{false, true} {
		options, tr := roomy(vfs.NewMem()), build(t, files{"banned": inner, "outer": outer})
		s := open(t, options)
		publish(t, s, 1, tr)
		order := orderAgainst(t, inner)
		order.ID = 1
		order.Reason = "test"
		orders, err := signer().SignTakedowns(trust.Takedowns{Repository: "test", Serial: 1, Orders: []trust.Order{order}})
		check(t, err)
		found, err := s.index.Get(order.File)
		check(t, err)
		e := found.Entry
		e.Refs = 0
		s.set(found.Item, e)
		if freed {
			check(t, s.freeNow(order.File, false, nil, (*packFile).markToErase))
		}
		old := []byte(`{"` + order.File.String() + `":{"Through":1,"Node":false,"Lifted":false}}`)
		check(t, errors.Join(s.catalog.Set(oldOrdersKey, orders.Note), s.catalog.Set(oldWithdrawalsKey, old), s.syncAll()))
		snap := s.freeze()
		encoded, err := json.Marshal(snap.state)
		check(t, err)
		check(t, s.index.Save(slices.Concat([]byte(`{"Withdrawn":`), old, []byte(","), encoded[1:]), snap.rows))
		kill(s)

		s = open(t, options)
		if freed {
			wantNotOffered(t, s)
			heal(t, s, tr)
		}
		check(t, errors.Join(s.Erase(ctx), s.Collect(ctx)))
		wantOnly(t, s, tr)
		wantSound(t, s)
		kill(s)
	}
}

func TestACountThatWouldGoBelowZeroIsMadeAgain(t *testing.T) {
	t.Parallel()
	s, shared := open(t, roomy(vfs.NewMem())), noise(1, 100)
	defer kill(s)
	kept := build(t, files{"kept": shared})
	publish(t, s, 1, build(t, files{"old": shared}))
	publish(t, s, 2, kept)
	found, err := s.index.Get(object.Sum(shared))
	check(t, err)
	e := found.Entry
	e.Refs = 0
	s.set(found.Item, e)
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	wantOnly(t, s, kept)
}

func TestATakedownLeavesAVersionWithARottenFileOnOffer(t *testing.T) {
	t.Parallel()
	s, rotten, banned := open(t, roomy(vfs.NewMem())), noise(1, 1000), noise(2, 1000)
	defer kill(s)
	tr := build(t, files{"banned": banned, "rotten": rotten})
	publish(t, s, 1, tr)
	corrupt(t, s, object.Sum(rotten))
	_, err := s.Get(ctx, object.Sum(rotten))
	wantErr(t, err, fail.ErrCorrupt)

	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, banned)}), s.Erase(ctx)))
	_, _, err = s.AcquireWhole(1)
	check(t, err)
	if packsHold(t, s, banned) {
		t.Fatal("damage beside them has kept the withdrawn bytes")
	}
	if healed := heal(t, s, tr); healed != 1 {
		t.Fatalf("asked for %d objects, want 1", healed)
	}
	wantSound(t, s)
}

func TestAVersionIsNotOfferedWhileAPackIsLost(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s, tr := open(t, roomy(fs)), release(t, 1)
	publish(t, s, 1, tr)
	check(t, s.Close())
	check(t, fs.Remove(storeFiles(t, fs, "packs", ".pack")[0]))
	for range 2 {
		s = open(t, roomy(fs))
		wantNotOffered(t, s)
		check(t, s.Close())
	}
	s = open(t, roomy(fs))
	defer kill(s)
	heal(t, s, tr)
	wantSound(t, s)
}
