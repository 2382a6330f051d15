// Package trust defines the signed notes that say what a repository holds, and
// decides which of them to believe. It does no I/O and reads no clock.
//
// Invariants:
//   - A note's text has one encoding: whatever parses encodes to the same bytes.
//   - Its first line names its type and format, so that a signature on one type
//     of note is never good for another.
//   - At most one online key may sign a given version, and no key's range grows.
//   - Every failure to parse or verify is a [fail.ErrCorrupt].
//
// docs/reference/formats/signed-notes.md is the specification.
package trust

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// Limits, in bytes. Those on notes include the signatures.
const (
	MaxName    = 255
	MaxMessage = 4096
	MaxURL     = 512

	MaxRootNote      = 32 << 10
	MaxHeartbeatNote = 4 << 10
	MaxKeyListNote   = 256 << 10
	MaxMirrorsNote   = 4 << 20
)

const formatVersion = "v1"

// A kind is one type of note.
type kind struct {
	name    string
	maxSize int
}

// A document is the content of a note.
type document interface {
	kind() kind
	// fields visits the lines after the first in order, to write or read them.
	fields(c *codec)
	// Validate reports values that no note may hold.
	Validate() error
}

// codec writes or reads the lines of a note. Running one description in both
// directions keeps the encoder and the parser from drifting apart.
type codec struct {
	reading bool
	out     []byte
	in      string
	err     error
}

func encode(d document) string {
	c := codec{out: []byte(heading(d.kind()) + formatVersion + "\n")}
	d.fields(&c)
	return string(c.out)
}

func decode(text string, d document) error {
	k := d.kind()
	first, rest, _ := strings.Cut(text, "\n")
	format, ok := strings.CutPrefix(first, heading(k))
	if !ok {
		return corrupt("not a %s note", k.name)
	}
	if format != formatVersion {
		return corrupt("%s note has format %.16q; this program reads %s", k.name, format, formatVersion)
	}
	c := codec{reading: true, in: rest}
	d.fields(&c)
	if c.err == nil {
		c.err = d.Validate()
	}
	if c.err != nil {
		return corrupt("%s note: %w", k.name, c.err)
	}
	if encode(d) != text {
		return corrupt("%s note is not in canonical form", k.name)
	}
	return nil
}

func heading(k kind) string { return "slipway " + k.name + " " }

// line writes or reads a label and the values that the pointers refer to.
func (c *codec) line(label string, values ...any) {
	if !c.reading {
		c.out = append(c.out, label...)
		for _, v := range values {
			c.out = appendValue(append(c.out, ' '), v)
		}
		c.out = append(c.out, '\n')
		return
	}
	if c.err != nil {
		return
	}
	if !c.next(label) {
		c.err = fmt.Errorf("no %s line where one belongs", label)
		return
	}
	var rest string
	rest, c.in, _ = strings.Cut(c.in[len(label):], "\n")
	for _, v := range values {
		rest = strings.TrimPrefix(rest, " ")
		word, err := strconv.QuotedPrefix(rest)
		if err != nil {
			word, _, _ = strings.Cut(rest, " ")
		}
		if parseValue(word, v) != nil {
			c.err = fmt.Errorf("bad value %.32q in the %s line", word, label)
			return
		}
		rest = rest[len(word):]
	}
}

func (c *codec) next(label string) bool { return strings.HasPrefix(c.in, label+" ") }

// lines writes or reads one line for each item of a list.
func lines[T any](c *codec, label string, list *[]T, values func(*T) []any) {
	for c.reading && c.err == nil && c.next(label) {
		var item T
		c.line(label, values(&item)...)
		*list = append(*list, item)
	}
	for i := 0; !c.reading && i < len(*list); i++ {
		c.line(label, values(&(*list)[i])...)
	}
}

func appendValue(dst []byte, value any) []byte {
	switch v := value.(type) {
	case *string:
		return appendQuoted(dst, *v)
	case *uint64:
		return strconv.AppendUint(dst, *v, 10)
	case *int64:
		return strconv.AppendInt(dst, *v, 10)
	case *bool:
		return strconv.AppendBool(dst, *v)
	case *time.Duration:
		return strconv.AppendInt(dst, v.Milliseconds(), 10)
	case *time.Time:
		return v.UTC().AppendFormat(dst, time.RFC3339Nano)
	default:
		return append(dst, value.(*object.ID).String()...)
	}
}

// parseValue may be lenient, since decode compares the result's encoding.
func parseValue(word string, value any) (err error) {
	switch v := value.(type) {
	case *string:
		*v, err = strconv.Unquote(word)
	case *uint64:
		*v, err = strconv.ParseUint(word, 10, 64)
	case *int64:
		*v, err = strconv.ParseInt(word, 10, 64)
	case *bool:
		*v, err = strconv.ParseBool(word)
	case *time.Duration:
		*v, err = time.ParseDuration(word + "ms")
	case *time.Time:
		*v, err = time.Parse(time.RFC3339Nano, word)
	default:
		*value.(*object.ID), err = object.ParseID(word)
	}
	return err
}

// appendQuoted escapes by byte. strconv.Quote would tie a root's identity to
// the Unicode tables of the Go release that wrote it.
func appendQuoted(dst []byte, s string) []byte {
	dst = append(dst, '"')
	for _, b := range []byte(s) {
		if b < ' ' || b > '~' || b == '"' || b == '\\' {
			dst = fmt.Appendf(dst, `\x%02x`, b)
		} else {
			dst = append(dst, b)
		}
	}
	return append(dst, '"')
}

func checkLength(what, text string, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("%s has %d bytes; the limit is %d", what, len(text), limit)
	}
	return nil
}

func corrupt(format string, args ...any) error { return fail.As(fail.ErrCorrupt, format, args...) }
