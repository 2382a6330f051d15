package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/durable"
)

// Found gives a node the admin's word that the origin has never run. Empty nodes start no
// history without it. It succeeds on the leader, and changes nothing in an origin that has one.
const Found Call[None, None] = "/v1/found"

const (
	// FoundingTokenFile lies beside the admin's key until the origin has been founded.
	FoundingTokenFile = "founding.token"
	// foundingTokenLifetime keeps a backup of init's files from founding the origin again.
	foundingTokenLifetime = 24 * time.Hour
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
	if err != nil && !errors.Is(err, ErrNoSuchCall) { // a node on 0.5.0 has founded it unasked
		return err
	}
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
	return c.Found(ctx)
}

func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
