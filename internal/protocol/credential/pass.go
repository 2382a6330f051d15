package credential

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"time"
)

// A Pass shows any server whose request it is, with no TLS. Whoever sees one can use it until it lapses, so it must
// earn no more than a place in a queue. It is a public key, a day, and the key's signature of that day.
type Pass [ed25519.PublicKeySize + 4 + ed25519.SignatureSize]byte

const (
	passContext = "slipway pass v1\x00"
	// A pass holds from the day before its own to the day after, which allows for wrong clocks.
	passSlack = 1
)

func dayOf(t time.Time) uint32 { return uint32(t.Unix() / (24 * 60 * 60)) }

// Pass returns the credential's pass for a time.
func (c *Credential) Pass(now time.Time) (p Pass) {
	day := binary.BigEndian.AppendUint32(nil, dayOf(now))
	key, signature := c.Sign(append([]byte(passContext), day...))
	copy(p[:], key)
	copy(p[len(key):], append(day, signature...))
	return p
}

// ParsePass reads what [Pass.String] returned.
func ParsePass(text string) (p Pass, ok bool) {
	if len(text) != base64.RawURLEncoding.EncodedLen(len(p)) {
		return p, false
	}
	_, err := base64.RawURLEncoding.Decode(p[:], []byte(text))
	return p, err == nil
}

func (p Pass) String() string { return base64.RawURLEncoding.EncodeToString(p[:]) }

func (p Pass) fields() (key, day, signature []byte) {
	return p[:ed25519.PublicKeySize], p[ed25519.PublicKeySize:][:4], p[len(p)-ed25519.SignatureSize:]
}

// Key returns the [Identity.Key] that the pass names.
func (p Pass) Key() string {
	key, _, _ := p.fields()
	return hex.EncodeToString(key)
}

// HoldsAt reports whether a time is near enough to the pass's day.
func (p Pass) HoldsAt(now time.Time) bool {
	_, day, _ := p.fields()
	age := int64(dayOf(now)) - int64(binary.BigEndian.Uint32(day))
	return -passSlack <= age && age <= passSlack
}

// IsSigned reports whether its key made it.
func (p Pass) IsSigned() bool {
	key, day, signature := p.fields()
	return ed25519.Verify(key, append([]byte(passContext), day...), signature)
}
