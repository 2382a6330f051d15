package host

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// Ports are the settings that say where a server listens, and how it comes by a certificate.
type Ports struct {
	// Listen speaks HTTP, unless there is a certificate and no TLSListen.
	Listen    Address `toml:"listen"`
	TLSListen Address `toml:"tls_listen"`
	TLSCert   string  `toml:"tls_cert"`
	TLSKey    string  `toml:"tls_key"`
	// ACME gets and renews certificates with no work. It is off by default because it accepts an authority's terms,
	// and makes the server's names public. Turn it on where port 80 or 443 can be reached. See journal/host.md.
	ACME bool `toml:"acme"`
	// ACMEDomains default to the name in the advertised URL, and ACMEDirectory to Let's Encrypt's.
	ACMEDomains   []string `toml:"acme_domain"`
	ACMEDirectory string   `toml:"acme_directory"`
	ACMEEmail     string   `toml:"acme_email"`
}

// HasTLS reports whether any port speaks HTTPS.
func (p Ports) HasTLS() bool { return p.TLSCert != "" || p.ACME }

// StartFrom makes relative paths start from a config file's folder.
func (p *Ports) StartFrom(configFile string) {
	for _, path := range []*string{&p.TLSCert, &p.TLSKey} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(configFile), *path)
		}
	}
}

func (p Ports) check() error {
	switch {
	case p.Listen == "" && p.TLSListen == "":
		return fail.As(fail.ErrUsage, "give --listen ADDR, such as :8080")
	case p.Listen == p.TLSListen && !strings.HasSuffix(string(p.Listen), ":0"):
		return fail.As(fail.ErrUsage, "--listen and --tls-listen are both %s: give them different ports, such as :80 and :443", p.Listen)
	case (p.TLSCert == "") != (p.TLSKey == ""):
		return fail.As(fail.ErrUsage, "give both --tls-cert and --tls-key, or neither")
	case p.ACME && p.TLSCert != "":
		return fail.As(fail.ErrUsage, "give --acme or --tls-cert, not both")
	case p.ACME && p.TLSListen == "":
		return fail.As(fail.ErrUsage, "--acme needs a port for HTTPS: add --tls-listen :443")
	case p.TLSListen != "" && !p.HasTLS():
		return fail.As(fail.ErrUsage, "--tls-listen needs a certificate: add --acme, or --tls-cert and --tls-key")
	case !p.ACME && (len(p.ACMEDomains) > 0 || p.ACMEDirectory+p.ACMEEmail != ""):
		return fail.As(fail.ErrUsage, "--acme-domain, --acme-directory and --acme-email do nothing alone: add --acme")
	case p.ACMEDirectory != "" && !strings.HasPrefix(p.ACMEDirectory, "https://"):
		return fail.As(fail.ErrUsage, "--acme-directory must be an https:// URL, not %q", p.ACMEDirectory)
	}
	return nil
}

// domains returns the names for which ACME is to get certificates.
func (p Ports) domains(advertised string) (names []string, _ error) {
	given := p.ACMEDomains
	if public, err := url.Parse(advertised); len(given) == 0 && err == nil && public.Host != "" {
		given = []string{public.Hostname()}
	}
	if len(given) == 0 {
		return nil, fail.As(fail.ErrUsage, "--acme needs the server's public name: add --acme-domain NAME, such as mirror.example.org")
	}
	for _, name := range given {
		name = canonical(name)
		if _, err := netip.ParseAddr(name); err == nil || !strings.Contains(name, ".") || strings.Trim(name, nameBytes) != "" {
			return nil, fail.As(fail.ErrUsage, "--acme can't get a certificate for %q: give --acme-domain a DNS name in ASCII, such as mirror.example.org", name)
		}
		names = append(names, name)
	}
	return names, nil
}

const nameBytes = "abcdefghijklmnopqrstuvwxyz0123456789-."

func canonical(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// Address is a place to listen, as HOST:PORT or :PORT.
type Address string

// Set parses an address.
func (a *Address) Set(text string) error {
	_, port, _ := net.SplitHostPort(text)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%q is not an address: write it like :8080, 127.0.0.1:8080 or [::1]:8080", text)
	}
	*a = Address(text)
	return nil
}

func (a Address) String() string { return string(a) }

// Type names the flag's argument in help.
func (Address) Type() string { return "address" }

// UnmarshalText reads what Set does.
func (a *Address) UnmarshalText(text []byte) error { return a.Set(string(text)) }
