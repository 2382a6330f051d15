package transfer

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

func TestAdoptKeepsNothingOfAStaleCopyOfAHugeFile(t *testing.T) {
	s, seed := openStore(t, t.TempDir()), t.TempDir()
	// Only the chunk list is needed, which spares hashing 2 GiB.
	file := manifest.Item{Path: "image", Entry: manifest.Entry{Kind: manifest.File, Tree: object.ID{1}, Size: object.MaxSize}}
	for height := range byte(2) {
		const links = 64
		link := binary.AppendUvarint(bytes.Clone(file.Tree[:]), file.Size)
		node := object.New(append([]byte{1, 'c', height}, bytes.Repeat(link, links)...))
		check(t, s.Put(node))
		file.Tree = node.ID
		file.Size *= links
	}
	check(t, os.WriteFile(filepath.Join(seed, file.Path), []byte("last month's"), 0o444))
	root, err := os.OpenRoot(seed)
	check(t, err)
	defer root.Close()

	var adopted atomic.Uint64
	check(t, adoptFile(t.Context(), s, root, file, &adopted))
	if adopted.Load() > 0 {
		t.Errorf("adopted %d bytes", adopted.Load())
	}
}
