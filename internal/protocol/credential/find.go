package credential

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"io"
	"regexp"
	"slices"

	"github.com/harborline/slipway/internal/base/config"
)

var (
	// signingKey is a root or online key. Other programs' keys have the same form,
	// but not these names; a name of 64 bytes may have lost its ending.
	signingKey = regexp.MustCompile(`PRIVATE\+KEY\+(?:[\w./-]*-(?:root|online-\d+)|[\w./-]{64})\+[0-9a-f]{8}\+[A-Za-z0-9+/]{44}`)
	// pemBlock is a certificate or a private key, however it is indented or quoted.
	pemBlock = regexp.MustCompile(`-----BEGIN (` + certificateBlock + `|` + secretBlock + `)-----([^-]+)-----END `)
	// notBase64 matches what a file's syntax has put between the lines of a PEM block.
	notBase64 = regexp.MustCompile(`\\[rn]|[^A-Za-z0-9+/=]`)
)

// FindSecret names the kind of Slipway secret that some text holds, or returns
// "". A credential is a certificate and its private key, in either order. An origin
// node's config holds one, and so is found too.
func FindSecret(text []byte) string {
	if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) { // UTF-16
		text, _ = io.ReadAll(config.Text(bytes.NewReader(text))) // what isn't UTF-16 is replaced
	}
	return cmp.Or(findPlainSecret(text), findEncodedSecret(text))
}

func findPlainSecret(text []byte) string {
	if !bytes.Contains(text, []byte("PRIVATE")) {
		return ""
	}
	if signingKey.Match(bytes.ReplaceAll(text, []byte(`\/`), []byte("/"))) { // as JSON may have it
		return "signing key"
	}
	if holdsCredential(text) || holdsCredential(sideOfDiff(text, '+', '-')) || holdsCredential(sideOfDiff(text, '-', '+')) {
		return "credential"
	}
	return ""
}

// sideOfDiff takes text for a unified diff, and returns the lines of one side without their marks.
func sideOfDiff(text []byte, mark, otherMark byte) (side []byte) {
	if !bytes.Contains(text, []byte("-----BEGIN ")) {
		return nil
	}
	for line := range bytes.Lines(text) {
		if line[0] != otherMark {
			side = append(side, bytes.TrimPrefix(line, []byte{mark})...)
		}
	}
	return side
}

func holdsCredential(text []byte) bool {
	var certificates, publicKeys [][]byte
	for _, block := range pemBlock.FindAllSubmatch(text, -1) {
		der, _ := base64.StdEncoding.AppendDecode(nil, notBase64.ReplaceAll(block[2], nil))
		if string(block[1]) == certificateBlock && bytes.Contains(der, []byte(format)) {
			certificates = append(certificates, der)
		} else if parsed, err := x509.ParsePKCS8PrivateKey(der); err == nil {
			if secret, ok := parsed.(ed25519.PrivateKey); ok {
				publicKeys = append(publicKeys, secret[ed25519.SeedSize:])
			}
		}
	}
	certified := bytes.Join(certificates, nil)
	return slices.ContainsFunc(publicKeys, func(key []byte) bool { return bytes.Contains(certified, key) })
}
