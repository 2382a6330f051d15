// Package testindex makes package indexes, and edits of them, for tests of patches.
package testindex

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

// Text returns an index of so many packages, at about 200 bytes each. Those
// listed as rebuilt have a later version and another hash.
func Text(seed uint64, packages int, rebuilt ...int) []byte {
	revisions := map[int]uint64{}
	for _, i := range rebuilt {
		revisions[i]++
	}
	var text []byte
	for i := range packages {
		r := rand.New(rand.NewPCG(seed+revisions[i]<<32, uint64(i)))
		text = fmt.Appendf(text, "Package: lib%d\nVersion: 1.%d%s\nDepends: lib%d, lib%d\nFilename: pool/main/lib%d.deb\nSHA256: %016x%016x%016x%016x\n\n",
			i, r.IntN(30), bytes.Repeat([]byte("+b1"), int(revisions[i])), r.IntN(packages), r.IntN(100), i, r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64())
	}
	return text
}

// Gzip returns a file with one member for each part.
func Gzip(parts ...[]byte) []byte {
	var file bytes.Buffer
	for _, part := range parts {
		w := gzip.NewWriter(&file)
		_, _ = w.Write(part) // a Buffer can't fail
		_ = w.Close()
	}
	return file.Bytes()
}

// Noise returns bytes that don't compress.
func Noise(seed uint64, size int) []byte {
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(noise) // it can't fail
	return noise
}

// Touch returns a copy of data that differs in 16 bytes at each offset.
func Touch(data []byte, offsets ...int) []byte {
	data = bytes.Clone(data)
	for _, offset := range offsets {
		for i := range 16 {
			data[offset+i] ^= 0x5a
		}
	}
	return data
}

// Zstd compresses text in one frame.
func Zstd(text []byte) []byte {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1)) // the options are valid
	return w.EncodeAll(text, nil)
}

// XZ compresses text in one block, with a dictionary of 1 MiB.
func XZ(text []byte) []byte {
	var file bytes.Buffer
	w, _ := xz.WriterConfig{DictCap: 1 << 20}.NewWriter(&file) // the options are valid
	_, _ = w.Write(text)                                       // a Buffer can't fail
	_ = w.Close()
	return file.Bytes()
}
