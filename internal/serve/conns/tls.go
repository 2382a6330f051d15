package conns

import (
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"

	"github.com/harborline/slipway/internal/serve/uplink"
)

const useHTTPS = "HTTP/1.0 400 Bad Request\r\nContent-Length: 23\r\n\r\nthis port speaks HTTPS\n"

// WithTLS returns a listener whose connections a [Port] speaks HTTPS on. The port adds TLS itself, above its pacing.
func WithTLS(ln net.Listener, config *tls.Config) net.Listener { return secureListener{ln, config} }

type secureListener struct {
	net.Listener
	config *tls.Config
}

type secureSocket struct {
	net.Conn
	config *tls.Config
}

func (l secureListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return secureSocket{socket, l.config}, nil
}

// IsSecure reports whether the connection speaks HTTPS. It may be nil.
func (c *Conn) IsSecure() bool { return c != nil && c.Conn != net.Conn(c.flow) }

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
