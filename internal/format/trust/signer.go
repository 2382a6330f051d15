package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// Signer holds a secret key: the offline root key, which signs key lists, or
// an online key, which signs the other notes. Signing is deterministic.
type Signer struct {
	key    note.Signer
	public string
	// bundleSecret is derived from the key. See [Signer.BundleKey].
	bundleSecret [sha256.Size]byte
}

var notInKeyNames = regexp.MustCompile(`[^A-Za-z0-9._/-]`)

// GenerateKey makes a key pair. The name only helps people tell keys apart.
func GenerateKey(name string) (secret, public string, err error) {
	const maxKeyName = 64
	name = notInKeyNames.ReplaceAllString(name, "-")
	if name == "" {
		return "", "", errors.New("a key needs a name")
	}
	return note.GenerateKey(rand.Reader, name[:min(len(name), maxKeyName)])
}

// NewSigner reads a secret that [GenerateKey] made.
func NewSigner(secret string) (Signer, error) {
	secret = strings.TrimSpace(secret)
	key, err := note.NewSigner(secret)
	if err != nil {
		return Signer{}, corrupt("not a secret signing key")
	}
	// The note package has checked the form PRIVATE+KEY+name+hash+base64(1, seed),
	// but offers no way to the public half.
	raw, err := base64.StdEncoding.DecodeString(strings.SplitN(secret, "+", 5)[4])
	if err != nil {
		return Signer{}, err
	}
	public, err := note.NewEd25519VerifierKey(key.Name(), ed25519.NewKeyFromSeed(raw[1:]).Public().(ed25519.PublicKey))
	return Signer{key, public, sha256.Sum256(append([]byte("slipway bundle keys\n"), raw...))}, err
}

// Public returns the key that verifies this signer's notes.
func (s Signer) Public() string { return s.public }

// String keeps the secret out of logs.
func (s Signer) String() string { return s.public }

// SignRoot signs a version's root. The result is what readers of the note see.
func (s Signer) SignRoot(r Root) (SignedRoot, error) {
	signed, err := s.sign(&r)
	if err != nil {
		return SignedRoot{}, err
	}
	return ParseRoot(signed)
}

// SignKeyList signs a key list. Only the root key's signature counts.
func (s Signer) SignKeyList(l KeyList) ([]byte, error) { return s.sign(&l) }

// SignHeartbeat signs a heartbeat. Only the current online key's signature counts.
func (s Signer) SignHeartbeat(h Heartbeat) ([]byte, error) { return s.sign(&h) }

// SignMirrors signs a mirror list. Only the current online key's signature counts.
func (s Signer) SignMirrors(l MirrorList) ([]byte, error) { return s.sign(&l) }

func (s Signer) sign(d document) ([]byte, error) {
	if err := d.Validate(); err != nil {
		return nil, fmt.Errorf("sign %s note: %w", d.kind().name, err)
	}
	signed, err := note.Sign(&note.Note{Text: encode(d)}, s.key)
	if err != nil {
		return nil, err
	}
	return signed, checkSize(signed, d.kind())
}
