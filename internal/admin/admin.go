package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/state"
)

// An Admin acts on a running origin with admin.key.
type Admin struct {
	// ReadState, unless nil, returns what a publisher or client has saved of the repository.
	ReadState func(config.Repo) (Saved, error)

	repoFile string
	keyFile  string
	repo     config.Repo
	key      *credential.Credential
	origin   *control.Client
}

// Open reads the repository's file and the admin's key.
func Open(repoFile, keyFile string, timeout time.Duration) (*Admin, error) {
	repo, err := config.LoadRepo(repoFile)
	if err != nil {
		return nil, err
	}
	key, err := credential.Load(keyFile)
	if err != nil {
		return nil, err
	}
	if key.Role != credential.Admin {
		return nil, fail.As(control.ErrDenied, "this needs %s, and %s is the key of %s %q", AdminKeyFile, keyFile, key.Role, key.Name)
	}
	client, err := control.Open(repo, keyFile, timeout)
	return &Admin{repoFile: repoFile, keyFile: keyFile, repo: repo, key: key, origin: client}, err
}

// Close drops the connections to the origin.
func (a *Admin) Close() { a.origin.Close() }

// Grant makes a credential, writes it to a new file, and has the origin accept it.
func (a *Admin) Grant(ctx context.Context, role credential.Role, name string, prefixes []string, file string) error {
	grant := control.Grant{Name: name, Role: role}
	for _, prefix := range prefixes {
		if prefix != "" { // an empty prefix must be refused, not cleaned into the whole tree
			prefix = path.Clean(prefix)
		}
		grant.Prefixes = append(grant.Prefixes, control.Path(prefix))
	}
	if err := errors.Join(state.CheckGrant(grant), checkAbsent(file)); err != nil {
		return err
	}
	key, err := a.key.Issue(role, name)
	if err != nil {
		return err
	}
	grant.Key = key.Key
	return a.saveAndRegister(ctx, file, key.Save, func() error { return a.addGrant(ctx, grant) })
}

func (a *Admin) addGrant(ctx context.Context, grant control.Grant) error {
	suspended, err := a.Suspended(ctx)
	if err != nil {
		return err
	}
	if replaced := grantOf(grant.Name, suspended, nil).Key; replaced != "" && checkpoint.HashKey(replaced) != checkpoint.HashKey(grant.Key) {
		a.noteRevoked(replaced)
	}
	_, err = control.AddGrant.Do(ctx, a.origin, grant)
	return err
}

// GrantAgain finishes a grant with no prefixes that was interrupted after its file was
// written. It changes nothing if the origin has accepted that key before.
func (a *Admin) GrantAgain(ctx context.Context, file string) error {
	key, err := credential.Load(file)
	if err == nil {
		err = a.addGrant(ctx, control.Grant{Name: key.Name, Role: key.Role, Key: key.Key})
	}
	return err
}

// saveAndRegister saves a secret and then tells the origin of it. The file stays
// unless the origin is known not to have accepted it.
func (a *Admin) saveAndRegister(ctx context.Context, file string, save func(string) error, tell func() error) error {
	if err := a.fenceOldCluster(ctx); err != nil {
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

// Revoke ends a grant. No publish under it lands after this returns.
func (a *Admin) Revoke(ctx context.Context, name string) error {
	if err := credential.CheckName(name); err != nil {
		return err
	}
	if err := a.fenceOldCluster(ctx); err != nil {
		return err
	}
	suspended, inForce, err := a.allGrants(ctx)
	if err != nil {
		return err
	}
	present := grantOf(name, suspended, inForce)
	if present.Key != "" { // the note comes first, since a revocation may land without an answer
		a.noteRevoked(present.Key)
	}
	_, err = control.RevokeKey.Do(ctx, a.origin, present)
	return err
}
