package admin

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
)

// A recovery suspends every grant, since its disk may have missed a revocation. So that
// the admin needn't remember those, each is also noted in a file beside admin.key: a line
// with the public key and the name.

func (a *Admin) revokedFile() string { return a.keyFile + ".revoked" }

// noteRevoked adds the name's present key, if it has one, to that file.
func (a *Admin) noteRevoked(ctx context.Context, name string) error {
	grants, err := a.Grants(ctx)
	if err != nil && !errors.Is(err, control.ErrNoSuchCall) { // as on release 0.3.0
		return err
	}
	suspended, err := a.Suspended(ctx)
	if err != nil {
		return err
	}
	a.noteKeyOf(name, append(grants, suspended...))
	return nil
}

// noteReplaced adds the suspended key, if there is one, that a grant would revoke.
func (a *Admin) noteReplaced(ctx context.Context, by control.Grant) error {
	suspended, err := a.Suspended(ctx)
	a.noteKeyOf(by.Name, slices.DeleteFunc(suspended, func(g control.Grant) bool { return g.Key == by.Key }))
	return err
}

func (a *Admin) noteKeyOf(name string, grants []control.Grant) {
	i := slices.IndexFunc(grants, func(g control.Grant) bool { return g.Name == name })
	if i < 0 {
		return
	}
	file, err := os.OpenFile(a.revokedFile(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		_, err = file.WriteString(grants[i].Key + " " + name + "\n")
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil { // which must not keep a leaked key in force
		slog.Warn("the revocation can't be noted beside the admin's key, so after a recovery resume the other keys by name", "error", err)
	}
}

// Suspended returns the keys that a recovery took out of force, by name.
func (a *Admin) Suspended(ctx context.Context) ([]control.Grant, error) {
	grants, err := control.ReadSuspended.Do(ctx, a.origin, control.None{})
	if errors.Is(err, control.ErrNoSuchCall) {
		return nil, nil // the releases without it suspend none
	}
	return grants, err
}

// Resumed names the suspended keys that were put into force, and those that had been revoked.
type Resumed struct {
	Resumed []string `json:"resumed"`
	Revoked []string `json:"revoked,omitempty"`
}

// Resume puts the named keys that a recovery suspended into force again, or with no
// names all of them. Any that is noted as revoked is revoked again instead.
func (a *Admin) Resume(ctx context.Context, names []string) (done Resumed, _ error) {
	revoked, err := os.ReadFile(a.revokedFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return done, err
	}
	if _, err := a.readCluster(ctx); err != nil { // this also tells repo.toml of the recovery
		return done, err
	}
	suspended, err := control.ReadSuspended.Do(ctx, a.origin, control.None{})
	if errors.Is(err, control.ErrNoSuchCall) {
		return done, fail.As(fail.ErrUsage, "the origin runs a release that doesn't know of suspended keys, so none was resumed: "+
			"start it with the release that recovered it and run this again, and grant anew any key that is still missing then")
	}
	if err != nil {
		return done, err
	}
	inForce, err := a.Grants(ctx)
	if err != nil {
		return done, err
	}
	for _, name := range names {
		if !slices.ContainsFunc(slices.Concat(suspended, inForce), func(g control.Grant) bool { return g.Name == name }) {
			return done, fail.As(fail.ErrNotFound, "nobody named %q has a suspended key", name)
		}
	}
	for _, grant := range suspended {
		switch {
		case strings.Contains(string(revoked), grant.Key):
			_, err = control.Revoke.Do(ctx, a.origin, grant.Name)
			done.Revoked = append(done.Revoked, grant.Name)
		case len(names) == 0 || slices.Contains(names, grant.Name):
			_, err = control.AddGrant.Do(ctx, a.origin, grant)
			done.Resumed = append(done.Resumed, grant.Name)
		}
		if err != nil {
			return Resumed{}, err
		}
	}
	return done, nil
}
