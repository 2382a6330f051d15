package control

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Client calls whichever origin node leads. It is safe for concurrent use.
type Client struct {
	// OnWait, if set, is told why a node makes a vouch wait.
	OnWait func(reason string)

	http          *http.Transport
	origins       atomic.Pointer[[]string]
	timeout       time.Duration
	timeoutFactor atomic.Int64          // see Stretch
	leader        atomic.Pointer[route] // nil until one is found
	peer          bool                  // leader is one node for good, whether or not it leads
	inDoubt       sync.Map              // ids of requests that were sent whole and not answered
	ids           sync.Map              // see idOf
	holders       sync.Map              // the one node that has had all of each open request's calls, by id; "" before the first
	wide          sync.Map              // of *wideUpload, likewise
	predialed     sync.Map              // of connections for lanes, by address
	tenures       sync.Map              // of *tenure, by node
	distances     distances
	canvass       canvass

	news         inquirer
	close        context.CancelFunc
	vetting      *semaphore.Weighted
	vetted       atomic.Pointer[vetting]
	trustJoining atomic.Bool
	publishes    atomic.Bool // whether it has begun any

	foundingToken atomic.Pointer[foundingToken] // nil unless there is one to spend
	repo          config.Repo                   // zero unless it came from Open
}

// Open returns a client that uses the credential in keyFile. Each call keeps
// trying until it has made no progress for timeout.
func Open(repo config.Repo, keyFile string, timeout time.Duration) (*Client, error) {
	key, err := credential.Load(keyFile)
	if err != nil {
		return nil, err
	}
	secure, err := key.ClientTLS(repo.Authority)
	if err != nil {
		return nil, err
	}
	c := NewClient(repo.Origins, secure, timeout)
	if c.news.keys, err = repo.Chain(); err != nil {
		return nil, err
	}
	c.Learn(credential.Recovery(repo.Authority))
	c.http.Proxy = http.ProxyFromEnvironment
	c.repo = repo
	c.foundingToken.Store(findFoundingToken(keyFile, key.Identity))
	return c, nil
}

// NewPeer returns an origin node's client for one other node. It tries each call
// once, and never turns to the leader. It connects as like does.
func NewPeer(node string, like *http.Transport, timeout time.Duration) *Client {
	transport := newTransport(like.TLSClientConfig)
	transport.DialContext = like.DialContext
	transport.MaxIdleConnsPerHost = like.MaxIdleConnsPerHost
	transport.TLSHandshakeTimeout = like.TLSHandshakeTimeout
	c := NewClientWith([]string{node}, transport, timeout)
	c.peer = true
	return c
}

// NewClient is [Open] with no proxy.
func NewClient(origins []string, secure *tls.Config, timeout time.Duration) *Client {
	return NewClientWith(origins, newTransport(secure), timeout)
}

func newTransport(secure *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext:         http.DefaultTransport.(*http.Transport).DialContext,
		TLSClientConfig:     secure,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
		WriteBufferSize:     64 << 10,
	}
}

// NewClientWith returns a client that connects through transport.
func NewClientWith(origins []string, transport *http.Transport, timeout time.Duration) *Client {
	c := &Client{timeout: timeout, http: transport, vetting: semaphore.NewWeighted(1)}
	c.news.running, c.close = context.WithCancel(context.Background())
	c.news.questions = map[topic]*question{}
	c.SetOrigins(origins)
	if len(origins) == 1 {
		c.leader.Store(&route{node: origins[0]})
	}
	return c
}

// SetOrigins sets the nodes to ask when the leader next has to be found.
func (c *Client) SetOrigins(origins []string) { c.origins.Store(&origins) }

// Close drops the idle connections, and the questions that nobody waits for.
func (c *Client) Close() {
	c.close()
	c.http.CloseIdleConnections()
}

// Do makes the call.
func (c Call[In, Out]) Do(ctx context.Context, client *Client, in In) (out Out, err error) {
	body, err := json.Marshal(in)
	if err == nil {
		err = client.do(ctx, string(c), fromBytes(body), &out)
	}
	return out, err
}

func (c *Client) do(ctx context.Context, path string, body func() io.Reader, out any) error {
	return c.newLeaderSearch(string(Leads)).retry(ctx, func(try *attempt) error {
		return c.guard(try, path, func() error { return try.post(path, body(), out) })
	})
}
