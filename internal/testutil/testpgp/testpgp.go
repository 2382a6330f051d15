// Package testpgp makes OpenPGP signatures for tests.
package testpgp

import (
	"errors"
	"io"
	"strings"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/clearsign"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// A Key is an archive's.
type Key struct{ entity *openpgp.Entity }

// NewKey makes one.
func NewKey() Key {
	entity, err := openpgp.NewEntity("archive", "", "", &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA})
	check(err)
	return Key{entity}
}

// Sign returns a detached signature.
func (k Key) Sign(text string, armored bool) string {
	sign := openpgp.DetachSign
	if armored {
		sign = openpgp.ArmoredDetachSign
	}
	var out strings.Builder
	check(sign(&out, k.entity, strings.NewReader(text), nil))
	return out.String()
}

// ClearSign returns the text with its signature.
func (k Key) ClearSign(text string) string {
	var out strings.Builder
	w, err := clearsign.Encode(&out, k.entity.PrivateKey, nil)
	check(err)
	_, err = io.WriteString(w, text)
	check(errors.Join(err, w.Close()))
	return out.String()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
