package trust

import (
	"fmt"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// MaxBundleNote bounds a bundle note, in bytes.
	MaxBundleNote = 2 << 10
	// MaxBundle bounds a bundle, in bytes.
	MaxBundle = 16 << 20
)

// Bundle describes the new objects of a version that are pushed to mirrors. No reader's answer
// rests on it: it is signed so that a relay can check each shred before it passes that on.
type Bundle struct {
	Repository string
	Version    uint64
	// Takedowns is the serial of the orders that the bundle obeys. Any later order voids it.
	Takedowns uint64
	// Size is the bytes of its records, and Shreds the root of the Merkle tree over its shreds.
	Size   uint64
	Shreds object.ID
}

// SignedBundle is a Bundle with its note.
type SignedBundle struct {
	Bundle
	Note []byte
}

// Validate reports why the bundle note could not be signed.
func (b Bundle) Validate() error {
	if b.Size > MaxBundle {
		return fmt.Errorf("it has %d bytes; the limit is %d", b.Size, MaxBundle)
	}
	return checkLength("the repository's name", b.Repository, MaxName)
}

func (*Bundle) kind() kind { return kind{"bundle", MaxBundleNote} }

func (b *Bundle) fields(c *codec) {
	c.line("repository", &b.Repository)
	c.line("version", &b.Version)
	c.line("takedowns", &b.Takedowns)
	c.line("shreds", &b.Shreds, &b.Size)
}

// SignBundle signs a bundle note. Only the key that signs its version counts.
func (s Signer) SignBundle(b Bundle) (SignedBundle, error) {
	note, err := s.sign(&b)
	return SignedBundle{b, note}, err
}

// OpenBundle verifies that a bundle note was signed by the key whose range holds its version.
func (c *Chain) OpenBundle(signed []byte) (SignedBundle, error) {
	var b Bundle
	kept, err := c.openOnline(signed, &b, &b.Repository, func(k OnlineKey) bool { return k.signs(b.Version) })
	if err != nil {
		return SignedBundle{}, err
	}
	return SignedBundle{b, kept}, nil
}
