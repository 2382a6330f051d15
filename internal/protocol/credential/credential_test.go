package credential

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// greet connects with the given settings and returns whom the server saw.
func greet(server, client *tls.Config) (string, error) {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, Peer(*r.TLS)) }))
	s.TLS, s.Config.ErrorLog = server, log.New(io.Discard, "", 0)
	s.StartTLS()
	defer s.Close()
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: client, DisableKeepAlives: true}}).Get(s.URL)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	seen, err := io.ReadAll(response.Body)
	return string(seen), err
}

func TestWhoMayConnect(t *testing.T) {
	admin, otherAdmin := must(NewAuthority()), must(NewAuthority())
	authority := admin.CertificatePEM()
	publisher := must(admin.Issue(Publisher, "build <1>"))
	origin := must(must(admin.Issue(Origin, "0")).ServerTLS(authority))

	for _, user := range []*Credential{admin, publisher, must(admin.Issue(Origin, "1"))} {
		client := must(user.ClientTLS(WithoutNode(authority, "1")))
		client.Time = func() time.Time { return time.Unix(-1e9, 0) }
		if seen, err := greet(origin, client); err != nil || seen != fmt.Sprint(user.Identity) {
			t.Errorf("%s was seen as %q, %v", user, seen, err)
		}
	}

	if _, err := otherAdmin.ClientTLS(authority); !errors.Is(err, ErrStranger) {
		t.Errorf("another repository's key: %v", err)
	}
	client := must(publisher.ClientTLS(authority))
	otherOrigin := must(must(otherAdmin.Issue(Origin, "0")).ServerTLS(otherAdmin.CertificatePEM()))
	presenting := func(certificates []tls.Certificate) *tls.Config {
		c := client.Clone()
		c.Certificates = certificates
		return c
	}
	selfMade := must(issue(publisher, Origin, "0"))
	for name, ends := range map[string][2]*tls.Config{
		"a server that is a mirror":      {must(must(admin.Issue(Mirror, "m")).ServerTLS(authority)), client},
		"a server that was removed":      {origin, must(publisher.ClientTLS(WithoutNode(WithoutNode(authority, "7"), "0")))},
		"another repository's server":    {otherOrigin, client},
		"another repository's client":    {origin, presenting(otherOrigin.Certificates)},
		"a client with no credential":    {origin, presenting(nil)},
		"a certificate a publisher made": {origin, presenting([]tls.Certificate{{Certificate: [][]byte{selfMade.certificate.Raw, publisher.certificate.Raw}, PrivateKey: selfMade.secret}})},
	} {
		if seen, err := greet(ends[0], ends[1]); err == nil {
			t.Errorf("%s: connected as %s", name, seen)
		}
	}
}

func TestKeyFiles(t *testing.T) {
	admin := must(NewAuthority())
	path := filepath.Join(t.TempDir(), "admin.key")
	if err := admin.Save(path); err != nil {
		t.Fatal(err)
	}
	if mode := must(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("mode %v", mode)
	}
	if err := os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(admin.Encode(), "\n", "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := must(Load(path)); got.Encode() != admin.Encode() || got.Identity != admin.Identity {
		t.Errorf("read back as %s", got)
	}
	otherKey := strings.SplitAfter(must(NewAuthority()).Encode(), "END CERTIFICATE-----\n")[1]
	for _, text := range []string{"", admin.CertificatePEM(), otherKey, admin.CertificatePEM() + otherKey} {
		if _, err := Parse(text); err == nil {
			t.Errorf("parsed %q", text)
		}
	}
}

func TestIssueRefuses(t *testing.T) {
	admin := must(NewAuthority())
	for _, name := range []string{"", " x", "a\nb", "\x1b[2J", "\xff", strings.Repeat("x", MaxName+1)} {
		if _, err := admin.Issue(Mirror, name); err == nil {
			t.Errorf("issued %q", name)
		}
	}
	if _, err := must(admin.Issue(Publisher, "p")).Issue(Mirror, "m"); err == nil {
		t.Error("a publisher issued a credential")
	}
}
