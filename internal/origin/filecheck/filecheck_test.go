package filecheck

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// A hashRig has a checker, and counts the bytes that it reads.
type hashRig struct {
	*testing.T
	*Checker
	read atomic.Int64
}

func newHashRig(t *testing.T) *hashRig {
	s, err := store.Open(t.TempDir(), store.Options{})
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return &hashRig{T: t, Checker: New(s)}
}

func (r *hashRig) appendChunk(ctx context.Context, dst []byte, chunk manifest.Link) ([]byte, error) {
	r.read.Add(int64(chunk.Size))
	return r.objects.appendChunk(ctx, dst, chunk)
}

// store stores a text of several leaves, whose line number edited differs.
func (r *hashRig) store(edited int) manifest.Entry {
	var text []byte
	for line := range 200_000 {
		text = fmt.Appendln(text, "package", line, line == edited)
	}
	file, err := manifest.BuildFile(bytes.NewReader(text), r.objects.Put)
	check(r.T, err)
	return file
}

// cost checks a file, and returns the share of it that was read.
func (r *hashRig) cost(file manifest.Entry) float64 {
	r.Helper()
	r.read.Store(0)
	if sum, err := r.hash(r.Context(), r.appendChunk, object.ID{}, leaves(r.Context(), r.objects, file)); err != nil || sum != file.Sum {
		r.Fatalf("got %s, %v; want %s", sum, err, file.Sum)
	}
	return float64(r.read.Load()) / float64(file.Size)
}

func TestHashingResumesAtTheFirstNewLeaf(t *testing.T) {
	r := newHashRig(t)
	first := r.store(-1)
	if fresh, again, late, early := r.cost(first), r.cost(first), r.cost(r.store(199_000)), r.cost(r.store(0)); fresh != 1 || again != 0 || late == 0 || late > 0.5 || early != 1 {
		t.Errorf("read %v of a new file, %v of the same, %v after a late edit and %v after an early one", fresh, again, late, early)
	}
	wrongSum, wrongSize := first, first
	wrongSum.Sum[0]++
	wrongSize.Size--
	for _, file := range []manifest.Entry{wrongSum, wrongSize} {
		if err := r.checkFile(t.Context(), file); !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("a false claim about remembered content gave %v", err)
		}
	}
}

func TestAChunkThatIsNotThereYetIsAwaitedOnlyByAPrehasher(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		r, late := newHashRig(t), object.New([]byte("late"))
		chunk := manifest.Link{ID: late.ID, Size: uint64(late.Size)}
		if _, err := r.appendChunk(t.Context(), nil, chunk); !errors.Is(err, fail.ErrNotFound) {
			t.Errorf("a publish's check gave %v", err)
		}
		time.AfterFunc(arrivalWait/2, func() { _ = r.objects.Put(late) })
		if got, err := r.objects.appendArriving(t.Context(), []byte("too "), chunk); string(got) != "too late" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestHintedLeavesAreHashedInAnyOrder(t *testing.T) {
	for _, backwards := range []bool{false, true} {
		r := newHashRig(t)
		file := r.store(-1)
		var hints []control.Leaf
		var before object.ID
		for id, err := range leaves(t.Context(), r.objects, file) {
			check(t, err)
			hints = append(hints, control.Leaf{ID: id, Before: before})
			before = hints[len(hints)-1].Through()
		}
		if backwards {
			slices.Reverse(hints)
		}
		var working sync.WaitGroup
		f := r.NewPrehasher(t.Context(), working.Go)
		for leaf := range slices.Chunk(hints, 1) {
			f.Hint(leaf)
		}
		working.Wait()
		if left := r.cost(file); len(hints) < 3 || left != 0 || f.count != 0 {
			t.Errorf("of %d leaves, %d still wait, and %v of the file was left to hash", len(hints), f.count, left)
		}
	}
}

// Whatever order is hinted, and whatever the list repeats, only a file's true SHA-256 passes.
func TestRearrangedLeavesAreHashedAsTheyStand(t *testing.T) {
	r := newHashRig(t)
	content, ids := map[rune][]byte{}, map[rune]object.ID{}
	for _, name := range "ab" {
		content[name] = bytes.Repeat([]byte{byte(name)}, object.MinChunk)
		ids[name] = r.chunkList(0, r.put(content[name]))
	}
	var files []manifest.Entry
	var working sync.WaitGroup
	f := r.NewPrehasher(t.Context(), working.Go)
	for _, order := range []string{"ab", "ba", "aa", "aba", "abb", "bab"} {
		var whole []byte
		var listed []object.ID
		var before object.ID
		for _, name := range order {
			whole, listed = append(whole, content[name]...), append(listed, ids[name])
			leaf := control.Leaf{ID: ids[name], Before: before}
			f.Hint([]control.Leaf{leaf, leaf, {ID: ids[name], Before: ids[name]}})
			before = leaf.Through()
		}
		files = append(files, manifest.Entry{Kind: manifest.File, Size: uint64(len(whole)), Sum: object.Sum(whole), Tree: r.chunkList(1, listed...)})
	}
	working.Wait()
	for i, file := range files {
		for j, other := range files {
			file.Sum = other.Sum
			if err := r.checkFile(t.Context(), file); (err == nil) != (i == j) {
				t.Errorf("file %d with the SHA-256 of file %d gave %v", i, j, err)
			}
		}
	}
}

func (r *hashRig) put(plain []byte) object.ID {
	o := object.New(plain)
	check(r.T, r.objects.Put(o))
	return o.ID
}

// chunkList stores a node whose links each cover the smallest chunk.
func (r *hashRig) chunkList(height byte, links ...object.ID) object.ID {
	node := []byte{1, 'c', height}
	for _, id := range links {
		node = binary.AppendUvarint(append(node, id[:]...), object.MinChunk)
	}
	return r.put(node)
}

func TestAllUploadsTogetherHashOnlySoManyFilesAhead(t *testing.T) {
	r := newHashRig(t)
	var workers []func()
	hint := func() {
		r.NewPrehasher(t.Context(), func(work func()) { workers = append(workers, work) }).Hint([]control.Leaf{{ID: object.ID{1}}})
	}
	for range 2 * maxPrehashed {
		hint()
	}
	workers[0]()
	hint()
	if len(workers) != maxPrehashed+1 {
		t.Errorf("%d files were begun, and one has ended", len(workers))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
