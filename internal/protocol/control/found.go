package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// Found gives a node the admin's word that the origin has never run. Empty nodes start no
// history without it. It succeeds on the leader, and changes nothing in an origin that has one.
const Found Call[None, None] = "/v1/found"

const (
	// FoundingTokenFile lies beside the admin's key until the origin has been founded.
	FoundingTokenFile = "founding.token"
	// foundingTokenLifetime keeps a backup of init's files from founding the origin again.
	foundingTokenLifetime = 24 * time.Hour
	// historyTimeout is how long mirrors have to speak against a founding. A new repo.toml lists none.
	historyTimeout = 5 * time.Second
)

// A foundingToken lets the admin's first command start a new origin's history. It is no secret.
type foundingToken struct {
	Admin   credential.Identity `json:"admin"`
	Expires time.Time           `json:"expires"`
	path    string
}

// WriteFoundingToken writes a new repository's token into the folder of its admin's key.
func WriteFoundingToken(dir string, admin credential.Identity) error {
	token := foundingToken{Admin: admin, Expires: time.Now().Add(foundingTokenLifetime).UTC().Truncate(time.Second)}
	return durable.WriteJSON(filepath.Join(dir, FoundingTokenFile), token)
}

// findFoundingToken returns the token beside a key, or nil if there is none that could be spent.
func findFoundingToken(keyFile string, key credential.Identity) *foundingToken {
	dir := filepath.Dir(keyFile)
	token := foundingToken{path: filepath.Join(dir, FoundingTokenFile)}
	if durable.ReadJSON(token.path, &token) != nil || token.Admin != key || unix.Access(dir, unix.W_OK) != nil {
		return nil
	}
	return &token
}

// Found makes that call to every node until one leads, and then spends the founding token, if there is one.
func (c *Client) Found(ctx context.Context) error {
	search := c.newLeaderSearch(string(Found))
	err := search.retry(ctx, func(try *attempt) error { return try.post(string(Found), noFields(), &None{}) })
	if err != nil {
		return err
	}
	return c.deleteFoundingToken()
}

func (c *Client) deleteFoundingToken() error {
	token := c.foundingToken.Load()
	if token == nil {
		return nil
	}
	if err := removeDurably(token.path); err != nil {
		return fmt.Errorf("the origin is founded, but its token could found another, so delete it: %w", err)
	}
	c.foundingToken.Store(nil)
	return nil
}

// spendFoundingToken comes before every call. So the origin has acknowledged nothing
// while the token is good, and a founding that was cut short is safe to repeat.
func (s *leaderSearch) spendFoundingToken(ctx context.Context) error {
	if s.probe == string(Found) {
		return nil
	}
	return s.client.SpendFoundingToken(ctx)
}

// SpendFoundingToken founds the origin if a good token lies beside the client's key.
func (c *Client) SpendFoundingToken(ctx context.Context) error {
	token := c.foundingToken.Load()
	if token == nil || time.Now().After(token.Expires) {
		return nil
	}
	if _, err := os.Lstat(token.path); errors.Is(err, fs.ErrNotExist) { // another command has spent it
		c.foundingToken.Store(nil)
		return nil
	}
	if c.MirrorWithHistory(ctx) != "" { // the token is a copy of a spent one
		return c.deleteFoundingToken()
	}
	return c.Found(ctx)
}

// MirrorWithHistory returns a mirror in repo.toml which proves that the origin has run, or "" if none does in time.
func (c *Client) MirrorWithHistory(ctx context.Context) (url string) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	client := wire.Guard{Origins: c.repo.OriginURLs(), Trusted: c.repo.Mirrors}.Client()
	defer client.CloseIdleConnections()
	witnesses := make(chan string, len(c.repo.Mirrors))
	var asking sync.WaitGroup
	for _, url := range c.repo.Mirrors {
		asking.Go(func() {
			if hasHistory(ctx, wire.NewClient(url, client), c.news.keys) {
				witnesses <- url
				cancel()
			}
		})
	}
	asking.Wait()
	close(witnesses)
	return <-witnesses
}

// hasHistory reports whether a server shows a signed root or, since first can verify none after a rotation, a later key list.
func hasHistory(ctx context.Context, server *wire.Client, first *trust.Chain) bool {
	head, _ := server.Head(ctx, false) // or no root
	if _, err := first.OpenRoot(head.Root); err == nil {
		return true
	}
	for range server.KeyListsAfter(ctx, first, 1) {
		return true
	}
	return false
}

func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
