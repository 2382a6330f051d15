package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// wideFiles has one folder of 2,000 folders, with three files in each, and a text of 400 chunks.
func wideFiles() files {
	content := files{"index": bytes.ReplaceAll(noise(-1, 6<<20), []byte{0}, []byte{1})}
	for i := range 6000 {
		content[fmt.Sprintf("pool/%04d/%d", i/3, i%3)] = noise(i, 20)
	}
	return content
}

// edited changes a file in so many folders, and inserts a line in the text.
func edited(content files, folders int) files {
	next := maps.Clone(content)
	next["index"] = slices.Insert(slices.Clone(next["index"]), 4<<20, []byte("a new line\n")...)
	for i := range folders {
		next[fmt.Sprintf("pool/%04d/0", i*2000/folders)] = noise(-2-i, 20)
	}
	return next
}

// copyDown puts what the store lacks of a tree, asking as a transfer does.
func copyDown(t fataler, s *Store, tr *tree, ref manifest.Ref) {
	t.Helper()
	held, err := s.has(ref.ID, ref.Node)
	check(t, err)
	if held {
		return
	}
	check(t, s.Put(tr.byID[ref.ID]))
	if !ref.Node {
		return
	}
	node, err := s.Nodes().Load(ctx, ref.ID)
	check(t, err)
	for child := range node.Refs() {
		copyDown(t, s, tr, child)
	}
}

func update(t fataler, s *Store, version uint64, tr *tree) {
	t.Helper()
	s.Expect(tr.id)
	copyDown(t, s, tr, manifest.Ref{ID: tr.id, Node: true})
	check(t, s.Commit(rootOf(t, version, tr.id)))
}

// countReads returns how many reads the file system gets during work.
func countReads(fs *faultFS, work func()) int {
	var reads atomic.Int64
	fs.setHook(func(op, _ string) error {
		if op == "read" {
			reads.Add(1)
		}
		return nil
	})
	defer fs.setHook(nil)
	work()
	return int(reads.Load())
}

func TestUpdateAndExpiryReadWhatChanged(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	first, second := build(t, wideFiles()), build(t, edited(wideFiles(), 10))
	changed := len(slices.DeleteFunc(slices.Clone(second.objects), func(o object.Object) bool { return first.byID[o.ID].Size > 0 }))
	s := open(t, spacious(fs))
	publish(t, s, 1, first)
	restart := func() {
		check(t, s.Close())
		s = open(t, spacious(fs))
	}
	restart()
	if reads := countReads(fs, func() { update(t, s, 2, second) }); reads > 3*changed {
		t.Errorf("an update of %d objects took %d reads", changed, reads)
	}
	restart()
	defer kill(s)
	if reads := countReads(fs, func() { check(t, errors.Join(s.Expire(1), s.Collect(ctx))) }); reads > 5*changed {
		t.Errorf("freeing %d objects took %d reads", changed, reads)
	}
	wantOnly(t, s, second)
}

func TestRestartDoesNotRepeatManyReads(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, spacious(fs))
	first, second := build(t, wideFiles()), build(t, edited(wideFiles(), 300))
	publish(t, s, 1, first)
	check(t, s.Close())
	s = open(t, spacious(fs))
	update(t, s, 2, second)
	kill(s)
	if reads := countReads(fs, func() { s = open(t, spacious(fs)) }); reads > 20 {
		t.Errorf("a start took %d reads", reads)
	}
	defer kill(s)
	wantOnly(t, s, first, second)
}

func TestBaseVouchesOnlyForWhatItStillHas(t *testing.T) {
	t.Parallel()
	shared := object.New(noise(1, 5000))
	first := build(t, files{"a": shared.Plain, "b": noise(2, 10)})
	second := build(t, files{"a": shared.Plain, "b": noise(3, 10)})
	for name, lose := range map[string]func(*testing.T, *Store, *faultFS){
		"expiry": func(t *testing.T, s *Store, _ *faultFS) { check(t, errors.Join(s.Expire(1), s.Collect(ctx))) },
		"takedown": func(t *testing.T, s *Store, _ *faultFS) {
			check(t, errors.Join(s.Withdraw([]trust.Order{{File: shared.ID, Stamp: 1, Objects: []object.ID{shared.ID}, Lifted: true}}), s.Erase(ctx)))
		},
		"damage": func(t *testing.T, s *Store, fs *faultFS) {
			rewrite(t, fs, storeFiles(t, fs, "packs", ".pack")[0], flipMiddle)
			_, _ = s.Get(ctx, shared.ID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := plainFS()
			s := open(t, spacious(fs))
			defer kill(s)
			publish(t, s, 1, first)
			s.Expect(second.id)
			copyDown(t, s, second, manifest.Ref{ID: second.id, Node: true})
			if !s.protectInBase(shared.ID, false) {
				t.Fatal("the base doesn't vouch for the file")
			}
			lose(t, s, fs)
			if held, err := s.Has(shared.ID); held || err != nil {
				t.Fatalf("Has gave %v, %v", held, err)
			}
		})
	}
}

func TestLeaseKeepsWhatABaseVouchedFor(t *testing.T) {
	t.Parallel()
	s := open(t, tiny(plainFS()))
	defer kill(s)
	first, second := release(t, 4), release(t, 5)
	publish(t, s, 1, first)
	check(t, s.Lease("sync"))
	s.Expect(second.id)
	copyDown(t, s, second, manifest.Ref{ID: second.id, Node: true})
	check(t, errors.Join(s.Expire(1), s.Collect(ctx), s.Commit(rootOf(t, 2, second.id))))
	wantOnly(t, s, second)
}

func TestCheckpointWritesOnlyThePacksThatChanged(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s := open(t, roomy(fs))
	defer kill(s)
	for n := range 200 {
		publish(t, s, uint64(n+1), build(t, files{"f": noise(n, 20_000)}))
	}
	check(t, s.checkpoint())
	publish(t, s, 201, build(t, files{"f": noise(-1, 10)}))
	before := fs.written
	check(t, s.checkpoint())
	if written := fs.written - before; written > 1000 {
		t.Errorf("with %d packs, a checkpoint of one small version wrote %d bytes", len(s.packs.all()), written)
	}
}

func TestScrubFindsACountThatWentBelowZeroUnread(t *testing.T) {
	t.Parallel()
	s := open(t, roomy(plainFS()))
	defer kill(s)
	shared := noise(1, 100)
	second := build(t, files{"a": shared, "b": noise(3, 10)})
	publish(t, s, 1, build(t, files{"a": shared, "b": noise(2, 10)}))
	publish(t, s, 2, second)
	s.index.Add(object.Sum(shared), -2, 0)
	check(t, errors.Join(s.checkpoint(), s.Expire(1), s.Collect(ctx), s.scrub(ctx, unthrottled), s.Collect(ctx)))
	wantOnly(t, s, second)
}
