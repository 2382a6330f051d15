package trust

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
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
	// Key decrypts it. It is zero in the note that is signed before the version is committed.
	Key object.ID
}

// ID tells a bundle from others of its time, whether or not it has its key.
func (b Bundle) ID() uint64 { return binary.BigEndian.Uint64(b.Shreds[:]) ^ b.Version }

// IsSealed reports whether the key is left out.
func (b Bundle) IsSealed() bool { return b.Key.IsZero() }

// Sealed returns the bundle without its key.
func (b Bundle) Sealed() Bundle {
	b.Key = object.ID{}
	return b
}

// Cipher encrypts or decrypts the bundle from its start.
func (b Bundle) Cipher() cipher.Stream {
	block, _ := aes.NewCipher(b.Key[:]) // fails only for another length
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// BundleKey returns the key for a bundle's bytes. All origin nodes come to the same one, and no other bytes have it.
func (s Signer) BundleKey(version uint64, content []byte) object.ID {
	mac := hmac.New(sha256.New, s.bundleSecret[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, version))
	mac.Write(content)
	return object.ID(mac.Sum(nil))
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
	c.line("key", &b.Key)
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
