package redact

import (
	"bytes"
	"compress/gzip"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var base64Of = base64.StdEncoding.EncodeToString

// formsOf returns the ways in which people carry a key about.
func formsOf(t *testing.T, seed []byte) map[string]string {
	der, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed))
	if err != nil {
		t.Fatal(err)
	}
	file := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(file)
	zipper.Close()
	return map[string]string{
		"PEM":         string(file),
		"one line":    strings.ReplaceAll(string(file), "\n", `\n`),
		"its end":     base64Of(der)[24:],
		"base64":      base64Of(file),
		"wrapped":     base64Of(file)[:76] + "\n" + base64Of(file)[76:],
		"base64url":   base64.RawURLEncoding.EncodeToString(seed),
		"gzip":        base64Of(zipped.Bytes()),
		"hex":         hex.EncodeToString(seed),
		"escaped":     url.QueryEscape(base64Of(der)),
		"signing key": "PRIVATE+KEY+a.b-root+0123abcd+" + base64Of(append([]byte{1}, seed...)),
	}
}

func TestNoFormOfAKeyIsShown(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	seed := make([]byte, ed25519.SeedSize)
	for range 200 {
		_, _ = random.Read(seed)
		for name, input := range formsOf(t, seed) {
			f := newFilter()
			f.learn(input)
			shown := f.hide(fmt.Sprintf("open %s: %[1]q, %.50[1]q or %s", input, filepath.Join("/work", input)))
			for _, w := range word.FindAllString(input, -1) {
				for i := 0; i+16 <= len(w); i++ {
					if strings.Contains(shown, w[i:i+16]) {
						t.Fatalf("%s: %s", name, shown)
					}
				}
			}
		}
	}
}

func TestAKeyIsHiddenWhereverItCameFrom(t *testing.T) {
	forms := formsOf(t, make([]byte, ed25519.SeedSize))
	for _, name := range []string{"PEM", "base64", "wrapped", "signing key"} {
		if shown := newFilter().hide(forms[name]); strings.Contains(shown, "AAAA") || strings.Contains(shown, "QUFB") {
			t.Errorf("%s: %s", name, shown)
		}
		if !HoldsKey(forms[name]) {
			t.Errorf("%s isn't taken for a key", name)
		}
	}
}

func TestAURLShowsOnlyItsAddress(t *testing.T) {
	for input, want := range map[string]string{
		"http://me:pw@host/path":                     `"http://[hidden]host/path"`,
		`http://me:p@s/s#"w d@host`:                  `"http://[hidden]host"`,
		"https://token@host":                         `"https://[hidden]host"`,
		"me:pw@host:3128":                            `"[hidden]host:3128"`,
		"https://host/p?token=abc":                   `"https://host/p[hidden]"`,
		"['http://a', 'http://x@b', 'http://y:z@c']": `"['http://a', 'http://[hidden]b', 'http://[hidden]c']"`,
	} {
		f := newFilter()
		f.learn(input)
		if got := f.hide(fmt.Sprintf("%q", input)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestOrdinaryInputIsShown(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir("aB3xQz7LmP0wRt5YkN2v", 0o700); err != nil {
		t.Fatal(err)
	}
	for _, input := range []string{
		"/etc/slipway/publisher-releases.key",
		"pool/main/libx/libxml2/libxml2-dev_2.9.14+dfsg-1.3_amd64.deb",
		"releases/42/Everything/x86_64/os/Packages/n/NetworkManager-1.52.0-1.fc42.x86_64.rpm",
		"dists/stable/main/by-hash/SHA256/" + strings.Repeat("3fa9", 16),
		"build-" + strings.Repeat("3fa9", 10),
		"https://mirror.example.org:8443/harborline",
		`! grep -r "BEGIN PRIVATE KEY" .`,
		"aB3xQz7LmP0wRt5YkN2v/missing.key",
		"Fix https://example.org/1: rebuild pool/curl_8.1.deb (thanks @bob)",
		"Use http://mirror:8080, not pool-of-packages, says bob@example.org",
	} {
		f := newFilter()
		f.learn(input)
		if got := f.hide(input); got != input || HoldsKey(input) {
			t.Errorf("%s is shown as %s, or taken for a key", input, got)
		}
	}
}

func TestAPasswordWithASpaceIsHiddenInASentence(t *testing.T) {
	const input = "fetch it from https://bob:open sesame@example.org/"
	f := newFilter()
	f.learn(input)
	if shown := f.hide(input); strings.Contains(shown, "sesame") {
		t.Errorf("it is shown as %q", shown)
	}
}

func TestTheNameInAKeyIsShown(t *testing.T) {
	const (
		secret  = "q7Zk2LwP9xVb4TnR8cYh1JmD6sGf3Ae5q7Zk2LwP9xVb"
		message = "/srv/example-packages lacks the key example-packages-online-1, and has 1000000000000 bytes"
	)
	f := newFilter()
	f.learn("root_key = 'example-packages-root+0123abcd+" + secret + "'\nprevious " + strings.Repeat("0", 64))
	f.learn("PRIVATE+KEY+example-packages-online-1+0123abcd+" + secret)
	if got, want := f.hide(message+": "+secret), message+": "+hidden; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzAKeyIsHiddenInAnySurroundings(f *testing.F) {
	const secret = "q7Zk2LwP9xVb4TnR8cYh1JmD6sGf3Ae5"
	f.Add("key = '", "'\n")
	f.Add("http://u:", "@h?")
	f.Fuzz(func(t *testing.T, before, after string) {
		filter := newFilter()
		filter.learn(before + secret + after)
		if shown := filter.hide(fmt.Sprintf("%q", before+secret+after)); strings.Contains(shown, secret[:pieceSize]) {
			t.Error(shown)
		}
	})
}
