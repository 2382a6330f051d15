package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

func packages(t fataler, count int) *tree {
	content := files{}
	for i := range count {
		content[fmt.Sprint(i)] = noise(i, 500_000)
	}
	return build(t, content)
}

func usual(fs vfs.FS) setup { return setup{Options{FS: testfs.Wrap(fs)}, minPackSize} }

// publishShuffled puts a tree's objects in no order, as many peers would send them.
func publishShuffled(t fataler, s *Store, tr *tree) {
	t.Helper()
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(len(tr.objects)) {
		check(t, s.Put(tr.objects[i]))
	}
	check(t, s.Commit(rootOf(t, 1, tr.id)))
}

// file returns an entry, and its chunks.
func (tr *tree) file(t fataler, path string) (entry manifest.Entry, chunks []object.ID) {
	nodes := manifest.NewCache(tr, 1<<20)
	_, entry, err := manifest.Tree{Nodes: nodes, Root: tr.id}.Resolve(ctx, path)
	check(t, err)
	for chunk, err := range manifest.Chunks(ctx, nodes, entry, 0) {
		check(t, err)
		chunks = append(chunks, chunk.ID)
	}
	return entry, chunks
}

// breaksIn counts the chunks of some packages that neither follow the last nor begin a pack.
func breaksIn(t fataler, s *Store, tr *tree, count int) (breaks int) {
	for i := range count {
		var last index.Item
		_, chunks := tr.file(t, fmt.Sprint(i))
		for _, id := range chunks {
			item, err := s.index.Locate(id)
			check(t, err)
			if last.Exists() && item.Place != last.End() && item.Offset != uint32(len(pack.Header)) {
				breaks++
			}
			last = item
		}
	}
	return breaks
}

func TestLayoutJoinsFilesAndSetsNodesApart(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s, all, half := open(t, usual(fs)), packages(t, 30), packages(t, 15)
	defer func() { kill(s) }()
	publishShuffled(t, s, all)
	wantLaidOut := func(tr *tree, count, most int) {
		t.Helper()
		if breaks := breaksIn(t, s, tr, count); breaks > most || slices.ContainsFunc(s.packs.all(), (*packFile).isMixed) {
			t.Fatalf("the files have %d breaks, or a pack is mixed", breaks)
		}
		wantOnly(t, s, tr)
	}
	check(t, s.improveLayout(ctx, &dutyCycle{}))
	wantLaidOut(all, 30, 0)

	publish(t, s, 2, half)
	for _, p := range s.packs.all() {
		p.Flawed = true // so that compaction rewrites it
	}
	check(t, errors.Join(s.Expire(1), s.Collect(ctx)))
	wantLaidOut(half, 15, 1) // one of them lay across two packs
	s.defragmented.Store(0)
	check(t, s.improveLayout(ctx, &dutyCycle{}))
	wantLaidOut(half, 15, 0)

	check(t, errors.Join(s.Close(), fs.RemoveAll("/data/store/index")))
	s = open(t, usual(fs))
	before := fs.written
	check(t, s.improveLayout(ctx, &dutyCycle{}))
	if fs.written != before {
		t.Errorf("a pass over a store that was in order wrote %d bytes", fs.written-before)
	}
}

func TestBulkLoadIsLaidOutAsItArrives(t *testing.T) {
	t.Parallel()
	s, tr := open(t, usual(plainFS())), packages(t, 8)
	defer kill(s)
	s.lanes.unsynced.Store(2 * bulkBytes)
	var streams [8]*Writer
	for i := range streams {
		streams[i] = s.NewWriter()
	}
	for turn := range 10 {
		for i, w := range streams {
			entry, chunks := tr.file(t, fmt.Sprint(i))
			if ids := slices.Insert(chunks, 1, entry.Tree, tr.id); turn < len(ids) {
				check(t, w.Put(tr.byID[ids[turn]]))
			}
		}
	}
	for _, w := range streams {
		check(t, w.Flush())
	}
	check(t, s.Commit(rootOf(t, 1, tr.id)))
	if breaks := breaksIn(t, s, tr, 8); breaks > 0 {
		t.Errorf("the files have %d breaks", breaks)
	}
	if p := s.lanes.nodes.pack; p.Nodes != p.Objects || int(p.Nodes) != len(tr.nodes()) {
		t.Errorf("the pack of nodes has %d of %d, among %d objects", p.Nodes, len(tr.nodes()), p.Objects)
	}
}

func TestLayoutLeavesTheLastRoomToNewObjects(t *testing.T) {
	t.Parallel()
	s := open(t, usual(plainFS()))
	defer kill(s)
	publishShuffled(t, s, packages(t, 2))
	s.SetDiskLimit(12 << 20)
	before := s.Stats().DiskBytes
	if check(t, s.improveLayout(ctx, &dutyCycle{})); s.Stats().DiskBytes != before {
		t.Errorf("the store grew from %d bytes to %d", before, s.Stats().DiskBytes)
	}
}

