package control

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
)

const (
	// firstSilence is how long a node may say nothing before the next is tried.
	// It grows with each round, for links that are slower than that.
	firstSilence = 2 * time.Second
	maxReply     = 16 << 20
	firstPause   = 20 * time.Millisecond
	longestPause = 250 * time.Millisecond
)

// A Client calls whichever origin node leads. It is safe for concurrent use.
type Client struct {
	http    *http.Transport
	origins []string
	timeout time.Duration
	leader  atomic.Pointer[string] // the node that last answered
	inDoubt sync.Map               // ids of requests that were sent whole and not answered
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
	c.http.Proxy = http.ProxyFromEnvironment
	return c, nil
}

// NewClient is [Open] for an origin node, which reaches its peers with no proxy.
func NewClient(origins []string, secure *tls.Config, timeout time.Duration) *Client {
	c := &Client{origins: origins, timeout: timeout, http: &http.Transport{
		TLSClientConfig:     secure,
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     time.Minute,
		WriteBufferSize:     64 << 10,
	}}
	c.leader.Store(&origins[0])
	return c
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Do makes the call.
func (c Call[In, Out]) Do(ctx context.Context, client *Client, in In) (out Out, err error) {
	body, err := json.Marshal(in)
	if err == nil {
		err = client.do(ctx, string(c), fromBytes(body), &out)
	}
	return out, err
}

func (c *Client) do(ctx context.Context, path string, body func() io.Reader, out any) error {
	return c.retry(ctx, func(try *attempt) error { return try.post(path, body(), out) })
}

// retry runs call against one node after another until it gives anything but
// a RetryError, or nothing has advanced for the client's timeout.
func (c *Client) retry(parent context.Context, call func(*attempt) error) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	stalled := time.AfterFunc(c.timeout, cancel)
	defer stalled.Stop()

	advanced := func() { stalled.Reset(c.timeout) }
	reason := errors.New("no answer")
	silence, pause := firstSilence, firstPause
	for ctx.Err() == nil {
		for nodes := c.newRound(); ctx.Err() == nil; {
			node, ok := nodes.next()
			if !ok {
				break
			}
			try := &attempt{ctx: ctx, http: c.http, node: node, silence: silence, advanced: advanced}
			err := call(try)
			retry, again := errors.AsType[*RetryError](err)
			if !again {
				c.leader.Store(&node)
				return err
			}
			// What a node says tells more than another's refused connection.
			if ctx.Err() == nil && (try.answered || !nodes.answered) {
				reason = fmt.Errorf("%s: %w", node, err)
			}
			nodes.heard(try.answered, retry.Leader)
			if try.silent {
				silence += firstSilence / 4
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(pause/2 + rand.N(pause)):
			pause = min(2*pause, longestPause)
		}
	}
	if parent.Err() != nil {
		return parent.Err()
	}
	return fail.As(fail.ErrUnavailable, "the origin made no progress for %v: %v", c.timeout, reason)
}

// A round tries each node once, the likeliest leader first.
type round struct {
	queue    []string
	tried    map[string]bool
	answered bool
}

func (c *Client) newRound() *round {
	return &round{queue: append([]string{*c.leader.Load()}, c.origins...), tried: map[string]bool{}}
}

func (r *round) next() (string, bool) {
	for len(r.queue) > 0 {
		node := r.queue[0]
		if r.queue = r.queue[1:]; !r.tried[node] {
			r.tried[node] = true
			return node, true
		}
	}
	return "", false
}

func (r *round) heard(answered bool, leader string) {
	r.answered = r.answered || answered
	if leader != "" {
		r.queue = append([]string{leader}, r.queue...)
	}
}
