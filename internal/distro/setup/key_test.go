package setup

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func newKey() (public, secret, fingerprint string) {
	entity := testrepo.Must(openpgp.NewEntity("", "", "archive@example.org", &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA}))
	var publicBytes, secretBytes bytes.Buffer
	testrepo.Must(0, entity.Serialize(&publicBytes))
	testrepo.Must(0, entity.SerializePrivate(&secretBytes, nil))
	return publicBytes.String(), secretBytes.String(), fmt.Sprintf("%X", entity.PrimaryKey.Fingerprint)
}

func armored(packets string) string {
	return testrepo.Must(enarmor([]*bytes.Buffer{bytes.NewBufferString(packets)}))
}

func TestKeysAreReadInAnyUsualForm(t *testing.T) {
	a, _, aPrint := newKey()
	b, _, bPrint := newKey()
	both := armored(a) + armored(b)
	for form, text := range map[string]string{
		"binary":       a + b,
		"one block":    armored(a + b),
		"two blocks":   both,
		"from Windows": "\ufeff" + strings.ReplaceAll(both, "\n", "\r\n"),
		"with prose":   "Our keys:\n" + armored(a) + "\nand\n" + armored(b),
	} {
		key, err := parseKey([]byte(text))
		if err != nil || key.armored != both || !slices.Equal(key.fingerprints, []string{aPrint, bPrint}) {
			t.Errorf("%s: got %v, %v", form, key.fingerprints, err)
		}
	}
}

func TestWhatIsNoPublicKeyIsRefused(t *testing.T) {
	public, secret, _ := newKey()
	for text, want := range map[string]string{
		"":                                "no OpenPGP public key",
		"<html>":                          "no OpenPGP public key",
		public[:len(public)-1]:            "damaged",
		secret:                            "secret key",
		armored(public) + armored(secret): "secret key",
	} {
		if _, err := parseKey([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzKey(f *testing.F) {
	public, secret, _ := newKey()
	for _, seed := range []string{public, secret, armored(public)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		key, err := parseKey(data)
		if err != nil {
			return
		}
		if again, err := parseKey([]byte(key.armored)); err != nil || again.armored != key.armored {
			t.Errorf("what was written doesn't read back: %v", err)
		}
	})
}
