package publish

import (
	"archive/tar"
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func headerBlock(t testing.TB, h tar.Header) []byte {
	var out bytes.Buffer
	check(t, tar.NewWriter(&out).WriteHeader(&h))
	return out.Bytes()
}

func plainHeaders(t testing.TB) (blocks [][]byte) {
	for _, h := range []tar.Header{
		{Name: "a", Size: 1<<33 - 1, Mode: 0o755},
		{Name: strings.Repeat("p", 155) + "/" + strings.Repeat("n", 100)},
		{Name: "d/", Typeflag: tar.TypeDir, Format: tar.FormatGNU},
		{Name: strings.Repeat("\xff", 100), Typeflag: tar.TypeSymlink, Linkname: strings.Repeat("\xfe", 100), Format: tar.FormatGNU},
		{Name: "l", Typeflag: tar.TypeLink, Linkname: "a"},
	} {
		blocks = append(blocks, headerBlock(t, h))
	}
	return blocks
}

func TestPlainHeadersNeedTheirChecksum(t *testing.T) {
	for _, block := range plainHeaders(t) {
		if !readPlainHeader((*[tarBlock]byte)(block), new(tar.Header)) {
			t.Errorf("%.20q was not taken as plain", block)
		}
		for i := range block {
			if block[i] ^= 1; readPlainHeader((*[tarBlock]byte)(block), new(tar.Header)) {
				t.Errorf("%.20q was taken with byte %d damaged", block, i)
			}
			block[i] ^= 1
		}
	}
}

// A plain header means what package tar says that it does. The fields that a
// publish ignores are blanked for the package, which refuses nonsense in them.
func FuzzPlainHeader(f *testing.F) {
	for _, block := range plainHeaders(f) {
		f.Add(block)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var block [tarBlock]byte
		seal := func() {
			copy(block[148:], "        ")
			copy(block[148:], fmt.Sprintf("%06o\x00", byteSum(block[:])))
		}
		copy(block[:], data)
		var got tar.Header
		if seal(); !readPlainHeader(&block, &got) {
			return
		}
		clear(block[108:124])
		clear(block[329:345])
		seal()
		want, err := tar.NewReader(bytes.NewReader(block[:])).Next()
		check(t, err)
		if got.Typeflag != want.Typeflag || got.Name != want.Name || got.Mode != want.Mode || got.Size != want.Size || got.Linkname != want.Linkname || !got.ModTime.Equal(want.ModTime) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}
