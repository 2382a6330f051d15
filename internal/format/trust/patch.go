package trust

import (
	"errors"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// MaxPatchNote bounds a patch note, in bytes.
	MaxPatchNote = 4 << 10
	// MaxPatchFiles bounds the files that a patch note lists.
	MaxPatchFiles = 16
	// MaxSlowPatchFiles is the same for a slow patch, whose note may be twice as long.
	MaxSlowPatchFiles = 64
)

// Patch describes the patch that rebuilds some of a version's objects from those
// of the version before. A first note says that one is being made, and a second
// gives the outcome. No reader's answer rests on either: they are signed so that
// no relay can make others wait or work in vain.
type Patch struct {
	Repository string
	Version    uint64
	// Slow marks the version's other patch, for xz files, which is made only if a mirror asks.
	Slow bool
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
	// Size is the bytes that Tree takes to send. While the patch is pending, see [Patch.Forecast].
	Size uint64
	// Work bounds the cost of applying the patch, in package delta's units. While
	// it is pending, see [Patch.Forecast].
	Work uint64
}

// PendingPatch returns the content of a first note. Making is on all of the origin's cores, and applying on one.
func PendingPatch(replaces uint64, making, applying time.Duration) Patch {
	return Patch{Pending: true, Replaces: replaces, Work: uint64(making), Size: uint64(applying)}
}

// Forecast returns what [PendingPatch] was given or, once the patch is made, no time and its work.
func (p Patch) Forecast() (making, applying time.Duration) {
	if p.Pending {
		return time.Duration(p.Work), time.Duration(p.Size)
	}
	return 0, time.Duration(p.Work)
}

// SignedPatch is a Patch with its note.
type SignedPatch struct {
	Patch
	Note []byte
}

// Validate reports why the patch note could not be signed.
func (p Patch) Validate() error {
	limit := MaxPatchFiles
	if p.Slow {
		limit = MaxSlowPatchFiles
	}
	switch {
	case len(p.Files) > limit:
		return fmt.Errorf("it lists %d files; the limit is %d", len(p.Files), limit)
	case p.Pending && !p.Tree.IsZero():
		return errors.New("a pending patch has a tree")
	}
	return checkLength("the repository's name", p.Repository, MaxName)
}

func (p *Patch) kind() kind {
	if p.Slow {
		return kind{"slow-patch", 2 * MaxPatchNote}
	}
	return kind{"patch", MaxPatchNote}
}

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
func (c *Chain) OpenPatch(signed []byte) (SignedPatch, error) { return c.openPatch(signed, Patch{}) }

// OpenSlowPatch is [Chain.OpenPatch] for the note of a slow patch.
func (c *Chain) OpenSlowPatch(signed []byte) (SignedPatch, error) {
	return c.openPatch(signed, Patch{Slow: true})
}

func (c *Chain) openPatch(signed []byte, p Patch) (SignedPatch, error) {
	kept, err := c.openOnline(signed, &p, &p.Repository, func(k OnlineKey) bool { return k.signs(p.Version) })
	if err != nil {
		return SignedPatch{}, err
	}
	return SignedPatch{p, kept}, nil
}

func (k OnlineKey) signs(version uint64) bool { return k.First <= version && version <= k.Last }
