package host

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"github.com/harborline/slipway/internal/base/delay"
)

const (
	challengePath = "/.well-known/acme-challenge/"
	// A failed order is tried again after a time that doubles from firstRetry to longestRetry.
	// autocert remembers a failure for a minute, and Let's Encrypt allows five an hour.
	firstRetry   = 2 * time.Minute
	longestRetry = time.Hour
	// lookEvery is how soon a certificate that autocert has renewed is put to use.
	lookEvery = time.Minute

	// fromPeer marks a challenge that has been passed on once.
	fromPeer     = "Slipway-Peer"
	peerPatience = 3 * time.Second
	maxAnswer    = 1 << 10
	// peerQuestions bounds the challenges being passed on, since anybody can send one.
	peerQuestions = 16
)

// An issuer keeps a certificate for each of a host's names.
type issuer struct {
	manager    *autocert.Manager
	files      *files
	challenges http.Handler
	names      []*name
	peers      []string
	asking     chan struct{}
	logger     *slog.Logger
}

type name struct {
	domain      string
	certificate atomic.Pointer[tls.Certificate]
	failure     atomic.Pointer[error] // of the last order, until there is a certificate
}

func newIssuer(c Config, domains []string, dir string) *issuer {
	files := newFiles(dir)
	i := &issuer{files: files, peers: c.Peers, asking: make(chan struct{}, peerQuestions), logger: c.Logger, manager: &autocert.Manager{
		Prompt: autocert.AcceptTOS, Cache: files, Email: c.ACMEEmail, Client: &acme.Client{DirectoryURL: c.ACMEDirectory},
	}}
	if c.Listen != "" {
		i.challenges = i.manager.HTTPHandler(nil) // which also has it try http-01 when tls-alpn-01 fails
	}
	for _, domain := range domains {
		i.names = append(i.names, &name{domain: domain})
	}
	return i
}

// start keeps the certificates current until ctx ends.
func (i *issuer) start(ctx context.Context) {
	for _, n := range i.names {
		go i.keep(ctx, n)
	}
}

func (i *issuer) keep(ctx context.Context, n *name) {
	// autocert reads its folder or places an order at the first call, and renews by itself from then on.
	hello := &tls.ClientHelloInfo{ServerName: n.domain, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}
	for wait, retry := time.Duration(0), firstRetry; delay.For(ctx, wait); {
		certificate, err := i.manager.GetCertificate(hello)
		if err != nil {
			n.failure.Store(&err)
			i.logger.Warn("ACME gave no certificate", "name", n.domain, "cause", err, "retry_in", retry)
			wait, retry = retry, min(2*retry, longestRetry)
			continue
		}
		i.files.retry(ctx)
		leaf := certificate.Leaf
		if old := n.certificate.Swap(certificate); old == nil || !old.Leaf.Equal(leaf) {
			i.logger.Info("serving HTTPS with a certificate from ACME", "name", n.domain, "until", leaf.NotAfter)
		}
		wait = min(lookEvery, max(lifetime(certificate)/20, time.Second))
	}
}

func lifetime(c *tls.Certificate) time.Duration { return c.Leaf.NotAfter.Sub(c.Leaf.NotBefore) }

// certificateFor gives a client that asks for an unknown name, or none, the first name's certificate.
func (i *issuer) certificateFor(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
		return i.manager.GetCertificate(hello) // a challenge's, which is never ordered
	}
	asked := canonical(hello.ServerName)
	n := i.names[max(slices.IndexFunc(i.names, func(n *name) bool { return n.domain == asked }), 0)]
	if certificate := n.certificate.Load(); certificate != nil {
		return certificate, nil
	}
	return nil, errors.New("there is no certificate yet for " + n.domain)
}

func (i *issuer) problems() (problems []string) {
	for _, n := range i.names {
		switch certificate, failure := n.certificate.Load(), n.failure.Load(); {
		case certificate == nil && failure != nil:
			problems = append(problems, fmt.Sprintf("There is no certificate for %s. Check that the name leads here, on port 80 or 443. ACME said: %v", n.domain, *failure))
		// Renewal begins with a third of the lifetime left, or 30 days.
		case certificate != nil && time.Until(certificate.Leaf.NotAfter) < min(lifetime(certificate)/4, 20*24*time.Hour):
			problems = append(problems, fmt.Sprintf("The certificate for %s has not been renewed, and ends at %s. Check that the name leads here, on port 80 or 443.",
				n.domain, certificate.Leaf.NotAfter.UTC().Format(time.RFC3339)))
		}
	}
	if err := i.files.failure(); err != nil {
		problems = append(problems, fmt.Sprintf("What ACME gave can't be saved, so it will be ordered again after a restart: %v", err))
	}
	return problems
}

// ServeHTTP answers an http-01 challenge, to this host or to a peer.
func (i *issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	own := &answer{header: http.Header{}}
	if i.challenges != nil {
		i.challenges.ServeHTTP(own, r)
	}
	body := own.body
	if own.refused {
		body = nil
	}
	if body == nil && r.Header[fromPeer] == nil {
		body = i.askPeers(r.Context(), path.Base(r.URL.Path))
	}
	if body == nil {
		http.Error(w, "no such challenge", http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(body) // the authority has left
}

// askPeers returns the first peer's answer to a challenge, or nil.
func (i *issuer) askPeers(ctx context.Context, token string) []byte {
	if strings.Trim(token, tokenBytes) != "" {
		return nil
	}
	select {
	case i.asking <- struct{}{}:
		defer func() { <-i.asking }()
	default:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	answers := make(chan []byte, len(i.peers))
	for _, peer := range i.peers {
		go func() { answers <- askPeer(ctx, strings.TrimRight(peer, "/")+challengePath+token) }()
	}
	for range i.peers {
		if body := <-answers; strings.HasPrefix(string(body), token+".") {
			return body
		}
	}
	return nil
}

const tokenBytes = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"

func askPeer(ctx context.Context, url string) []byte {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil
	}
	request.Header.Set(fromPeer, "1")
	response, err := peerTransport.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

var peerTransport = &http.Transport{DisableKeepAlives: true}

// An answer is what autocert says to a challenge.
type answer struct {
	header  http.Header
	body    []byte
	refused bool
}

func (a *answer) Header() http.Header    { return a.header }
func (a *answer) WriteHeader(status int) { a.refused = status != http.StatusOK }

func (a *answer) Write(p []byte) (int, error) {
	a.body = append(a.body, p...)
	return len(p), nil
}
