package store

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/refs"
)

// wantPending wants pieces of a file withheld, and no claim that they are gone.
func wantPending(t *testing.T, s *Store, pieces ...object.Object) {
	t.Helper()
	if s.Complied() {
		t.Error("the store says that it has complied")
	}
	for _, piece := range pieces {
		if !s.MayBeWithdrawn(piece.ID) {
			t.Errorf("a piece of %d bytes would be given by hash", piece.Size)
		}
	}
}

func wantComplied(t *testing.T, s *Store, file []byte) {
	t.Helper()
	if held := packsHold(t, s, file[len(file)-64:]); held || !s.Complied() {
		t.Errorf("a pack holds the file: %v; the store says that it has complied: %v", held, s.Complied())
	}
}

// piecesOf returns a file's chunks, and then any chunk list.
func piecesOf(t *testing.T, file []byte) []object.Object {
	objects := build(t, files{"file": file}).objects
	return objects[:len(objects)-1]
}

// The publish copied the file, and had its ref when the order came.
func TestWhatAnOvertakenPublishKeepsIsWithheldAndPending(t *testing.T) {
	t.Parallel()
	for _, file := range [][]byte{noise(1, 3000), noise(7, 300_000)} {
		options := onePack()
		s := open(t, options)
		publish(t, s, 1, build(t, files{"file": file}))
		overtaken := entryRef("publish", putLater(t, s, "copy", file))
		check(t, errors.Join(s.AddRefs(overtaken), s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
		wantPending(t, s, piecesOf(t, file)...)
		check(t, s.Close())
		s = open(t, options)
		wantPending(t, s, piecesOf(t, file)...)

		check(t, errors.Join(s.RemoveRef(overtaken), s.Collect(ctx)))
		wantPending(t, s, piecesOf(t, file)...)
		check(t, s.Erase(ctx))
		wantComplied(t, s, file)

		check(t, s.Seal(ctx, putLater(t, s, "late", file)))
		wantPending(t, s, piecesOf(t, file)...)
		kill(s)
	}
}

func TestChunksAreWithheldBeforeTheOrderIsSaved(t *testing.T) {
	t.Parallel()
	fs, file := newFaultFS(), noise(7, 300_000)
	pieces := piecesOf(t, file)
	s := open(t, spacious(fs))
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": file, "mended": file[:len(file)-1]}))
	fs.onWrites(func(string, string) error { return syscall.EIO })
	wantErr(t, s.Withdraw([]trust.Order{orderAgainst(t, file)}), syscall.EIO)
	wantPending(t, s, pieces[len(pieces)-2:]...)
	if s.MayBeWithdrawn(pieces[0].ID) {
		t.Error("the chunk that another file shares is withheld")
	}
}

func TestSavingAnEarlierOrderLeavesALaterOneWithheld(t *testing.T) {
	t.Parallel()
	earlier, later := noise(7, 3000), noise(8, 300_000)
	s := open(t, onePack())
	defer kill(s)
	publish(t, s, 1, build(t, files{"earlier": earlier, "later": later}))
	orders := []trust.Order{orderAgainst(t, earlier), orderAgainst(t, later)}
	s.Withhold(trust.Takedowns{Serial: 2, Orders: orders})
	check(t, s.Withdraw(orders[:1]))
	wantPending(t, s, piecesOf(t, later)...)
}

// A mirror's patch has rebuilt chunks ahead of their list.
func TestChunksWithoutTheirListArePendingUntilTheTransferEnds(t *testing.T) {
	t.Parallel()
	options, file := onePack(), noise(7, 300_000)
	chunks := piecesOf(t, file)
	chunks = chunks[:len(chunks)-1]
	s := open(t, options)
	publish(t, s, 1, release(t, 1))
	check(t, errors.Join(s.Lease("sync"), putAll(s, &tree{objects: chunks})))
	check(t, s.Withdraw([]trust.Order{orderAgainst(t, file)}))
	wantPending(t, s, chunks...)
	check(t, s.Collect(ctx))
	wantPending(t, s, chunks...)
	check(t, errors.Join(s.Erase(ctx), s.Close()))
	s = open(t, options)
	defer kill(s)
	wantPending(t, s, chunks...)
	check(t, errors.Join(s.Release("sync"), s.Collect(ctx)))
	wantComplied(t, s, file)
}

func TestAMirrorThatHasTheChunkListGoesOnRelaying(t *testing.T) {
	t.Parallel()
	s, file, arriving := open(t, onePack()), noise(7, 300_000), object.New(noise(8, 3000))
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": file}))
	check(t, errors.Join(s.Lease("sync"), s.Put(arriving)))
	withdraw := func(context.Context) error { return s.Withdraw([]trust.Order{orderAgainst(t, file)}) }
	for i, step := range []func(context.Context) error{withdraw, s.Collect, s.Erase} {
		if check(t, step(ctx)); s.MayBeWithdrawn(arriving.ID) {
			t.Errorf("after step %d, another file is withheld", i)
		}
	}
}

func TestAnUploadHoldsTheReportBackOnlyUntilItLands(t *testing.T) {
	t.Parallel()
	options, file, earlier := onePack(), noise(1, 3000), release(t, 1)
	options.TakesUploads = true
	s := open(t, options)
	defer kill(s)
	check(t, errors.Join(s.Lease("uploads"), putAll(s, earlier)))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
	wantPending(t, s)
	check(t, errors.Join(putAll(s, release(t, 40)), s.Commit(rootOf(t, 1, earlier.id))))
	wantComplied(t, s, file)
}

func TestLeftoverManifestsHoldNoReportBack(t *testing.T) {
	t.Parallel()
	options, file, kept := onePack(), noise(1, 3000), noise(2, 3000)
	options.TakesUploads = true
	s := open(t, options)
	defer kill(s)
	publish(t, s, 1, build(t, files{"file": file, "kept": kept}))
	check(t, errors.Join(s.Lease("uploads"), s.Seal(ctx, putLater(t, s, "sealed", kept))))
	putLater(t, s, "unsealed", kept)
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
	wantComplied(t, s, file)
}

func TestASuspectUploadGetsNoGraceAfterItsLease(t *testing.T) {
	t.Parallel()
	s, left := breakOffPatch(t, false)
	check(t, errors.Join(s.Release("upload"), s.collect(ctx, 0)))
	if len(left()) > 0 || !s.Complied() {
		t.Fatalf("%d pieces are left, and complied is %v", len(left()), s.Complied())
	}
}

func TestAFileIsContainedUntilItsContainerEnds(t *testing.T) {
	t.Parallel()
	outer, inner := nested(t)
	for kind, container := range map[refs.Kind][]byte{refs.Entry: outer, refs.Record: inner} {
		s, order := open(t, onePack()), orderAgainst(t, inner)
		publish(t, s, 1, build(t, files{"inner": inner}))
		ref := refs.Hashed(kind, putLater(t, s, "container", container))
		check(t, errors.Join(s.AddRefs(ref), s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
		if !s.Contained(order.File) || s.MayBeWithdrawn(order.File) || !s.Complied() {
			t.Errorf("%s: contained %v, withheld %v, complied %v", kind, s.Contained(order.File), s.MayBeWithdrawn(order.File), s.Complied())
		}
		check(t, errors.Join(s.RemoveRef(ref), s.Collect(ctx), s.Erase(ctx)))
		wantComplied(t, s, inner)
		if s.Contained(order.File) {
			t.Error("the file is still said to be contained")
		}
		kill(s)
	}
}

func TestADamagedStoreWithholdsAnUpload(t *testing.T) {
	t.Parallel()
	d, file := newDamagedRef(t, refs.Version, "folder", false), noise(7, 300_000)
	d.options.TakesUploads = true
	d.restart(t)
	s, chunk := d.store, piecesOf(t, file)[0]
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Collect(ctx), s.Put(chunk)))
	wantPending(t, s, chunk)
	if slices.ContainsFunc(d.left.objects, func(o object.Object) bool { return s.MayBeWithdrawn(o.ID) }) {
		t.Error("an object of the damaged version is withheld")
	}
}

func TestWriteThatWasGivenUpLeavesNoWithdrawnBytes(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s, banned := open(t, spacious(fs)), object.New(noise(-1, 3000))
	defer kill(s)
	publish(t, s, 1, release(t, 1))
	check(t, errors.Join(s.Withdraw([]trust.Order{{File: banned.ID, Stamp: 1, Objects: []object.ID{banned.ID}}}), s.Erase(ctx)))
	p := s.lanes.small.pack
	fs.onWrites(func(string, string) error {
		p.open.Store(false) // as a quarantine does
		return nil
	})
	check(t, errors.Join(s.Put(banned), s.Erase(ctx)))
	if packsHold(t, s, banned.Plain) {
		t.Fatal("a pack still holds the file")
	}
}
