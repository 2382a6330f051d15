package wire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
)

// stallTimeout is how long a server may send nothing, beyond any wait that it
// was asked for. It is a backstop: callers race a slow server much sooner.
const stallTimeout = 20 * time.Second

// maxHeaderBytes bounds a reply's head, each line of which takes many times its size in memory.
const maxHeaderBytes = 32 << 10

var errStalled = errors.New("the server stopped sending")

// NewHTTPClient returns an HTTP client suited to this protocol. It takes its
// proxy from the environment, keeps connections warm, and has no total timeout.
// It speaks HTTP/1.1 only, since one HTTP/2 window would cap a distant link.
func NewHTTPClient() *http.Client { return NewLimitedHTTPClient(0) }

// NewLimitedHTTPClient is [NewHTTPClient] for a caller that reads no faster than
// limit, unless that is zero. The kernel fills each connection's window however
// slowly it is read, so windows start at only a moment's worth of the limit.
func NewLimitedHTTPClient(limit units.Rate) *http.Client {
	return newHTTPClient(limit, http.ProxyFromEnvironment)
}

// NewProxiedHTTPClient is [NewHTTPClient] for a caller that chooses the proxy.
func NewProxiedHTTPClient(proxy proxyFunc) *http.Client { return newHTTPClient(0, proxy) }

func newHTTPClient(limit units.Rate, proxy proxyFunc) *http.Client {
	window := units.Rate(wideWindow)
	if limit > 0 {
		window = min(window, limit/50)
	}
	t := http.DefaultTransport.(*http.Transport).Clone()
	t.MaxResponseHeaderBytes = maxHeaderBytes
	t.MaxIdleConns = 256
	t.MaxIdleConnsPerHost = 200
	t.IdleConnTimeout = 10 * time.Minute // publishes come minutes apart
	t.DialContext = coalescing(quietly(t.DialContext), uint64(window))
	t.DialContext = confining(t)
	t.Proxy = notingDirect(proxy)
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP1(true)
	t.TLSClientConfig = nil // the clone may offer HTTP/2
	return &http.Client{Transport: t}
}

// quietly makes a dialler's connections send TCP keep-alives every two minutes. A
// mirror has a hundred or so, which at Go's 15 s would be most of its idle traffic.
func quietly(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetKeepAlivePeriod(2 * time.Minute) // fails only on a closed socket
		}
		return conn, err
	}
}

var sharedHTTPClient = sync.OnceValue(NewHTTPClient)

type request struct {
	path      string
	query     url.Values
	body      []byte        // makes it a POST
	head      bool          // makes it a HEAD
	silence   time.Duration // how long the server was asked to wait
	atOnce    bool          // the server has all of the reply when it begins
	records   bool          // the reply is read by readBatch
	versioned bool          // the reply must name our Protocol
	once      bool          // the caller has its own answer to ErrBusy
}

// callerError marks a callback's error, which says nothing about the server.
type callerError struct{ error }

// do sends req, hands a 200's body to read, and classifies any failure.
func (c *Client) do(parent context.Context, req request, read func(io.Reader) error) error {
	if req.body != nil && c.getOnly() {
		return ErrGetOnly
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	body := &watchedBody{patience: req.silence + c.stall, flow: flowOf(parent)}
	body.timer = time.AfterFunc(body.patience, func() { cancel(errStalled) })
	defer body.timer.Stop()

	broken := func(kind, err error) error {
		if parent.Err() != nil {
			return endOf(parent)
		}
		if cause := context.Cause(ctx); cause != nil {
			kind = ErrInterrupted
			err = cause
		}
		if urlErr, ok := errors.AsType[*url.Error](err); ok {
			err = urlErr.Err
		}
		return fail.As(kind, "%s%s: %w", c.base, req.path, err)
	}

	resp, err := c.sendPatiently(ctx, req)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return broken(ErrInterrupted, err)
	}
	if err != nil {
		return broken(fail.ErrUnavailable, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s: %w", c.base, req.path, refusal(resp))
	}
	if got := resp.Header.Get(HeaderProtocol); req.versioned && got != Protocol {
		return broken(fail.ErrUnavailable, fmt.Errorf("not a Slipway server of protocol %s (it says %.20q)", Protocol, got))
	}
	body.r = resp.Body
	err = read(body)
	if caller, ok := errors.AsType[callerError](err); ok {
		return caller.error
	}
	switch {
	case err == nil:
		return nil
	case body.err != nil:
		return broken(ErrInterrupted, body.err)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return broken(ErrInterrupted, errors.New("the reply was cut short"))
	}
	return broken(fail.ErrCorrupt, err)
}

func (c *Client) send(ctx context.Context, req request) (*http.Response, error) {
	target := c.address() + req.path
	if len(req.query) > 0 {
		target += "?" + req.query.Encode()
	}
	method := http.MethodGet
	if req.body != nil {
		method = http.MethodPost
	} else if req.head {
		method = http.MethodHead
	}
	r, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(req.body))
	if err != nil {
		return nil, err
	}
	r.Header.Set(HeaderProtocol, Protocol)
	r.Header.Set("User-Agent", "slipway")
	// Every request only reads. This unsent header lets net/http repeat a POST
	// that met a connection which the server had just closed.
	r.Header["Idempotency-Key"] = nil
	client := *c.http
	client.CheckRedirect = c.followRedirect(req.path)
	resp, err := doCoalesced(&client, r, req)
	if ctx.Err() == nil && (err != nil || resp.StatusCode != http.StatusOK) {
		c.moved.Store(nil) // it may have moved again
	}
	return resp, err
}

// refusal turns a status other than 200 into an error.
func refusal(resp *http.Response) error {
	// Reading a short body to its end also keeps the connection.
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<10))
	switch resp.StatusCode {
	case http.StatusConflict:
		return ErrNotHeld
	case http.StatusGone:
		return fail.As(fail.ErrExpired, "that version has expired")
	case http.StatusNotFound:
		return fail.As(fail.ErrNotFound, "not found")
	}
	if resp.Header.Get(HeaderRationed) != "" {
		return ErrRationed
	}
	status := fmt.Sprintf("%d %s", resp.StatusCode, http.StatusText(resp.StatusCode))
	if !strings.HasPrefix(resp.Header.Get("Content-Type"), "text/plain") {
		text = []byte(resp.Header.Get(HeaderReason))
	}
	kind := fail.ErrUnavailable
	switch {
	case resp.StatusCode == http.StatusServiceUnavailable && string(text) == ReasonNoVersion:
		kind = ErrNoVersion
	case resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusServiceUnavailable:
		kind = ErrBusy
	case resp.StatusCode == http.StatusUnavailableForLegalReasons:
		kind = errWithheld
	case refusesPost(resp):
		kind = ErrGetOnly
	}
	if len(text) == 0 {
		return fail.As(kind, "%s", status)
	}
	return fail.As(kind, "%s: %.200q", status, bytes.TrimSpace(text))
}

// watchedBody runs its timer only while waiting for the server, so that a slow
// reader is never taken for a stalled server.
type watchedBody struct {
	r        io.Reader
	timer    *time.Timer
	patience time.Duration
	flow     *flow // or nil
	err      error // the connection's failure, if any
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.patience)
	if b.flow != nil {
		p = p[:min(len(p), flowPiece)]
	}
	n, err := b.r.Read(p)
	b.timer.Stop()
	b.flow.arrived(n)
	if err != nil && !errors.Is(err, io.EOF) {
		b.err = err
	}
	return n, err
}