func TestLayoutSurvivesAPowerCutAndAFailureAtEveryWrite(t *testing.T) {
	t.Parallel()
	tr, rng := packages(t, 2), rand.New(rand.NewPCG(1, 1))
	wantWhole := func(fs vfs.FS) {
		s := open(t, spacious(fs))
		defer kill(s)
		wantOnly(t, s, tr)
	}
	for failing, writes := 0, 1; failing < writes; failing++ {
		fs := newFaultFS()
		s := open(t, spacious(fs))
		publishShuffled(t, s, tr)
		var cuts []vfs.FS
		writes = 0
		fs.onWrites(func(string, string) error {
			if writes++; writes-1 != failing {
				return nil
			}
			for _, survives := range []int{0, 50, 100} {
				cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: rng}))
			}
			return syscall.EIO
		})
		if s.improveLayout(ctx, &dutyCycle{}) != nil {
			check(t, s.improveLayout(ctx, &dutyCycle{}))
		}
		kill(s)
		for _, cut := range append(cuts, fs.CrashClone(vfs.CrashCloneCfg{})) {
			wantWhole(cut)
		}
	}
}

func TestTakedownErasesTheCopiesThatLayoutLeft(t *testing.T) {
	t.Parallel()
	s, tr := open(t, usual(plainFS())), packages(t, 3)
	defer kill(s)
	publishShuffled(t, s, tr)
	entry, chunks := tr.file(t, "1")
	check(t, s.improveLayout(ctx, &dutyCycle{}))
	cursor := s.NewCursor(entry.Size)
	_, _, err := cursor.Locate(chunks[0], nil)
	check(t, errors.Join(err, s.Withdraw([]trust.Order{{File: entry.Sum, Stamp: 1, Objects: []object.ID{entry.Tree}}})))
	check(t, s.asCollector(func() error { return s.applyWithdrawals(ctx) }))
	_, _, err = cursor.Locate(chunks[1], nil)
	wantErr(t, err, fail.ErrNotFound)
	check(t, s.Erase(ctx))
	for _, id := range chunks {
		if packsHold(t, s, tr.byID[id].Plain[:64]) {
			t.Fatalf("a pack still holds chunk %s", id)
		}
	}
}

func TestCursorLooksUpOnlyAFilesFirstChunk(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s, tr := open(t, usual(fs)), packages(t, 1)
	publish(t, s, 1, tr)
	check(t, s.Close())
	s = open(t, usual(fs))
	defer kill(s)
	lookups := 0
	fs.setHook(func(_, name string) error {
		if strings.HasSuffix(name, ".run") {
			lookups++
		}
		return nil
	})
	entry, chunks := tr.file(t, "0")
	read := func() (err error) {
		cursor := s.NewCursor(entry.Size)
		for _, id := range chunks {
			r, _, err := cursor.Locate(id, nil)
			if err != nil {
				return err
			}
			if object.Sum(r.Data) != id {
				t.Fatalf("chunk %s has other bytes", id)
			}
		}
		return nil
	}
	if check(t, read()); lookups != 1 {
		t.Errorf("%d chunks took %d lookups", len(chunks), lookups)
	}
	last, _ := s.index.Locate(chunks[len(chunks)-1])
	rewrite(t, fs, storeFiles(t, fs, "packs", ".pack")[0], func(b []byte) []byte { b[last.Offset+100]++; return b })
	wantErr(t, read(), fail.ErrCorrupt)
}

func TestTakedownReadsPacksOfNodesWhole(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s, tr := open(t, usual(fs)), build(t, wideFiles())
	defer kill(s)
	s.lanes.unsynced.Store(2 * bulkBytes)
	publish(t, s, 1, tr)
	banned := object.Sum(noise(7, 20))
	check(t, s.Withdraw([]trust.Order{{File: banned, Stamp: 1, Objects: []object.ID{banned}}}))
	if reads := countReads(fs, func() { check(t, s.Erase(ctx)) }); reads > 50 || s.Holds(banned) {
		t.Errorf("a takedown among %d nodes took %d reads, or left the file", len(tr.nodes()), reads)
	}
	audit(t, s)
}

func TestPacksOfRelease050AreSortedOut(t *testing.T) {
	t.Parallel()
	fs := plainFS()
	s, tr := open(t, usual(fs)), release(t, 1)
	publish(t, s, 1, tr)
	old := s.freeze().state
	old.Counted = []object.ID{tr.id}
	for _, p := range s.packs.all() {
		p.Nodes = 0
		old.Packs = append(old.Packs, p.packState)
	}
	encoded, err := json.Marshal(old)
	check(t, errors.Join(err, s.index.Save(encoded, nil)))
	kill(s)
	check(t, open(t, usual(fs)).Close())

	s = open(t, usual(fs))
	defer kill(s)
	check(t, s.improveLayout(ctx, &dutyCycle{}))
	wantOnly(t, s, tr)
	if p := s.lanes.movedNodes.pack; len(s.packs.all()) != 2 || int(p.Objects) != len(tr.nodes()) {
		t.Errorf("there are %d packs, and the nodes' has %d objects", len(s.packs.all()), p.Objects)
	}
}
