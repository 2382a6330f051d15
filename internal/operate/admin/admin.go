package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// An Admin acts on a running origin with admin.key, or with a key that has some of its permissions.
type Admin struct {
	// ReadState, unless nil, returns what a publisher or client has saved of the repository.
	ReadState func(config.Repo) (Saved, error)

	repoFile string
	keyFile  string
	timeout  time.Duration
	repo     config.Repo
	key      *credential.Credential
	origin   *control.Client
}

// Open reads the repository's file and the admin's key.
func Open(repoFile, keyFile string, timeout time.Duration) (*Admin, error) {
	return OpenFor(control.MayAdminister, repoFile, keyFile, timeout)
}

// OpenFor is [Open] with any key whose role has a permission.
func OpenFor(need control.Permission, repoFile, keyFile string, timeout time.Duration) (*Admin, error) {
	repo, err := config.LoadRepo(repoFile)
	if err != nil {
		return nil, err
	}
	key, err := credential.Load(keyFile)
	if err != nil {
		return nil, err
	}
	if err := control.CheckRole(key.Identity, need); err != nil {
		return nil, fmt.Errorf("this needs %s: %w", AdminKeyFile, err)
	}
	client, err := control.Open(repo, keyFile, timeout)
	if err != nil {
		return nil, err
	}
	client.TrustJoining()
	return &Admin{repoFile: repoFile, keyFile: keyFile, timeout: timeout, repo: repo, key: key, origin: client}, nil
}

// Close drops the connections to the origin.
func (a *Admin) Close() { a.origin.Close() }

// saveAndRegister saves a secret and then tells the origin of it. The file stays
// unless the origin is known not to have accepted it.
func (a *Admin) saveAndRegister(ctx context.Context, file string, save func(string) error, tell func() error) error {
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return err // an unreachable origin fails here, before any file is written
	}
	if err := save(file); err != nil {
		return err
	}
	err := tell()
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fail.ErrUnavailable) || ctx.Err() != nil:
		return fmt.Errorf("%w; %s is kept, as the origin may have accepted it", err, file)
	}
	return errors.Join(err, os.Remove(file))
}
