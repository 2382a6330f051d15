package trust

import (
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// MaxPatchNote bounds a patch note, in bytes.
	MaxPatchNote = 4 << 10
	// MaxPatchFiles bounds the files that a patch note lists.
	MaxPatchFiles = 16
)

// Patch describes the patch that rebuilds some of a version's objects from those
// of the version before. A first note says that one is being made, and a second
// gives the outcome. No reader's answer rests on either: they are signed so that
// no relay can make others wait or work in vain.
type Patch struct {
	Repository string
	Version    uint64
	// Pending means that the patch is being made. Replaces is then an estimate.
	Pending bool
	// Replaces is the bytes that the rebuilt objects take to send whole.
	Replaces uint64
	// Files are some of the files that the patch is for, by the object that their
	// entries point to. AllListed says that there are no others.
	Files     []object.ID
	AllListed bool

	// Tree is a folder whose one file is the patch. It is zero while that is
	// pending, and if it came to nothing.
	Tree object.ID
	// Size is the bytes that Tree takes to send.
	Size uint64
	// Work bounds the cost of applying the patch, in package delta's units. While
	// it is pending, this is the least time that making it takes, in nanoseconds.
	Work uint64
}

// SignedPatch is a Patch with its note.
type SignedPatch struct {
	Patch
	Note []byte
}

// Validate reports why the patch note could not be signed.
func (p Patch) Validate() error {
	switch {
	case len(p.Files) > MaxPatchFiles:
		return fmt.Errorf("it lists %d files; the limit is %d", len(p.Files), MaxPatchFiles)
	case p.Pending && !p.Tree.IsZero():
		return errors.New("a pending patch has a tree")
	}
	return checkLength("the repository's name", p.Repository, MaxName)
}

func (*Patch) kind() kind { return kind{"patch", MaxPatchNote} }

func (p *Patch) fields(c *codec) {
	c.line("repository", &p.Repository)
	c.line("version", &p.Version)
	c.line("pending", &p.Pending)
	c.line("replaces", &p.Replaces)
	lines(c, "file", &p.Files, func(id *object.ID) []any { return []any{id} })
	c.line("all-listed", &p.AllListed)
	c.line("tree", &p.Tree, &p.Size, &p.Work)
}

// SignPatch signs a patch note. Only the key that signs its version counts.
func (s Signer) SignPatch(p Patch) ([]byte, error) { return s.sign(&p) }

// OpenPatch verifies that a patch note was signed by the key whose range holds its version.
func (c *Chain) OpenPatch(signed []byte) (SignedPatch, error) {
	var p Patch
	kept, err := c.openOnline(signed, &p, &p.Repository, func(k OnlineKey) bool { return k.signs(p.Version) })
	if err != nil {
		return SignedPatch{}, err
	}
	return SignedPatch{p, kept}, nil
}

func (k OnlineKey) signs(version uint64) bool { return k.First <= version && version <= k.Last }
