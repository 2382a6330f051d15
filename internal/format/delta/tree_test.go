package delta

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

func TestAPatchThatRepeatsOneChunkTakesLittleMemory(t *testing.T) {
	held := objects{}
	put := func(o object.Object) error {
		held[o.ID] = object.New(bytes.Clone(o.Plain))
		return nil
	}
	chunk := bytes.Repeat([]byte("ab"), object.MinChunk)
	top := object.New(chunk)
	size := uint64(len(chunk))
	for height := range byte(3) { // two million chunks
		held[top.ID] = top
		link := binary.AppendUvarint(bytes.Clone(top.ID[:]), size)
		top = object.New(append([]byte{1, 'c', height}, bytes.Repeat(link, 128)...))
		size *= 128
	}
	held[top.ID] = top
	file := manifest.Entry{Kind: manifest.File, Size: size, Sum: object.ID{1}, Tree: top.ID}
	onlyFile := func(yield func(manifest.Change, error) bool) { yield(manifest.Change{Path: fileName, New: file}, nil) }
	folder, err := manifest.Tree{}.Apply(t.Context(), onlyFile, manifest.ApplyOptions{Stamp: 1, Put: put})
	if err != nil {
		t.Fatal(err)
	}

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	patch, err := OpenTree(t.Context(), held, folder.Root.Tree)
	if err != nil {
		t.Fatal(err)
	}
	start, err := io.ReadAll(io.LimitReader(patch, int64(3*len(chunk))))
	if err != nil || !bytes.Equal(start, bytes.Repeat(chunk, 3)) {
		t.Fatalf("read %d bytes: %v", len(start), err)
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 16<<20 {
		t.Errorf("its first three chunks took %d bytes", took)
	}
}
