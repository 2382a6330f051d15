package state

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
)

// A grant outlives its revocation, so that a delayed copy of it can't revive the key.
type grant struct {
	control.Grant
	Revoked bool `json:"revoked,omitempty"`
}

// Authorize returns the grant under which a credential may act in a role. The
// admin may act in any, everywhere.
func (s *State) Authorize(by credential.Identity, role credential.Role) (control.Grant, error) {
	if by.Role == credential.Admin {
		return control.Grant{Name: by.Name, Role: role, Key: by.Key}, nil
	}
	if err := s.checkSuspended(by); err != nil && by.Role == role {
		return control.Grant{}, err
	}
	g, known := s.findGrant(by.Key)
	switch {
	case by.Role != role:
		return control.Grant{}, fail.As(control.ErrDenied, "this needs the key of a role %q, and %q has the role %q", role, by.Name, by.Role)
	case !known || g.Name != by.Name || g.Role != role:
		return control.Grant{}, fail.As(control.ErrDenied, "the origin has no grant for this key of %s %q", role, by.Name)
	case g.Revoked:
		return control.Grant{}, fail.As(control.ErrDenied, "the key of %s %q has been revoked", role, by.Name)
	}
	return g.Grant, nil
}

// Revoked reports whether a key is known to have been revoked.
func (s *State) Revoked(who credential.Identity) bool {
	g, _ := s.findGrant(who.Key)
	return g.Revoked
}

// findGrant looks a key up as it is and, for a grant that came from a checkpoint, by its hash.
func (s *State) findGrant(key string) (grant, bool) {
	if g, known := s.Grants[key]; known {
		return g, true
	}
	g, known := s.Grants[checkpoint.HashKey(key).String()]
	return g, known
}

// Granted returns the names that hold a key in a role, be it suspended.
func (s *State) Granted(role credential.Role) map[string]bool {
	names := map[string]bool{}
	for _, g := range s.Grants {
		if g.Role == role && !g.Revoked {
			names[g.Name] = true
		}
	}
	for _, g := range s.Suspended {
		if g.Role == role {
			names[g.Name] = true
		}
	}
	return names
}

func (s *State) grant(by credential.Identity, g control.Grant) error {
	if _, err := s.Authorize(by, credential.Admin); err != nil {
		return err
	}
	if err := CheckGrant(g); err != nil {
		return err
	}
	if _, repeated := s.findGrant(g.Key); repeated {
		return nil
	}
	if s.checkpoint.Signed().Size > checkpoint.MaxSize/2 {
		return fail.As(fail.ErrUsage, "the checkpoint has no room for more grants")
	}
	if g.Name == by.Name {
		return fail.As(fail.ErrUsage, "the name %q is the admin's", g.Name)
	}
	for _, other := range s.Grants {
		if other.Name == g.Name && !other.Revoked {
			return fail.As(fail.ErrConflict, "%q already has a key: revoke it first, or choose another name", g.Name)
		}
	}
	s.endSuspension(g.Name)
	delete(s.Grants, checkpoint.HashKey(g.Key).String()) // if the same key was suspended under its hash
	s.Grants[g.Key] = grant{Grant: g}
	s.unsigned.grants = true
	return nil
}

// CheckGrant refuses a grant that is wrong as written.
func CheckGrant(g control.Grant) error {
	if g.Role != credential.Publisher && g.Role != credential.Mirror {
		return fail.As(fail.ErrUsage, "a grant is for a publisher or a mirror, not %.40q", g.Role)
	}
	if g.Role == credential.Mirror && len(g.Prefixes) > 0 {
		return fail.As(fail.ErrUsage, "only a publisher has prefixes")
	}
	for _, prefix := range g.Prefixes {
		if err := manifest.CheckPath(string(prefix)); err != nil {
			return fail.As(fail.ErrUsage, "prefix: %w", err)
		}
	}
	return credential.CheckName(g.Name)
}

func (s *State) revoke(by credential.Identity, name string) error {
	if _, err := s.Authorize(by, credential.Admin); err != nil {
		return err
	}
	s.endSuspension(name)
	err := fail.As(fail.ErrNotFound, "nobody named %q has been granted a key", name)
	for key, g := range s.Grants {
		if g.Name == name {
			g.Revoked = true
			err = nil
			s.Grants[key] = g
		}
	}
	if err != nil {
		return err
	}
	s.unsigned.grants = true
	if s.Late.KeySeq != 0 && !slices.Contains(s.Late.Names, name) {
		s.Late.Names = append(s.Late.Names, name)
	}
	return nil
}

// allGrants returns every grant as a checkpoint has it.
func (s *State) allGrants() (all []checkpoint.Grant) {
	for _, g := range s.Grants {
		state := checkpoint.InForce
		if g.Revoked {
			state = checkpoint.Revoked
		}
		all = append(all, toCheckpoint(g.Grant, state))
	}
	for _, g := range s.Suspended {
		all = append(all, toCheckpoint(g, checkpoint.Suspended))
	}
	checkpoint.SortGrants(all)
	return all
}

// restoreGrant gives a key the state that it has in a checkpoint, unless it has been revoked.
func (s *State) restoreGrant(from checkpoint.Grant) {
	restored := fromCheckpoint(from)
	sameKey := func(g control.Grant) bool { return checkpoint.HashKey(g.Key) == from.Key }
	for key, g := range s.Grants {
		if g.Name != from.Name || !sameKey(g.Grant) {
			continue
		}
		if g.Revoked {
			return
		}
		restored = g.Grant
		delete(s.Grants, key)
	}
	if i := slices.IndexFunc(s.Suspended, sameKey); i >= 0 {
		restored = s.Suspended[i]
		s.Suspended = slices.Delete(s.Suspended, i, i+1)
	}
	s.unsigned.grants = true
	if from.State != checkpoint.Suspended {
		s.Grants[restored.Key] = grant{Grant: restored, Revoked: from.State != checkpoint.InForce}
		return
	}
	s.Suspended = append(s.Suspended, restored)
	slices.SortStableFunc(s.Suspended, func(a, b control.Grant) int { return cmp.Compare(a.Name, b.Name) })
}

func toCheckpoint(g control.Grant, state checkpoint.GrantState) checkpoint.Grant {
	hashed := checkpoint.Grant{Key: checkpoint.HashKey(g.Key), State: state, Name: g.Name, Role: string(g.Role)}
	for _, prefix := range g.Prefixes {
		hashed.Prefixes = append(hashed.Prefixes, string(prefix))
	}
	return hashed
}

func fromCheckpoint(g checkpoint.Grant) control.Grant {
	restored := control.Grant{Key: g.Key.String(), Name: g.Name, Role: credential.Role(g.Role)}
	for _, prefix := range g.Prefixes {
		restored.Prefixes = append(restored.Prefixes, control.Path(prefix))
	}
	return restored
}
