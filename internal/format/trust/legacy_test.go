package trust

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var sampleNames = Names{From: 3, To: 7, Landed: []Named{{[NameSize]byte{1}, 7, true}, {[NameSize]byte{2}, 0, false}}}

func TestARootKeepsItsNamesAndItsIdentity(t *testing.T) {
	_, online, chain := newRepository(t)
	signed := must(online.SignRootWith(sampleRoot, sampleNames))
	opened := must(chain.OpenRoot(signed.Note))
	names, _ := opened.Names()
	if diff := cmp.Diff(sampleNames, names); diff != "" {
		t.Error(diff)
	}
	if opened.ID() != sampleRoot.ID() || !bytes.Equal(opened.Note, signed.Note) {
		t.Errorf("it became %s", opened.Note)
	}
}

func TestNamesThatTheRootsKeyDidNotSignForItAreDropped(t *testing.T) {
	_, online, chain := newRepository(t)
	bare := must(online.SignRoot(sampleRoot)).Note
	lineOf := func(s Signer, r Root) []byte {
		return must(s.SignRootWith(r, sampleNames)).Note[len(must(s.SignRoot(r)).Note):]
	}
	other := sampleRoot
	other.Message = "another history"
	altered := lineOf(online, sampleRoot)
	altered[len("— "+namesLine+" ")+8] = 'B'
	for name, line := range map[string][]byte{
		"none":           nil,
		"another key's":  lineOf(newSigner(t, "other"), sampleRoot),
		"another root's": lineOf(online, other),
		"altered":        altered,
		"short":          withNamesLine(nil, make([]byte, 8)),
	} {
		opened := must(chain.OpenRoot(slices.Concat(bare, line)))
		if _, found := opened.Names(); found || !bytes.Equal(opened.Note, bare) {
			t.Errorf("%s: it kept %s", name, opened.Note)
		}
	}
}

// SignRootWith signs as release 0.5.0 did.
func (s Signer) SignRootWith(r Root, names Names) (SignedRoot, error) {
	signed, err := s.SignRoot(r)
	if err != nil || len(names.Landed) == 0 {
		return signed, err
	}
	body := binary.AppendUvarint(nil, r.Version-names.From)
	for _, named := range names.Landed {
		place := 2 * (r.Version - named.Version)
		if named.Made {
			place++
		}
		body = append(binary.AppendUvarint(body, place), named.Digest[:]...)
	}
	signature, err := s.key.Sign(namesMessage(encode(&r), body))
	if err != nil {
		return SignedRoot{}, err
	}
	signed.Note = withNamesLine(signed.Note, slices.Concat(body, signature))
	return signed, checkSize(signed.Note, r.kind())
}
