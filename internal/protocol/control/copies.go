package control

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// Copies ask the origin for changes that it reads off a version, so that no content is sent.
type Copies struct {
	// Version, unless 0, has the sources. Otherwise the request's base has them, or else the head,
	// and it is a conflict if one has changed by the time that the request lands.
	Version uint64 `json:"version,omitempty"`
	// List is what a [CopyWriter] made.
	List []byte `json:"list"`
	// Folders has a bit for each copy, lowest first, which is its [Copy.Folder].
	Folders []byte `json:"folders,omitempty"`
}

// Digest tells one request's copies from another's. It is empty for none.
func (c *Copies) Digest() string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf("copy %d %x\n", c.Version, sha256.Sum256(c.List))
}

// A Copy gives Dest what is at and beneath Source. Both are from the repository's root.
type Copy struct {
	Source, Dest string
	// Folder says that Source must be one.
	Folder bool
	// Into says that Dest is a folder, in which a file or symlink keeps its name.
	Into bool
	// Move also deletes Source.
	Move bool
}

// maxCopies bounds a list that compresses well.
const maxCopies = 2_000_000

var errTooManyCopies = fail.As(fail.ErrUsage, "nothing was published: a list may have %d copies; name their folders instead", maxCopies)

// The bits of a copy's first byte.
const (
	copyInto = 1 << iota
	copyMove
)

// A CopyWriter makes a list of copies: in gzip, for each a byte of flags and three texts that end in NUL.
// Those are how the source starts, how the destination starts, and how both end.
type CopyWriter struct {
	list    bytes.Buffer
	zip     *gzip.Writer
	count   int
	folders []byte
}

// NewCopyWriter starts an empty list.
func NewCopyWriter() *CopyWriter {
	w := new(CopyWriter)
	w.zip = gzip.NewWriter(&w.list)
	return w
}

// Add fails once the list is too long for any request.
func (w *CopyWriter) Add(c Copy) error {
	w.count++
	if w.count > maxCopies {
		return errTooManyCopies
	}
	if at := w.count - 1; c.Folder {
		w.folders = append(w.folders, make([]byte, at/8+1-len(w.folders))...)
		w.folders[at/8] |= 1 << (at % 8)
	}
	var flags byte
	if c.Into {
		flags |= copyInto
	}
	if c.Move {
		flags |= copyMove
	}
	source, dest := c.Source, c.Dest
	for source != "" && dest != "" && source[len(source)-1] == dest[len(dest)-1] {
		source, dest = source[:len(source)-1], dest[:len(dest)-1]
	}
	if _, err := w.zip.Write(fmt.Appendf([]byte{flags}, "%s\x00%s\x00%s\x00", source, dest, c.Source[len(source):])); err != nil {
		return err
	}
	return checkIntentSize(w.list.Len())
}

// Finish returns the list.
func (w *CopyWriter) Finish() ([]byte, error) {
	err := w.zip.Close()
	return w.list.Bytes(), err
}

// Folders returns [Copies.Folders].
func (w *CopyWriter) Folders() []byte { return w.folders }

// All yields the copies, with their paths checked, in little memory.
func (c *Copies) All() iter.Seq2[Copy, error] {
	return func(yield func(Copy, error) bool) {
		zip, err := gzip.NewReader(bytes.NewReader(c.List))
		if err != nil {
			yield(Copy{}, malformed(err))
			return
		}
		count := 0
		for next, err := range Stream(bufio.NewReaderSize(zip, 4*manifest.MaxPath), readCopy) {
			next.Folder = count/8 < len(c.Folders) && c.Folders[count/8]&(1<<(count%8)) != 0
			count++
			if count > maxCopies {
				err = errTooManyCopies
			}
			if !yield(next, err) || err != nil {
				return
			}
		}
	}
}

func readCopy(r *bufio.Reader) (Copy, error) {
	flags, err := r.ReadByte()
	if err != nil {
		return Copy{}, err
	}
	c := Copy{Into: flags&copyInto != 0, Move: flags&copyMove != 0}
	var end string
	for _, path := range []*string{&c.Source, &c.Dest, &end} {
		text, err := r.ReadSlice(0)
		if err != nil {
			return Copy{}, malformed(errors.New("a copy's path has no end"))
		}
		*path = string(text[:len(text)-1])
	}
	c.Source += end
	c.Dest += end
	err = manifest.CheckPath(c.Source)
	if c.Dest != "" {
		err = errors.Join(err, manifest.CheckPath(c.Dest))
	}
	if flags > copyInto|copyMove {
		err = errors.Join(err, errors.New("a copy has unknown flags"))
	}
	if err != nil {
		return Copy{}, malformed(err)
	}
	return c, nil
}
