// Package host owns the ports and certificates of a mirror, a cache or a redirector. They see one listener,
// whose connections say whether they need TLS, so HTTP and HTTPS share one set of limits. See journal/host.md.
//
// Invariants:
//   - Settings and certificate files are checked before a role opens its data, and ports are bound after.
//   - A reload that fails changes nothing.
//   - No client's handshake makes the host talk to a certificate authority, or waits for one.
package host

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/fail"
)

// Config describes a host.
type Config struct {
	Ports
	// Advertise is the server's public URL, if it has one.
	Advertise string
	// Peers are the URLs of other servers under the same DNS name. An authority's challenge may reach any of them.
	Peers  []string
	Logger *slog.Logger
}

// A Host has checked its settings, and read any certificate.
type Host struct {
	config      Config
	domains     []string                        // for ACME
	certificate atomic.Pointer[tls.Certificate] // from files

	reloadProblem atomic.Pointer[string]
}

// New returns a host that doesn't listen yet.
func New(c Config) (_ *Host, err error) {
	if err := c.check(); err != nil {
		return nil, err
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	h := &Host{config: c}
	if c.ACME {
		if h.domains, err = c.domains(c.Advertise); err != nil {
			return nil, err
		}
	}
	return h, h.readCertificate(c.Ports)
}

// Reload reads the certificate again, from the files that p names. New connections get it.
func (h *Host) Reload(p Ports) error {
	if err := p.check(); err != nil {
		return err
	}
	if (p.TLSCert == "") != (h.config.TLSCert == "") {
		return errors.New("turning HTTPS on or off takes a restart")
	}
	if err := h.readCertificate(p); err != nil {
		return err
	}
	p.TLSCert, p.TLSKey = h.config.TLSCert, h.config.TLSKey
	if !reflect.DeepEqual(p, h.config.Ports) {
		h.config.Logger.Warn("the ports or ACME's settings have changed, and take a restart")
	}
	return nil
}

// NoteReload takes the outcome of reading the server's settings again. A failure is a problem until one succeeds.
// Its cause is only logged, since it may quote a file that isn't public.
func (h *Host) NoteReload(err error) {
	if err == nil {
		h.reloadProblem.Store(nil)
		return
	}
	const problem = "the settings were not reloaded"
	h.config.Logger.Warn(problem, "cause", err)
	h.reloadProblem.Store(new(problem + ", so the earlier ones are in force, and a restart may fail: the log says why"))
}

func (h *Host) readCertificate(p Ports) error {
	if p.TLSCert == "" {
		return nil
	}
	certificate, err := loadCertificate(p.TLSCert, p.TLSKey)
	if err != nil {
		return fail.As(fail.ErrUsage, "--tls-cert and --tls-key must name a PEM certificate chain and its key: %w", err)
	}
	h.certificate.Store(&certificate)
	return nil
}

func loadCertificate(chainFile, keyFile string) (tls.Certificate, error) {
	chain, err := os.ReadFile(chainFile)
	key, keyErr := os.ReadFile(keyFile)
	if err := cmp.Or(err, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(chain, key) // which skips what it can't decode
	if err != nil {
		return certificate, err
	}
	if len(certificate.Certificate) < bytes.Count(chain, []byte("-----BEGIN CERTIFICATE-----")) {
		return certificate, fmt.Errorf("a certificate in %s is cut short or malformed", chainFile)
	}
	return certificate, nil
}
