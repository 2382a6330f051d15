package admin

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// maxTTL is longer than any key should last.
const maxTTL = 3650 * 24 * time.Hour

// Limits narrow what a key's role allows. The zero value has none.
type Limits struct {
	Prefixes []string
	AddOnly  bool
	TTL      *time.Duration
}

func (l Limits) newGrant(role credential.Role, name string) (control.Grant, error) {
	grant := control.Grant{Name: name, Role: role, AddOnly: l.AddOnly}
	for _, prefix := range l.Prefixes {
		if prefix != "" { // an empty prefix must be refused, not cleaned into the whole tree
			prefix = path.Clean(prefix)
		}
		grant.Prefixes = append(grant.Prefixes, control.Path(prefix))
	}
	if l.TTL != nil {
		if *l.TTL < time.Second || *l.TTL > maxTTL {
			return grant, fail.As(fail.ErrUsage, "--ttl must be from 1s to 3650d; without it, a key lasts until it is revoked")
		}
		grant.TTL = uint32(*l.TTL / time.Second)
	}
	return grant, state.CheckGrant(grant)
}

// FullName returns the name that a key gets from [Admin.Grant]. A publisher's jobs are named under its own name.
func (a *Admin) FullName(name string) string {
	if a.key.Role == credential.Publisher {
		return credential.JobName(a.key.Name, name)
	}
	return name
}

// Grant makes a credential, writes it to a new file, and has the origin accept it.
func (a *Admin) Grant(ctx context.Context, role credential.Role, name string, limits Limits, file string) error {
	name = a.FullName(name)
	grant, err := limits.newGrant(role, name)
	if err := errors.Join(err, checkNewOutput(file)); err != nil {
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
	var ended []string
	if a.key.Role == credential.Admin {
		suspended, err := a.Suspended(ctx)
		if err != nil {
			return err
		}
		if replaced := grantOf(grant.Name, suspended, nil).Key; replaced != "" && checkpoint.HashKey(replaced) != checkpoint.HashKey(grant.Key) {
			ended = []string{replaced}
		}
	}
	if ended == nil {
		return a.origin.AddGrant(ctx, grant)
	}
	return a.noteRevoking(grant.Name, ended, func() error { return a.origin.AddGrant(ctx, grant) })
}

// GrantAgain finishes a grant with no limits that was interrupted after its file was
// written. It changes nothing if the origin has accepted that key before.
func (a *Admin) GrantAgain(ctx context.Context, file string) error {
	key, err := credential.Load(file)
	if err != nil {
		return err
	}
	return a.addGrant(ctx, control.Grant{Name: key.Name, Role: key.Role, Key: key.Key})
}

// Revoke ends a grant. No publish under it lands after this returns.
func (a *Admin) Revoke(ctx context.Context, name string) error {
	if err := credential.CheckName(name); err != nil {
		return err
	}
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return err
	}
	suspended, inForce, err := a.allGrants(ctx, control.GrantQuery{Name: name})
	if err != nil {
		return err
	}
	present := grantOf(name, suspended, inForce)
	// An expired key's staged changes would still land.
	keys, err := control.ReadExpired.Do(ctx, a.origin, name)
	if err != nil {
		return err
	}
	if present.Key != "" {
		keys = append(keys, present.Key)
	}
	return a.noteRevoking(name, keys, func() error {
		if err := a.countersign(ctx, revocationsOf(keys)...); err != nil {
			return err
		}
		_, err := control.RevokeKey.Do(ctx, a.origin, present)
		return err
	})
}
