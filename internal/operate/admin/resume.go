package admin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Suspended returns the keys that a recovery took out of force, by name.
func (a *Admin) Suspended(ctx context.Context) ([]control.Suspension, error) {
	return control.ReadSuspended.Do(ctx, a.origin, control.None{})
}

// Resumed names the suspended keys that were put into force, and those that are left for the admin to name.
type Resumed struct {
	Resumed []string `json:"resumed"`
	Left    []string `json:"left,omitempty"`
}

// Resume puts the named keys that a recovery suspended into force again.
// With no names it does so for those that are [control.Suspension.Resumable].
func (a *Admin) Resume(ctx context.Context, names []string) (done Resumed, _ error) {
	notes, err := ReadNotes(a.repo.RootKey, a.keyFile) // the recovery may not have had them
	if err != nil {
		return done, err
	}
	if _, err := a.readCluster(ctx); err != nil { // this also tells repo.toml of the recovery
		return done, err
	}
	suspended, inForce, err := a.allGrants(ctx, control.GrantQuery{})
	if err != nil {
		return done, err
	}
	for _, name := range names {
		if grantOf(name, suspended, inForce).Key == "" {
			return done, fail.As(fail.ErrNotFound, "nobody named %q has a suspended key", name)
		}
	}
	for _, s := range suspended {
		switch {
		case isNotedAsRevoked(notes, s.Key):
			slog.Warn("the admin's notes say that this key was revoked, so it stays so", "name", s.Name)
			_, err = control.RevokeKey.Do(ctx, a.origin, s.Grant)
		case s.IsDue(time.Now()) && (len(names) == 0 || slices.Contains(names, s.Name)):
			slog.Warn("this key has expired by this machine's clock, though not by the origin's, so it stays suspended", "name", s.Name)
		case slices.Contains(names, s.Name), len(names) == 0 && s.Resumable:
			_, err = control.AddGrant.Do(ctx, a.origin, s.Grant)
			done.Resumed = append(done.Resumed, s.Name)
		case len(names) == 0:
			done.Left = append(done.Left, s.Name)
		}
		if err != nil {
			return Resumed{}, err
		}
	}
	return done, nil
}

func isNotedAsRevoked(all []Notes, key string) bool {
	same := func(noted string) bool { return checkpoint.HashKey(noted) == checkpoint.HashKey(key) }
	return slices.ContainsFunc(all, func(notes Notes) bool { return slices.ContainsFunc(notes.Revoked, same) })
}

// allGrants returns the keys that haven't ended. It reads the suspended ones first, since one may be resumed meanwhile.
func (a *Admin) allGrants(ctx context.Context, q control.GrantQuery) (suspended []control.Suspension, inForce []control.Grant, err error) {
	if suspended, err = a.Suspended(ctx); err != nil {
		return nil, nil, err
	}
	inForce, err = a.findGrants(ctx, q)
	return suspended, inForce, err
}

// grantOf returns a name's grant, which has only the name if there is none.
func grantOf(name string, suspended []control.Suspension, inForce []control.Grant) control.Grant {
	if i := slices.IndexFunc(inForce, func(g control.Grant) bool { return g.Name == name }); i >= 0 {
		return inForce[i]
	}
	if i := slices.IndexFunc(suspended, func(s control.Suspension) bool { return s.Name == name }); i >= 0 {
		return suspended[i].Grant
	}
	return control.Grant{Name: name}
}
