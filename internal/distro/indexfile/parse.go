package indexfile

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"hash"
	"io"
	"strconv"

	"github.com/harborline/slipway/internal/base/decompress"
)

// An Algorithm is a hash function. Later ones are stronger.
type Algorithm uint8

// The algorithms that indexes use.
const (
	MD5 Algorithm = iota
	SHA1
	SHA224
	SHA256
	SHA384
	SHA512
	algorithms
)

func (a Algorithm) String() string {
	return [...]string{"md5", "sha1", "sha224", "sha256", "sha384", "sha512"}[a]
}

// New returns the hash function.
func (a Algorithm) New() hash.Hash {
	return [...]func() hash.Hash{md5.New, sha1.New, sha256.New224, sha256.New, sha512.New384, sha512.New}[a]()
}

func (a Algorithm) hexLength() int { return [...]int{32, 40, 56, 64, 96, 128}[a] }

// A Role says which form of its list of packages a Repomd names.
type Role uint8

// dnf prefers zchunk, and yum the database.
const (
	NoRole Role = iota
	AsXML
	AsZchunk
	AsDatabase
)

// UnknownSize is that of a file whose index gives none.
const UnknownSize = -1

// A File is what an index says of one file. A parser only lends it, and uses its memory again.
type File struct {
	Name []byte // relative to the index's base; see [Reading]
	Size int64
	// Sums has, in hex, each hash that the package manager would check.
	Sums [algorithms][]byte
	Role Role
	// Signed says that pacman will ask for the package's detached signature.
	Signed bool
}

func (f *File) reset() {
	f.Name, f.Size, f.Role, f.Signed = f.Name[:0], UnknownSize, NoRole, false
	for i := range f.Sums {
		f.Sums[i] = f.Sums[i][:0]
	}
}

func (f *File) setSum(a Algorithm, hex []byte) { f.Sums[a] = append(f.Sums[a][:0], hex...) }

// keepStrongest is for pacman and conda, which unlike apt check only one hash.
func (f *File) keepStrongest() {
	if len(f.Sums[SHA256]) > 0 {
		f.setSum(MD5, nil)
	}
}

// Info is what an index says of itself.
type Info struct {
	// Recognized is false for a file that only has an index's name, and for some that are Blank.
	Recognized bool
	// Blank says that it is what its tool writes for no packages, which any other file may look like too.
	Blank bool
	// Unended says that its last line has no end. Clients don't mind, but a cut may have left it so.
	Unended bool
	// Elsewhere says that its files are on another server.
	Elsewhere bool
	// Folder, unless empty, is the way from a conda index to its files.
	Folder string
	// Packages is the way from a list of shards to the packages that those name, or empty if they are on another server.
	Packages string
	// Date and ValidUntil are a Release's fields.
	Date, ValidUntil string
	// Flaw is the first mistake for which its package manager would refuse it, but that the parser could read past.
	Flaw error
}

func (i *Info) flaw(format string, args ...any) {
	if i.Flaw == nil {
		i.Flaw = fmt.Errorf(format, args...)
	}
}

// size parses a field, which may be empty.
func (i *Info) size(text []byte) int64 {
	if len(text) == 0 {
		return UnknownSize
	}
	size, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		i.flaw("%.40q is not a size", string(text))
		return UnknownSize
	}
	return int64(size)
}

const (
	// maxRecord bounds one package's fields, or a whole Release.
	maxRecord = 16 << 20
	// bufferSize is far more than any name, tag or hash takes.
	bufferSize = 64 << 10
	smallText  = 16 << 10
)

var (
	errTooLong = errors.New("it has a record of over 16 MiB")
	// ErrCutOff is an end that comes too soon.
	ErrCutOff = decompress.ErrCutOff
)

// Parse visits each file that an index's plain bytes name. Its memory doesn't grow with the index, unless that is a database.
// The Info holds even after an error, for what was read until then.
func Parse(format Format, plain *Plain, visit func(*File)) (Info, error) {
	switch format {
	case Release, AptList:
		return parseControl(format, plain, visit)
	case Repomd, Primary:
		return parseRPM(format, plain, visit)
	case PrimaryDatabase:
		return parseDatabase(plain, visit)
	case Pacman, PacmanFiles:
		return parsePacman(format, plain, visit)
	case Conda:
		return parseConda(plain, visit)
	case CondaShards:
		return parseShardList(plain, visit)
	case CondaShard:
		return parseShard(plain, visit)
	default:
		return Info{}, nil
	}
}

// bufferFor spares a small file most of a large buffer's cost.
func bufferFor(plain *Plain, size int) *bufio.Reader {
	var start bytes.Buffer
	if n, _ := io.CopyN(&start, plain, smallText); n < smallText { // the next read meets any error again
		size = int(n) + 1
	}
	return bufio.NewReaderSize(io.MultiReader(&start, plain), max(size, 2*segmentStart))
}

func cutOff(err error) error { return decompress.CutOff(err) }
