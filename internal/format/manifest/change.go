package manifest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/harborline/slipway/internal/base/fail"
)

// Change is what one path held before and holds after. The entries' names are
// not part of it.
type Change struct {
	Path     string
	Old, New Entry
}

// DeletesUnseen reports whether c is a deletion that doesn't say what it deletes.
func (c Change) DeletesUnseen() bool { return c.Old.Kind == Absent && c.New.Kind == Absent }

// maxChangeSize allows for a path and two symlink targets at their limit.
const maxChangeSize = 4 * MaxPath

// AppendChange encodes c, which must be within the limits, for [ReadChange].
func AppendChange(dst []byte, c Change) []byte {
	start := len(dst)
	dst = appendEntry(appendEntry(appendText(append(dst, 0, 0), c.Path), &c.Old), &c.New)
	binary.BigEndian.PutUint16(dst[start:], uint16(len(dst)-start-2))
	return dst
}

// ReadChange decodes one change. It returns [io.EOF] only between changes.
func ReadChange(r *bufio.Reader) (Change, error) {
	var prefix [2]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return Change{}, err
	}
	size := binary.BigEndian.Uint16(prefix[:])
	if size > maxChangeSize {
		return Change{}, fail.As(fail.ErrCorrupt, "malformed change: %d bytes is over the limit", size)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err == io.EOF {
		return Change{}, io.ErrUnexpectedEOF
	} else if err != nil {
		return Change{}, fmt.Errorf("read change: %w", err)
	}
	in := decoder{rest: string(data)}
	c := Change{Path: in.text(), Old: in.entry(), New: in.entry()}
	in.require(in.rest == "", "bytes left over")
	if in.err != nil {
		return Change{}, fail.As(fail.ErrCorrupt, "malformed change to %.200q: %w", c.Path, in.err)
	}
	return c, nil
}
