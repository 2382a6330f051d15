package indexfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// stockFiles were made from one text by lz4, lz4 -B4 -BD -BX --content-size, lzma -0, and modifyrepo_c --zck with and without a dictionary.
func stockFiles() (files map[string][]byte, text []byte) {
	for i := range 3000 {
		text = fmt.Appendf(text, "<package><location href=\"p/%d.rpm\"/></package>\n", i%50)
	}
	files = map[string][]byte{}
	for _, name := range testrepo.Must(filepath.Glob("testdata/*.*")) {
		files[filepath.Base(name)] = testrepo.Must(os.ReadFile(name))
	}
	return files, text
}

func TestTheRarerCompressionsAreRead(t *testing.T) {
	files, text := stockFiles()
	for name, file := range files {
		if got, err := io.ReadAll(open(bytes.NewReader(file))); err != nil || !bytes.Equal(got, text) {
			t.Errorf("%s gave %d bytes of %d: %v", name, len(got), len(text), err)
		}
		for size := len(zchunkMagic); size < len(file); size += 7 {
			got, err := io.ReadAll(open(bytes.NewReader(file[:size])))
			if errors.Is(err, ErrCompression) || (err == nil && len(got) > 0) { // a zchunk file may end between two chunks
				t.Errorf("%s, cut to %d bytes, gave %d: %v", name, size, len(got), err)
			}
		}
	}
	twice := slices.Concat(files["list.lz4"], files["linked-blocks.lz4"])
	if got, err := io.ReadAll(open(bytes.NewReader(twice))); err != nil || !bytes.Equal(got, slices.Concat(text, text)) {
		t.Errorf("two frames of lz4 gave %d bytes: %v", len(got), err)
	}
}

func TestAnXZListIsUnpackedOnlyWhereItsBlocksDiffer(t *testing.T) {
	inBlocks := func(text []byte, earlier *List) *List {
		var file bytes.Buffer
		w := testrepo.Must(xz.WriterConfig{BlockSize: 5001, DictCap: 1 << 12}.NewWriter(&file))
		testrepo.Must(w.Write(text))
		testrepo.Must(w, w.Close())
		list := testrepo.Must(ReadBlocks(&file, earlier, unlimited()))
		if whole := testrepo.Must(ReadList(AptList, open(bytes.NewReader(text)), nil)); list.Digest() != whole.Digest() {
			t.Fatal("the blocks name other files than the whole does")
		}
		return list
	}
	text := testindex.Text(1, 300)
	first := inBlocks(text, nil)
	second := inBlocks(bytes.Replace(text, []byte("/lib99.deb"), []byte("/new99.deb"), 1), first)
	fresh := slices.DeleteFunc(slices.Clone(second.parts), func(p *part) bool { return p.chunk.tail == nil || slices.Contains(first.parts, p) })
	if added := sorted(second.Without(first.Except(nil))); len(added) != 1 || len(fresh) != 1 || second.Digest() == first.Digest() {
		t.Errorf("got %v, and %d of %d parts are new", added, len(fresh), len(second.parts))
	}
}

// FuzzOpen holds that any file ends, with no panic.
func FuzzOpen(f *testing.F) {
	files, _ := stockFiles()
	for _, file := range files {
		f.Add(file)
	}
	f.Fuzz(func(_ *testing.T, file []byte) {
		_, _ = io.CopyN(io.Discard, open(bytes.NewReader(file)), 1<<20)
	})
}

func TestAWrongChecksumOfLZ4IsFound(t *testing.T) {
	files, _ := stockFiles()
	file := files["list.lz4"]
	file[bytes.Index(file, []byte("location"))]++
	if _, err := io.ReadAll(open(bytes.NewReader(file))); !errors.Is(err, errLZ4) {
		t.Errorf("got %v", err)
	}
}

func TestLZMAIsReadWhateverItsProperties(t *testing.T) {
	var file bytes.Buffer
	w := testrepo.Must(lzma.WriterConfig{Properties: &lzma.Properties{LC: 4}, DictCap: 3 << 12}.NewWriter(&file))
	testrepo.Must(io.WriteString(w, "Filename: a"))
	testrepo.Must(w, w.Close())
	if got, _, err := describe(AptList, &file); got != "a -1" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}
