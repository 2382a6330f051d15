package conns

import (
	"crypto/tls"
	"errors"
	"sync/atomic"

	"github.com/harborline/slipway/internal/serve/uplink"
)

const useHTTPS = "HTTP/1.0 400 Bad Request\r\nContent-Length: 23\r\n\r\nthis port speaks HTTPS\n"

// SetCertificate replaces the certificate of a port that has one, for new connections.
func (p *Port) SetCertificate(c *tls.Certificate) { p.certificate.Store(c) }

func (p *Port) tlsConfig() *tls.Config {
	return &tls.Config{
		NextProtos:     []string{"http/1.1", "http/1.0"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return p.certificate.Load(), nil },
	}
}

// isPlainHTTP reports whether a read failed because the client doesn't speak TLS at all.
func isPlainHTTP(err error) bool {
	header, ok := errors.AsType[tls.RecordHeaderError](err)
	return ok && header.Conn != nil
}

// underTLS is a flow as TLS uses it.
type underTLS struct {
	*uplink.Flow
	closing *atomic.Bool
}

// Write gives the alert that ends a connection one try, since whoever closes it can't wait.
func (u underTLS) Write(p []byte) (int, error) {
	if u.closing.Load() {
		return u.TryWrite(p)
	}
	return u.Flow.Write(p)
}
