package host

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strings"

	"golang.org/x/crypto/acme"

	"github.com/harborline/slipway/internal/serve/conns"
)

// A Listener accepts on all of a host's ports.
type Listener struct {
	ports    []net.Listener
	accepted chan accepted
	host     *Host
	issuer   *issuer // or nil
	open     context.Context
	close    context.CancelFunc
}

type accepted struct {
	net.Conn
	err error
}

// Listen binds the ports. ACME's account and certificates are kept in a subfolder of dir.
func (h *Host) Listen(dir string) (*Listener, error) {
	c := h.config
	l := &Listener{host: h, accepted: make(chan accepted)}
	l.open, l.close = context.WithCancel(context.Background())
	secure := &tls.Config{
		NextProtos:     []string{"http/1.1", "http/1.0"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return h.certificate.Load(), nil },
	}
	if c.ACME {
		l.issuer = newIssuer(c, h.domains, filepath.Join(dir, "acme"))
		secure.NextProtos, secure.GetCertificate = append(secure.NextProtos, acme.ALPNProto), l.issuer.certificateFor
	}
	if c.HasTLS() && c.TLSListen == "" {
		c.Listen, c.TLSListen = "", c.Listen
	}
	for i, address := range []Address{c.Listen, c.TLSListen} {
		if address == "" {
			continue
		}
		port, err := net.Listen("tcp", string(address))
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		if i > 0 {
			port = conns.WithTLS(port, secure)
		}
		l.ports = append(l.ports, port)
	}
	if len(l.ports) > 1 {
		c.Logger.Info("listening for HTTPS", "address", l.ports[1].Addr().String())
		for _, port := range l.ports {
			go l.acceptOn(port)
		}
	}
	if l.issuer != nil {
		l.issuer.start(l.open)
	}
	return l, nil
}

func (l *Listener) acceptOn(port net.Listener) {
	for l.open.Err() == nil {
		socket, err := port.Accept()
		select {
		case l.accepted <- accepted{socket, err}: // the server pauses after an error
		case <-l.open.Done():
			if err == nil {
				_ = socket.Close()
			}
		}
	}
}

// Accept returns the next connection to any port.
func (l *Listener) Accept() (net.Conn, error) {
	if len(l.ports) == 1 {
		return l.ports[0].Accept()
	}
	select {
	case a := <-l.accepted:
		return a.Conn, a.err
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

// Addr is that of the first port.
func (l *Listener) Addr() net.Addr { return l.ports[0].Addr() }

// Close closes every port.
func (l *Listener) Close() (err error) {
	l.close()
	for _, port := range l.ports {
		err = errors.Join(err, port.Close())
	}
	return err
}

// Challenge returns the handler of a URL's path if that belongs to ACME, and otherwise nil. The listener may be nil.
func (l *Listener) Challenge(path string) http.Handler {
	if l == nil || l.issuer == nil || !strings.HasPrefix(path, challengePath) {
		return nil
	}
	return l.issuer
}

// Problems returns a sentence for each certificate that is missing, overdue for renewal or unsaved, and for a reload
// that failed. The listener may be nil.
func (l *Listener) Problems() (problems []string) {
	if l == nil {
		return nil
	}
	if l.issuer != nil {
		problems = l.issuer.problems()
	}
	if problem := l.host.reloadProblem.Load(); problem != nil {
		problems = append(problems, *problem)
	}
	return problems
}
