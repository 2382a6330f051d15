package credential

import (
	"encoding/pem"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/harborline/slipway/internal/format/trust"
)

func TestFindSecret(t *testing.T) {
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	signingKey := func(name string) string {
		secret, _, err := trust.GenerateKey(name)
		if err != nil {
			t.Fatal(err)
		}
		return secret + "\n"
	}
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)
	savings := map[string]func(string) string{
		"as written":        func(s string) string { return s },
		"in Notepad":        func(s string) string { return "\ufeff" + strings.ReplaceAll(s, "\n", "\r\n") },
		"as UTF-16":         func(s string) string { s, _ = utf16.NewEncoder().String(s); return s },
		"in YAML":           func(s string) string { return "key: |\n  " + strings.ReplaceAll(s, "\n", "\n  ") },
		"in JSON":           func(s string) string { return `{"key": ` + strconv.Quote(s) + "}" },
		"in PHP's JSON":     func(s string) string { return strings.ReplaceAll(strconv.Quote(s), "/", `\/`) },
		"added by a diff":   func(s string) string { return "@@\n+" + strings.ReplaceAll(s, "\n", "\n-old\n+") },
		"removed by a diff": func(s string) string { return "@@\n-" + strings.ReplaceAll(s, "\n", "\n+new\n-") },
		"in a tar":          func(s string) string { return strings.Repeat("\x00", 512) + s + "\x00" },
	}
	otherPair := pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: []byte("somebody else's")})
	otherPair = append(otherPair, pem.EncodeToMemory(&pem.Block{Type: secretBlock, Bytes: []byte("test key")})...)
	for text, want := range map[string]string{
		authority.Encode():                             "credential",
		signingKey("harborline-root"):                  "signing key",
		signingKey("a b-online-12"):                    "signing key",
		signingKey(strings.Repeat("n", 70) + "-root"):  "signing key",
		signingKey("sum.example.org"):                  "",
		authority.CertificatePEM():                     "",
		string(otherPair):                              "",
		authority.CertificatePEM() + string(otherPair): "",
	} {
		for how, save := range savings {
			if got := FindSecret([]byte(save(text))); got != want {
				t.Errorf("%.40q %s: got %q, want %q", text, how, got, want)
			}
		}
	}
}
