package serving

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// file is a published file, with its bytes mapped from the plain copy.
type file struct {
	path  string
	bytes []byte
}

// tree is the files that both servers have.
type tree struct {
	dir                      string
	small, packages, indexes []file
	iso                      file
	err                      error // the first in writing it
}

func makeTree(o Options) (*tree, error) {
	const indexSize = 32_000_000
	t := &tree{dir: filepath.Join(o.Dir, "tree")}
	for i := range 4 {
		t.indexes = append(t.indexes, t.write(fmt.Sprint("dists/Packages", i), bytes.NewReader(indexText(indexSize)), indexSize))
	}
	for i := range 10_000 {
		size := min(16<<10, 1+int(math.Exp(6.9+rand.NormFloat64())))
		t.small = append(t.small, t.write(fmt.Sprintf("small/%d/%d", i%200, i), bytes.NewReader(indexText(size)), int64(size)))
	}
	for left := int64(o.Size / 2); left > 0; {
		size := int64(1e5 * math.Pow(100, rand.Float64()))
		t.packages = append(t.packages, t.write(fmt.Sprintf("pool/%d.deb", len(t.packages)), cryptorand.Reader, size))
		left -= size
	}
	t.iso = t.write("big.iso", cryptorand.Reader, int64(o.Size/2))
	return t, t.err
}

func (t *tree) write(path string, content io.Reader, size int64) file {
	f := file{path: path}
	if t.err == nil {
		f.bytes, t.err = writeAndMap(filepath.Join(t.dir, path), content, size)
	}
	return f
}

func writeAndMap(path string, content io.Reader, size int64) (mapped []byte, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	out, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	// Large writes give the page cache large folios, with which sendfile is at its best.
	if _, err := io.CopyBuffer(struct{ io.Writer }{out}, io.LimitReader(content, size), make([]byte, min(size, 1<<20))); err != nil {
		return nil, err
	}
	return unix.Mmap(int(out.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
}

// indexText returns that much of something like Debian's Packages.
func indexText(size int) (text []byte) {
	word := func(of uint32) uint32 { return rand.N(of) * 2654435761 }
	for len(text) < size {
		text = fmt.Appendf(text, "Package: lib%x\nVersion: 1.%d\nArchitecture: amd64\nMaintainer: Harborline <dev@example.org>\n"+
			"Depends: %x, %x, %x, %x\nDescription: %x %x %x %x %x %x\nSection: misc\nPriority: optional\nSize: %d\nSHA256: %016x%016x%016x%016x\n\n",
			word(1e6), rand.N(97), word(200), word(200), word(200), word(200), word(3000), word(3000), word(3000), word(3000), word(3000), word(3000),
			rand.N(10_000_000), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64())
	}
	return text[:size]
}

// load returns the load of that name.
func (t *tree) load(name string, o Options) (load, error) {
	switch name {
	case "small":
		return load{readers: 64, next: popular(t.small)}, nil
	case "packages":
		return load{readers: 32, next: popular(t.packages)}, nil
	case "iso":
		return load{readers: 4, next: popular([]file{t.iso})}, nil
	case "ranges":
		return load{readers: 32, next: anywhereIn(t.iso, 4<<10)}, nil
	case "indexes":
		return load{readers: 8, next: func() request { return whole(t.indexes[rand.N(len(t.indexes))]) }}, nil
	case "slow":
		return load{readers: 400, rate: 1e6, next: anywhereIn(t.iso, len(t.iso.bytes)/16)}, nil
	case "slowtext":
		return load{readers: o.Crowd, rate: 100e3, next: anywhereIn(t.indexes[0], 8<<20)}, nil
	case "crowd":
		return load{readers: o.Crowd, rate: float64(o.CrowdRate) / float64(o.Crowd), next: popular(t.packages)}, nil
	}
	return load{}, errors.New("no such load")
}

func whole(f file) request { return request{f, 0, len(f.bytes)} }

// popular draws a file with a chance of about one over its rank.
func popular(files []file) func() request {
	return func() request { return whole(files[int(math.Pow(float64(len(files)+1), rand.Float64()))-1]) }
}

func anywhereIn(f file, length int) func() request {
	return func() request {
		from := rand.N(len(f.bytes) - length)
		return request{f, from, from + length}
	}
}
