package trust

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"golang.org/x/mod/sumdb/note"
)

// Release 0.5.0 put the latest ids in a line of each root's note that has the form of a signature.
// Checkpoints have them now. The line is only read, for a recovery from mirrors that have no checkpoint.

const (
	namesLine    = "slipway-ids"
	namesHeading = "slipway ids v1\n"
)

// NameSize is the length of a name's digest.
const NameSize = 15

// Names are the latest named publishes that had landed when a root was signed.
type Names struct {
	// Any version from From to To, which is the root's, that Landed lacks was made with no name.
	From, To uint64
	Landed   []Named
}

// Named is a publish that landed under a name.
type Named struct {
	Digest  [NameSize]byte
	Version uint64
	Made    bool // or else it changed nothing, and Version was the head
}

// Names returns those that the root's note has, if any.
func (r SignedRoot) Names() (names Names, found bool) {
	opened, err := parse(r.Note, new(Root), nil)
	if err != nil {
		return Names{}, false
	}
	body, _ := findNamesLine(opened)
	back, n := binary.Uvarint(body)
	if n <= 0 || back >= r.Version {
		return Names{}, false
	}
	names = Names{From: r.Version - back, To: r.Version}
	for body = body[n:]; len(body) > 0; body = body[n+NameSize:] {
		var place uint64
		place, n = binary.Uvarint(body)
		if n <= 0 || len(body) < n+NameSize || place/2 > r.Version {
			return Names{}, false
		}
		names.Landed = append(names.Landed, Named{[NameSize]byte(body[n:]), r.Version - place/2, place%2 == 1})
	}
	return names, true
}

// keepNames adds the opened note's names to what is kept of it, if the key signed them.
func keepNames(kept []byte, opened *note.Note, key note.Verifier) []byte {
	body, signature := findNamesLine(opened)
	if len(body) == 0 || !key.Verify(namesMessage(opened.Text, body), signature) {
		return kept
	}
	return withNamesLine(kept, slices.Concat(body, signature))
}

func findNamesLine(opened *note.Note) (body, signature []byte) {
	for _, line := range opened.UnverifiedSigs {
		data, _ := base64.StdEncoding.DecodeString(line.Base64) // the note package has checked it
		if end := len(data) - ed25519.SignatureSize; line.Name == namesLine && end > 0 {
			return data[:end], data[end:]
		}
	}
	return nil, nil
}

func withNamesLine(signed, data []byte) []byte {
	return slices.Concat(signed, []byte("— "+namesLine+" "+base64.StdEncoding.EncodeToString(data)+"\n"))
}

// namesMessage is what the line's signature covers. Its heading is no note's.
func namesMessage(rootText string, body []byte) []byte {
	return slices.Concat([]byte(namesHeading+rootText), body)
}
