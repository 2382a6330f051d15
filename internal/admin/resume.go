package admin

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
)

// A recovery suspends every grant, since its disk may have missed a revocation. So that
// the admin needn't remember those, each is also noted in a file beside admin.key: a line
// with the public key and the name. The disk may have missed a grant too, and a later recovery
// may bring that back, so grants are noted likewise.

const (
	revokedSuffix = ".revoked"
	grantedSuffix = ".granted"
)

func (a *Admin) revokedFile() string { return noteFile(a.keyFile, revokedSuffix) }
func (a *Admin) grantedFile() string { return noteFile(a.keyFile, grantedSuffix) }

// noteRevoked notes the name's present key, if it has one, and those that it was granted from here.
// It returns the present grant, which has only the name if there is none.
func (a *Admin) noteRevoked(ctx context.Context, name string) (present control.Grant, _ error) {
	// Suspended keys come first, since one may be resumed meanwhile.
	suspended, err := a.Suspended(ctx)
	if err != nil {
		return present, err
	}
	grants, err := a.Grants(ctx)
	if err != nil && !errors.Is(err, control.ErrNoSuchCall) { // as on release 0.3.0
		return present, err
	}
	grants = append(grants, suspended...)
	a.noteKeysOf(name, slices.Concat(grants, a.notedGrants()))
	if i := slices.IndexFunc(grants, func(g control.Grant) bool { return g.Name == name }); i >= 0 {
		return grants[i], nil
	}
	return control.Grant{Name: name}, nil
}

// notedGrants returns the keys and names that were noted as granted, and not yet as revoked.
func (a *Admin) notedGrants() (grants []control.Grant) {
	notes, err := readNotes(a.keyFile, grantedSuffix)
	warnUnnoted(err)
	revoked, _ := readNotes(a.keyFile, revokedSuffix) // at worst a key is noted twice
	for line := range strings.Lines(notes) {
		if key, name, _ := strings.Cut(strings.TrimSpace(line), " "); key != "" && !strings.Contains(revoked, key) {
			grants = append(grants, control.Grant{Key: key, Name: name})
		}
	}
	return grants
}

// notedRevocations returns the keys that are noted as revoked beside any of the key files.
func notedRevocations(keyFiles ...string) (keys []string, _ error) {
	for _, keyFile := range keyFiles {
		notes, err := readNotes(keyFile, revokedSuffix)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(notes) {
			if key, _, _ := strings.Cut(strings.TrimSpace(line), " "); key != "" {
				keys = append(keys, key)
			}
		}
	}
	return keys, nil
}

// noteReplaced adds the suspended key, if there is one, that a grant would revoke.
func (a *Admin) noteReplaced(ctx context.Context, by control.Grant) error {
	suspended, err := a.Suspended(ctx)
	a.noteKeysOf(by.Name, slices.DeleteFunc(suspended, func(g control.Grant) bool { return g.Key == by.Key }))
	return err
}

func (a *Admin) noteKeysOf(name string, grants []control.Grant) {
	noted := map[string]bool{}
	for _, g := range grants {
		if g.Name == name && !noted[g.Key] {
			noted[g.Key] = true
			noteKey(a.revokedFile(), g)
		}
	}
}

func noteKey(path string, g control.Grant) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		_, err = file.WriteString(g.Key + " " + g.Name + "\n")
		err = errors.Join(err, file.Sync(), file.Close())
	}
	warnUnnoted(err)
}

// warnUnnoted only warns, since the notes must not keep a leaked key in force.
func warnUnnoted(err error) {
	if err != nil {
		slog.Warn("keys can't be noted beside the admin's, so after a recovery resume them by name", "error", err)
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
	revoked, err := readNotes(a.keyFile, revokedSuffix)
	if err != nil {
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
		case strings.Contains(revoked, grant.Key):
			err = a.revokeKey(ctx, grant)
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
