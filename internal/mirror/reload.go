package mirror

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"reflect"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/serve"
)

// defaultDrain leaves a stop within the 10 s that container runtimes allow.
const defaultDrain = 5 * time.Second

// tuning reads the certificate, if the mirror is to serve with one.
func (c Config) tuning() (serve.Tuning, error) {
	t := serve.Tuning{UploadLimit: c.UploadLimit, Drain: cmp.Or(time.Duration(c.Drain), defaultDrain)}
	if c.TLSCert == "" || c.Once {
		return t, nil
	}
	certificate, err := loadCertificate(c.TLSCert, c.TLSKey)
	if err != nil {
		return t, fail.As(fail.ErrUsage, "--tls-cert and --tls-key must name a PEM certificate chain and its key: %w", err)
	}
	t.Certificate = &certificate
	return t, nil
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

// Reload gives a serving mirror new limits, and has it read its certificate again. The outcome is logged.
func (m *Mirror) Reload(ctx context.Context, c Config) {
	select {
	case m.reloads <- c:
	case <-ctx.Done():
	}
}

func (m *Mirror) applyReloads(ctx context.Context) {
	for {
		select {
		case c := <-m.reloads:
			if err := m.reload(c); err != nil {
				m.log.Warn("the settings were not reloaded", "cause", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// reload changes nothing if it fails.
func (m *Mirror) reload(c Config) error {
	if err := c.Validate(); err != nil {
		return err
	}
	if (c.TLSCert == "") != (m.config.TLSCert == "") {
		return errors.New("turning HTTPS on or off takes a restart")
	}
	tuning, err := c.tuning()
	if err != nil {
		return err
	}
	m.server.Tune(tuning)
	m.sources.transport.SetLimit(c.DownloadLimit)
	m.sources.pool.SetLimit(c.DownloadLimit)
	m.store.SetDiskLimit(c.DiskLimit)
	m.log.Info("reloaded the limits and any certificate")
	if !reflect.DeepEqual(c.fixed(), m.config.fixed()) {
		m.log.Warn("other settings have changed too, and take a restart")
	}
	return nil
}

// fixed returns the settings that a reload leaves alone.
func (c Config) fixed() Config {
	c.UploadLimit, c.DownloadLimit, c.DiskLimit, c.Drain = 0, 0, 0, 0
	c.TLSCert, c.TLSKey = "", ""
	return c
}
