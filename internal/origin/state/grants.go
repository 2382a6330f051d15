package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/units"
)

// A grant outlives its end, so that a delayed copy of it can't revive the key.
type grant struct {
	control.Grant
	Revoked bool `json:"revoked,omitempty"`
	Expired bool `json:"expired,omitempty"`
}

func (g grant) state() checkpoint.GrantState {
	switch {
	case g.Revoked:
		return checkpoint.Revoked
	case g.Expired:
		return checkpoint.Expired
	}
	return checkpoint.InForce
}

func (g grant) inForce() bool { return g.state() == checkpoint.InForce }

// Authorize returns the grant under which a credential may do something.
func (s *State) Authorize(by credential.Identity, p control.Permission) (control.Grant, error) {
	if by.Role == credential.Admin {
		return control.Grant{Name: by.Name, Role: by.Role, Key: by.Key}, nil
	}
	if err := cmp.Or(control.CheckRole(by, p), s.checkSuspended(by)); err != nil {
		return control.Grant{}, err
	}
	g, known := s.grantOf(by)
	switch {
	case !known:
		return control.Grant{}, fail.As(control.ErrDenied, "the origin has no grant for this key of %s %q", by.Role, by.Name)
	case g.Revoked:
		return control.Grant{}, fail.As(control.ErrDenied, "the key of %s %q has been revoked", by.Role, by.Name)
	case g.Expired:
		return control.Grant{}, fail.As(control.ErrDenied, "the key of %s %q has expired: it was granted for %s", by.Role, by.Name, units.Duration(g.Lifetime()))
	}
	return g.Grant, g.Check(p)
}

// Revoked reports whether a key is known to have been revoked.
func (s *State) Revoked(who credential.Identity) bool {
	g, known := s.grantOf(who)
	return known && g.Revoked
}

func (s *State) grantOf(who credential.Identity) (_ grant, known bool) {
	g, known := s.findGrant(who.Key)
	return g, known && g.Name == who.Name && g.Role == who.Role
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
		if g.Role == role && g.inForce() {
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

func (s *State) grant(by credential.Identity, g control.Grant, now time.Time) error {
	if err := cmp.Or(s.checkMayGrant(by, g), CheckGrant(g)); err != nil {
		return err
	}
	if _, repeated := s.findGrant(g.Key); repeated {
		return nil
	}
	if s.checkpoint.Signed().Size > checkpoint.MaxSize/2 {
		return fail.As(fail.ErrUsage, "the checkpoint has no room for more grants")
	}
	if g.Name == string(credential.Admin) {
		return fail.As(fail.ErrUsage, "the name %q is the admin's", g.Name)
	}
	for _, other := range s.Grants {
		if other.Name == g.Name && other.inForce() {
			return fail.As(fail.ErrConflict, "%q already has a key: revoke it first, or choose another name", g.Name)
		}
	}
	g, err := s.withLimits(g, now)
	if err != nil {
		return err
	}
	s.endSuspension(g.Name)
	delete(s.Grants, checkpoint.HashKey(g.Key).String()) // if the same key was suspended under its hash
	s.Grants[g.Key] = grant{Grant: g}
	s.startCountdown(g, now)
	s.unsigned.grants = true
	return nil
}

// withLimits gives a new key its end. A suspended one keeps the limits that it had, whatever was asked.
func (s *State) withLimits(g control.Grant, now time.Time) (control.Grant, error) {
	earlier, suspended := s.findSuspended(g.Key)
	if !suspended {
		g.Expires = time.Time{}
		if g.TTL != 0 {
			g.Expires = now.Add(g.Lifetime())
		}
		return g, nil
	}
	g.AddOnly, g.TTL, g.Expires = earlier.AddOnly, earlier.TTL, earlier.Expires
	if granted := g.Expires.Add(-g.Lifetime()); now.Before(granted.Add(-time.Minute)) {
		return g, fail.As(fail.ErrConflict, "the key of %q may have expired: it was granted at %s, but the origin's clock shows %s; set the clock, or grant a new key",
			g.Name, granted.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return g, nil
}

// CheckGrant refuses a grant that is wrong as written.
func CheckGrant(g control.Grant) error {
	if !g.Role.IsGranted() {
		return fail.As(fail.ErrUsage, "a grant is for a publisher, a mirror, a registrar or an auditor, not %.40q", g.Role)
	}
	if g.Role != credential.Publisher && len(g.Prefixes) > 0 {
		return fail.As(fail.ErrUsage, "only a publisher has prefixes")
	}
	if g.Role != credential.Publisher && g.AddOnly {
		return fail.As(fail.ErrUsage, "only a publisher can be add-only")
	}
	for _, prefix := range g.Prefixes {
		if err := manifest.CheckPath(string(prefix)); err != nil {
			return fail.As(fail.ErrUsage, "prefix: %w", err)
		}
	}
	return credential.CheckName(g.Name)
}

func (s *State) revoke(by credential.Identity, name string) error {
	if err := s.checkMayManage(by, name); err != nil {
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
		all = append(all, toCheckpoint(g.Grant, g.state()))
	}
	for _, g := range s.Suspended {
		all = append(all, toCheckpoint(g, checkpoint.Suspended))
	}
	checkpoint.SortGrants(all)
	return all
}

// restoreGrant gives a key the state that it has in a checkpoint, unless its own is more final.
func (s *State) restoreGrant(from checkpoint.Grant, now time.Time) {
	restored := fromCheckpoint(from)
	sameKey := func(g control.Grant) bool { return checkpoint.HashKey(g.Key) == from.Key }
	for key, g := range s.Grants {
		if g.Name != from.Name || !sameKey(g.Grant) {
			continue
		}
		if g.state().Outlasts(from.State) {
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
	if !from.State.HasEnded() {
		s.startCountdown(restored, now)
	}
	if from.State != checkpoint.Suspended {
		expired := from.State == checkpoint.Expired
		s.Grants[restored.Key] = grant{Grant: restored, Expired: expired, Revoked: from.State.HasEnded() && !expired}
		return
	}
	s.Suspended = append(s.Suspended, restored)
	slices.SortStableFunc(s.Suspended, func(a, b control.Grant) int { return cmp.Compare(a.Name, b.Name) })
}

func toCheckpoint(g control.Grant, state checkpoint.GrantState) checkpoint.Grant {
	hashed := checkpoint.Grant{Key: checkpoint.HashKey(g.Key), State: state, Name: g.Name, Role: string(g.Role), AddOnly: g.AddOnly}
	if g.TTL != 0 {
		hashed.TTL, hashed.Expires = g.TTL, g.Expires.Unix()
	}
	for _, prefix := range g.Prefixes {
		hashed.Prefixes = append(hashed.Prefixes, string(prefix))
	}
	return hashed
}

func fromCheckpoint(g checkpoint.Grant) control.Grant {
	restored := control.Grant{Key: g.Key.String(), Name: g.Name, Role: credential.Role(g.Role), AddOnly: g.AddOnly}
	if g.TTL != 0 {
		restored.TTL, restored.Expires = g.TTL, time.Unix(g.Expires, 0).UTC()
	}
	for _, prefix := range g.Prefixes {
		restored.Prefixes = append(restored.Prefixes, control.Path(prefix))
	}
	return restored
}
