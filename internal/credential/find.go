package credential

import (
	"bytes"
	"encoding/base64"
	"io"
	"regexp"

	"github.com/harborline/slipway/internal/config"
)

var (
	// signingKey is a root or online key. Other programs' keys have the same form,
	// but not these names; a name of 64 bytes may have lost its ending.
	signingKey = regexp.MustCompile(`PRIVATE\+KEY\+(?:[\w./-]*-(?:root|online-\d+)|[\w./-]{64})\+[0-9a-f]{8}\+[A-Za-z0-9+/]{44}`)
	// keyPair is a certificate and then a private key, however they are indented or quoted.
	keyPair = regexp.MustCompile(`-----BEGIN ` + certificateBlock + `-----([^-]+)-----END ` + certificateBlock + `-----[^-]*-----BEGIN ` + secretBlock + `-----`)
	// notBase64 matches what a file's syntax has put between the lines of a PEM block.
	notBase64 = regexp.MustCompile(`\\[rn]|[^A-Za-z0-9+/=]`)
)

// FindSecret names the kind of Slipway secret that some text holds, or returns
// "". An origin node's config holds a credential, and so is found too.
func FindSecret(text []byte) string {
	if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) { // UTF-16
		text, _ = io.ReadAll(config.Text(bytes.NewReader(text))) // what isn't UTF-16 is replaced
	}
	if !bytes.Contains(text, []byte("PRIVATE")) {
		return ""
	}
	if signingKey.Match(text) {
		return "signing key"
	}
	for _, pair := range keyPair.FindAllSubmatch(text, -1) {
		certificate, _ := base64.StdEncoding.AppendDecode(nil, notBase64.ReplaceAll(pair[1], nil))
		if bytes.Contains(certificate, []byte(format)) {
			return "credential"
		}
	}
	return ""
}
