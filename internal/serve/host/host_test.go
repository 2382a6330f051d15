package host

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestBadSettingsAreRefusedWithWhatToDo(t *testing.T) {
	for want, p := range map[string]Ports{
		"give --listen":             {},
		"different ports":           {Listen: ":1", TLSListen: ":1"},
		"give both":                 {Listen: ":1", TLSCert: "cert.pem"},
		"must name a PEM":           {Listen: ":1", TLSCert: "host.go", TLSKey: "host.go"},
		"not both":                  {TLSListen: ":1", TLSCert: "cert.pem", TLSKey: "key.pem", ACME: true},
		"add --tls-listen":          {Listen: ":1", ACME: true},
		"needs a certificate":       {TLSListen: ":1"},
		"do nothing alone":          {Listen: ":1", ACMEEmail: "admin@example.org"},
		"must be an https://":       {TLSListen: ":1", ACME: true, ACMEDirectory: "http://127.0.0.1"},
		"add --acme-domain":         {TLSListen: ":1", ACME: true},
		`for "192.0.2.1"`:           {TLSListen: ":1", ACME: true, ACMEDomains: []string{"192.0.2.1"}},
		`for "*.example.org"`:       {TLSListen: ":1", ACME: true, ACMEDomains: []string{"*.example.org"}},
		`for "https://example.org"`: {TLSListen: ":1", ACME: true, ACMEDomains: []string{"https://example.org"}},
	} {
		if _, err := New(Config{Ports: p}); !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v; want %q", p, err, want)
		}
	}
}

func TestTheAdvertisedNameIsTheDefaultDomain(t *testing.T) {
	got, err := Ports{}.domains("https://Mirror.Example.org.:8443/pub")
	if !slices.Equal(got, []string{"mirror.example.org"}) || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAPortThatIsTakenFailsTheStartBeforeAnyOrder(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	address := taken.Addr().String()
	h, err := New(Config{Ports: Ports{
		Listen: "127.0.0.1:0", TLSListen: Address(address), ACME: true, ACMEDomains: []string{"mirror.test"}, ACMEDirectory: "https://" + address,
	}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := h.Listen(t.TempDir()); err == nil || !strings.Contains(err.Error(), address) {
		t.Errorf("got %v", err)
	}
}
