package trust

import (
	"errors"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// Root describes one published version.
type Root struct {
	Repository string
	Version    uint64
	Tree       object.ID // the top directory's node; zero for an empty tree
	Size       uint64    // bytes in all files
	Count      uint64    // entries beneath the top directory
	Parent     object.ID // the previous root's ID; zero for the first
	Stamp      int64     // Unix seconds
	// Retention is how long the version stays readable once superseded. Notes
	// carry whole milliseconds.
	Retention time.Duration
	Publisher string
	Message   string
}

// SignedRoot is a root with the note that it was read from.
type SignedRoot struct {
	Root
	Note []byte
}

// ID identifies the root, whoever signed it.
func (r Root) ID() object.ID { return object.Sum([]byte(encode(&r))) }

// Validate reports why the root could not be signed.
func (r Root) Validate() error {
	if r.Version == 0 {
		return errors.New("versions start at 1")
	}
	if r.Retention < 0 {
		return errors.New("retention is negative")
	}
	return errors.Join(
		checkLength("the repository's name", r.Repository, MaxName),
		checkLength("the publisher's name", r.Publisher, MaxName),
		checkLength("the message", r.Message, MaxMessage))
}

func (*Root) kind() kind { return kind{"root", MaxRootNote} }

func (r *Root) fields(c *codec) {
	c.line("repository", &r.Repository)
	c.line("version", &r.Version)
	c.line("tree", &r.Tree)
	c.line("size", &r.Size)
	c.line("count", &r.Count)
	c.line("parent", &r.Parent)
	c.line("stamp", &r.Stamp)
	c.line("retention", &r.Retention)
	c.line("publisher", &r.Publisher)
	c.line("message", &r.Message)
}

// ParseRoot reads a root without checking its signature. It is for notes that
// a node verified before it stored them; all others go to [Chain.OpenRoot].
func ParseRoot(note []byte) (SignedRoot, error) {
	signed := SignedRoot{Note: note}
	if _, err := parse(note, &signed.Root, nil); err != nil {
		return SignedRoot{}, err
	}
	return signed, nil
}
