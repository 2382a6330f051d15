// Package pgp tells what can be told of an OpenPGP signature without its key.
package pgp

import (
	"bytes"
	"io"
	"slices"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/clearsign"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// A Signature is one key's.
type Signature struct{ packet *packet.Signature }

// Detached returns those in a file, as far as it can be read.
func Detached(file []byte) (_ []Signature, armored bool) {
	if block, err := armor.Decode(bytes.NewReader(file)); err == nil {
		return signaturesIn(block.Body), true
	}
	return signaturesIn(bytes.NewReader(file)), false
}

func signaturesIn(packets io.Reader) (all []Signature) {
	for {
		next, _ := packet.Read(packets)
		parsed, isSignature := next.(*packet.Signature)
		if !isSignature {
			return all
		}
		all = append(all, Signature{parsed})
	}
}

// MaySign goes by the first 16 bits of the signed hash, which a signature holds in the clear.
func (s Signature) MaySign(text io.Reader) bool {
	if !s.packet.Hash.Available() {
		return false
	}
	h, err := s.packet.PrepareVerify()
	if err != nil {
		return false
	}
	if _, err := io.Copy(h, text); err != nil {
		return false
	}
	h.Write(s.packet.HashSuffix)
	return bytes.HasPrefix(h.Sum(nil), s.packet.HashTag[:])
}

func (s Signature) hasKeyOf(other Signature) bool {
	return s.packet.IssuerKeyId != nil && other.packet.IssuerKeyId != nil && *s.packet.IssuerKeyId == *other.packet.IssuerKeyId
}

// CanStandIn reports whether a text and its detached signatures, in armor, say what a clear-signed file does, under each of its keys.
func CanStandIn(text, detached, clearSigned []byte) bool {
	block, _ := clearsign.Decode(clearSigned)
	others, armored := Detached(detached)
	// Clear signing drops the spaces that end a line.
	if block == nil || !armored || !slices.EqualFunc(bytes.Fields(block.Plaintext), bytes.Fields(text), bytes.Equal) {
		return false
	}
	own := signaturesIn(block.ArmoredSignature.Body)
	for _, s := range own {
		if !slices.ContainsFunc(others, func(other Signature) bool { return other.hasKeyOf(s) && other.MaySign(bytes.NewReader(text)) }) {
			return false
		}
	}
	return len(own) > 0
}
