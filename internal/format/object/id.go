// Package object defines the immutable, hash-named pieces that everything in a
// tree is made of, how they are framed on disk and on the wire, and how files
// are cut into them.
//
// An ID always covers plain bytes, so an object keeps its name under any codec.
package object

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// ID is the SHA-256 of an object's plain bytes.
type ID [sha256.Size]byte

// Sum returns the ID of plain.
func Sum(plain []byte) ID { return sha256.Sum256(plain) }

// ParseID reads the 64 lower-case hex digits that String writes.
func ParseID(text string) (ID, error) {
	var id ID
	if len(text) == hex.EncodedLen(len(id)) {
		if _, err := hex.Decode(id[:], []byte(text)); err == nil && id.String() == text {
			return id, nil
		}
	}
	return ID{}, fmt.Errorf("%.80q is not a SHA-256 in lower-case hex", text)
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// IsZero reports whether id is the zero value, which names no object.
func (id ID) IsZero() bool { return id == ID{} }

// MarshalText writes what String does.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads what ParseID does.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Hint is the start of an ID, by which a mirror tells others what it has received.
// Two objects may share one, which at worst costs a request for one that is missing.
type Hint [4]byte

// Hint returns the ID's hint.
func (id ID) Hint() Hint { return Hint(id[:]) }
