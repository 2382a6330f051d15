package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestOnARealDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir() + "/new/store"
	tr := build(t, files{"empty": nil, "text": []byte(strings.Repeat("line\n", 9000)), "big": noise(1, 3<<20)})
	s, err := Open(dir, Options{})
	check(t, err)
	if _, err := Open(dir, Options{}); err == nil || !strings.Contains(err.Error(), "another slipway") {
		t.Fatalf("a second Open gave %v", err)
	}
	for _, o := range tr.objects {
		check(t, s.Put(o.Compress()))
	}
	check(t, errors.Join(s.Commit(rootOf(t, 1, tr.id)), s.Close()))
	wantErr(t, s.Put(tr.objects[0]), ErrClosed)
	_, err = s.Get(ctx, tr.id)
	wantErr(t, err, ErrClosed)

	s, err = Open(dir, Options{})
	check(t, err)
	wantOnly(t, s, tr)
	check(t, s.Close())
}

func TestSealNamesWhatIsMissing(t *testing.T) {
	t.Parallel()
	s, tr := open(t, roomy(plainFS())), release(t, 1)
	defer kill(s)
	withheld := []object.Object{tr.objects[0], tr.objects[5], tr.objects[11]}
	var want []object.ID
	for _, o := range withheld {
		want = append(want, o.ID)
	}
	slices.SortFunc(want, compareIDs)
	for _, o := range tr.objects {
		if !slices.Contains(want, o.ID) {
			check(t, s.Put(o))
		}
	}
	var missing *MissingError
	if err := s.Commit(rootOf(t, 1, tr.id)); !errors.As(err, &missing) || !slices.Equal(missing.IDs, want) {
		t.Fatalf("got %v, want %v missing", err, want)
	}
	if whole, _ := s.Whole(tr.id); whole || len(s.Versions()) > 0 {
		t.Fatal("an incomplete tree counts as held")
	}
	publish(t, s, 1, tr)
	wantOnly(t, s, tr)
}

func TestSealReadySealsWhatIsWholeAndLeavesTheRest(t *testing.T) {
	t.Parallel()
	content := files{}
	for i := range 2 * sealGroup {
		content[fmt.Sprintf("%d/%d/own", i%2, i)], content[fmt.Sprintf("%d/%d/shared", i%2, i)] = noise(i, 100), []byte("shared")
	}
	s, tr := open(t, tiny(plainFS())), build(t, content)
	defer kill(s)
	withheld := object.New(noise(1, 100))
	for _, o := range tr.objects {
		if o.ID != withheld.ID {
			check(t, s.Put(o))
		}
	}
	left, err := s.SealReady(ctx, tr.nodes())
	check(t, err)
	for _, id := range tr.nodes() {
		if whole, _ := s.Whole(id); whole == slices.Contains(left, id) {
			t.Fatalf("node %s is whole: %v; of %d left", id, whole, len(left))
		}
	}
	if !slices.Contains(left, tr.id) || len(left) > 4 { // those on the way to the file
		t.Fatalf("%d nodes are left", len(left))
	}
	audit(t, s)

	check(t, s.Put(withheld))
	if left, err = s.SealReady(ctx, tr.nodes()); len(left) > 0 || err != nil {
		t.Fatalf("%d nodes are left of a whole tree: %v", len(left), err)
	}
	check(t, s.Commit(rootOf(t, 1, tr.id)))
	wantOnly(t, s, tr)
}

func TestSealRefusesBadNodes(t *testing.T) {
	t.Parallel()
	s, blob := open(t, roomy(plainFS())), object.New([]byte("five!"))
	defer kill(s)
	check(t, s.Put(blob))
	wantErr(t, s.Seal(ctx, blob.ID), fail.ErrCorrupt)

	lie := manifest.Change{Path: "f", New: manifest.Entry{Name: "f", Kind: manifest.File, Size: 6, Sum: blob.ID}}
	result, err := manifest.Tree{Nodes: s.Nodes()}.Apply(ctx, sequence([]manifest.Change{lie}), manifest.ApplyOptions{Stamp: 1, Put: s.Put})
	check(t, err)
	if left, _ := s.SealReady(ctx, []object.ID{blob.ID, result.Root.Tree, {1}}); len(left) != 3 {
		t.Fatalf("only %d of 3 bad nodes were left", len(left))
	}
	wantErr(t, s.Seal(ctx, result.Root.Tree), fail.ErrCorrupt)
}

func TestVersions(t *testing.T) {
	t.Parallel()
	s, tr := open(t, roomy(plainFS())), release(t, 1)
	defer kill(s)
	for _, version := range []uint64{9, 3, 5, 5} {
		publish(t, s, version, tr)
	}
	check(t, s.Commit(rootOf(t, 12, object.ID{})))
	wantErr(t, s.Commit(rootOf(t, 5, object.ID{})), fail.ErrCorrupt)
	check(t, s.Expire(5))
	for version, want := range map[uint64]error{0: ErrNotHeld, 3: nil, 4: fail.ErrExpired, 5: fail.ErrExpired, 6: ErrNotHeld, 9: nil, 12: nil, 13: ErrNotHeld} {
		_, _, err := s.Acquire(version)
		wantErr(t, err, want)
	}
	if newest, _ := s.Newest(); newest.Version != 12 || len(s.Versions()) != 3 {
		t.Fatalf("the newest of %d versions is %d", len(s.Versions()), newest.Version)
	}
}

func TestAwait(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		s, o := open(t, roomy(plainFS())), object.New([]byte("late"))
		defer kill(s)
		time.AfterFunc(time.Minute, func() { _ = s.Put(o) })
		short, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		go func() { _ = s.Await(short, o.ID) }()
		wantErr(t, s.Await(short, object.ID{1}), context.DeadlineExceeded)
		check(t, s.Await(ctx, o.ID))
		check(t, s.Await(short, o.ID))
		if len(s.arrivals) > 0 {
			t.Fatal("waiters were left behind")
		}
	})
}

func TestMaintain(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		s, old, kept, stray := open(t, roomy(plainFS())), release(t, 1), release(t, 2), object.New([]byte("stray"))
		go func() { _ = s.Maintain(t.Context()) }()
		defer kill(s)
		publish(t, s, 1, old)
		publish(t, s, 2, kept)
		check(t, s.Lease("unrelated"))
		synctest.Wait()
		check(t, s.Expire(1))
		synctest.Wait() // no time passes
		wantOnly(t, s, kept)
		check(t, s.Release("unrelated"))

		check(t, s.Put(stray))
		time.Sleep(tick)
		_, err := s.Get(ctx, stray.ID)
		check(t, err)
		time.Sleep(3 * tick)
		wantOnly(t, s, kept)

		corrupt(t, s, kept.objects[0].ID)
		time.Sleep(minScrubRest + scrubStart)
		if healed := heal(t, s, kept); healed != 1 {
			t.Fatalf("the scrub found %d damaged objects, want 1", healed)
		}
	})
}

func TestVersionIsPublicAfterARestartThoughNobodyAskedBefore(t *testing.T) {
	t.Parallel()
	options, tr := roomy(plainFS()), release(t, 1)
	options.TakesUploads = true
	s := open(t, options)
	publish(t, s, 1, tr)
	check(t, s.checkpoint())
	kill(s)
	s = open(t, options)
	defer kill(s)
	if !s.IsPublic(tr.objects[0].ID) {
		t.Fatal("a version's file is private")
	}
}
