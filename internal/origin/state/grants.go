package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// The grantTable says who may do what. A name has at most one key in force, and a key that has ended never comes back.
// It is embedded, since a snapshot has its fields at the top level.
type grantTable struct {
	Grants map[string]grant `json:"grants"` // by key
	// Suspended are the grants that a recovery took out of force. See suspended.go.
	Suspended []control.Grant `json:"suspended,omitempty"`
	// Resumable names those of them that are [control.Suspension.Resumable].
	Resumable []string `json:"resumable,omitempty"`
	// Countdowns are those of the keys that have yet to expire. See expiry.go.
	Countdowns []countdown `json:"countdowns,omitempty"`
	// Lapsed are the keys whose end has passed, oldest first. Stages held the first Held of them at the last look. See lapsed.go.
	Lapsed []string `json:"lapsed,omitempty"`
	Held   int      `json:"held,omitempty"`

	unhashed map[checkpoint.KeyHash]string // those keys of Grants that are not hashes
	edits    []grantEdit                   // by the command that is being applied
}

// A grantEdit is one change for the checkpoint.
type grantEdit struct {
	checkpoint.Grant
	forgotten bool
}

func (t *grantTable) indexGrants() {
	t.unhashed = map[checkpoint.KeyHash]string{}
	for key := range t.Grants {
		t.indexKey(key)
	}
}

func (t *grantTable) indexKey(key string) {
	if hash := checkpoint.HashKey(key); key != hash.String() {
		t.unhashed[hash] = key
	}
}

// put adds a grant, or replaces the one for its key.
func (t *grantTable) put(g grant) {
	t.Grants[g.Key] = g
	t.indexKey(g.Key)
	t.edits = append(t.edits, grantEdit{Grant: toCheckpoint(g.Grant, g.state()), forgotten: !g.isInCheckpoint()})
}

// findHashed returns the grants for a key's hash. There are two only if they differ in name.
func (t *grantTable) findHashed(hash checkpoint.KeyHash) (found []grant) {
	if key, indexed := t.unhashed[hash]; indexed {
		found = append(found, t.Grants[key])
	}
	if g, known := t.Grants[hash.String()]; known {
		found = append(found, g)
	}
	return found
}

func (t *grantTable) remove(key string) {
	delete(t.Grants, key)
	if hash := checkpoint.HashKey(key); t.unhashed[hash] == key {
		delete(t.unhashed, hash)
	}
}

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
func (t *grantTable) Authorize(by credential.Identity, p control.Permission) (control.Grant, error) {
	if by.Role == credential.Admin {
		return control.Grant{Name: by.Name, Role: by.Role, Key: by.Key}, nil
	}
	if err := cmp.Or(control.CheckRole(by, p), t.checkSuspended(by)); err != nil {
		return control.Grant{}, err
	}
	if by.Maker != "" {
		if _, err := t.Authorize(by.MadeBy(), control.MayConnect); err != nil {
			return control.Grant{}, err
		}
	}
	g, known := t.grantOf(by)
	switch {
	case !known, g.inForce() && g.Maker != by.Maker:
		return control.Grant{}, fail.As(control.ErrDenied, "the origin has no grant for this key of %s %q: it expired long ago, or was never accepted", by.Role, by.Name)
	case g.Revoked:
		return control.Grant{}, fail.As(control.ErrDenied, "the key of %s %q has been revoked", by.Role, by.Name)
	case g.Expired && g.TTL == 0:
		return control.Grant{}, fail.As(control.ErrDenied, "the key of %s %q has expired: a recovery of the origin ends every job's key", by.Role, by.Name)
	case g.Expired:
		return control.Grant{}, fail.As(control.ErrDenied, "the key of %s %q has expired: it was granted for %s", by.Role, by.Name, units.Duration(g.Lifetime()))
	}
	return g.Grant, g.Check(p)
}

// Revoked reports whether a key, or its maker's, is known to have been revoked.
func (t *grantTable) Revoked(who credential.Identity) bool {
	g, known := t.grantOf(who)
	nameless := g.Name == "" // only the admin's notes knew of it
	return (g.Revoked && (known || nameless)) || (who.Maker != "" && t.Revoked(who.MadeBy()))
}

func (t *grantTable) grantOf(who credential.Identity) (_ grant, known bool) {
	g, known := t.findGrant(who.Key)
	return g, known && g.Name == who.Name && g.Role == who.Role
}

// findGrant looks a key up as it is and, for a grant that came from a checkpoint, by its hash.
func (t *grantTable) findGrant(key string) (grant, bool) {
	if g, known := t.Grants[key]; known {
		return g, true
	}
	g, known := t.Grants[checkpoint.HashKey(key).String()]
	return g, known
}

// Granted returns the names that hold a key in a role, be it suspended.
func (t *grantTable) Granted(role credential.Role) map[string]bool {
	names := map[string]bool{}
	for _, g := range t.Grants {
		if g.Role == role && g.inForce() {
			names[g.Name] = true
		}
	}
	for _, g := range t.Suspended {
		if g.Role == role {
			names[g.Name] = true
		}
	}
	return names
}

// GrantsInForce returns those that have not ended, by name.
func (t *grantTable) GrantsInForce() []control.Grant {
	grants := []control.Grant{}
	for g := range maps.Values(t.Grants) {
		if t.isLive(g) {
			grants = append(grants, g.Grant)
		}
	}
	slices.SortFunc(grants, func(a, b control.Grant) int { return cmp.Compare(a.Name, b.Name) })
	return grants
}

// grant is for the admin and registrars. It needs room in the checkpoint, which lists their keys.
func (t *grantTable) grant(by credential.Identity, g control.Grant, hasRoomFor func(claim) bool, now time.Time) error {
	if err := cmp.Or(t.checkMayGrant(by, g, hasRoomFor), CheckGrant(g)); err != nil {
		return err
	}
	if _, repeated := t.findGrant(g.Key); repeated {
		return nil
	}
	if !hasRoomFor(anyGrant) {
		return fail.As(fail.ErrUsage, "the checkpoint has no room for more grants")
	}
	if g.Name == string(credential.Admin) {
		return fail.As(fail.ErrUsage, "the name %q is the admin's", g.Name)
	}
	for _, other := range t.Grants {
		if other.Name == g.Name && t.isLive(other) {
			return fail.As(fail.ErrConflict, "%q already has a key: revoke it first, or choose another name", g.Name)
		}
	}
	g.Maker, g.Cache, g.Unlisted = "", false, false
	g, err := t.withLimits(g, now)
	if err != nil {
		return err
	}
	t.endSuspension(g.Name)
	t.remove(checkpoint.HashKey(g.Key).String()) // if the same key was suspended under its hash
	t.put(grant{Grant: g})
	t.startCountdown(g, now)
	return nil
}

// withLimits gives a new key its end. A suspended one keeps the limits that it had, whatever was asked.
func (t *grantTable) withLimits(g control.Grant, now time.Time) (control.Grant, error) {
	earlier, suspended := t.findSuspended(g.Key)
	if !suspended {
		g.Expires = time.Time{}
		if g.TTL != 0 {
			g.Expires = now.Add(g.Lifetime())
		}
		return g, nil
	}
	g.AddOnly, g.TTL, g.Expires = earlier.AddOnly, earlier.TTL, earlier.Expires
	g.Cache, g.Unlisted = earlier.Cache, earlier.Unlisted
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

func (t *grantTable) revoke(by credential.Identity, name string) error {
	if err := t.checkMayManage(by, name); err != nil {
		return err
	}
	t.endSuspension(name)
	err := fail.As(fail.ErrNotFound, "nobody named %q has been granted a key, unless it expired long ago and has nothing staged", name)
	for _, g := range t.Grants {
		if g.Name != name {
			continue
		}
		err = nil
		if !g.Revoked {
			g.Revoked = true
			t.put(g)
		}
	}
	return err
}

// allGrants returns every grant in a checkpoint's form.
func (t *grantTable) allGrants() []checkpoint.Grant {
	return t.grantsWhere(func(grant) bool { return true })
}

// grantsWhere returns some of them, and the suspended ones.
func (t *grantTable) grantsWhere(wanted func(grant) bool) (all []checkpoint.Grant) {
	for _, g := range t.Grants {
		if wanted(g) {
			all = append(all, toCheckpoint(g.Grant, g.state()))
		}
	}
	for _, g := range t.Suspended {
		all = append(all, toCheckpoint(g, checkpoint.Suspended))
	}
	checkpoint.SortGrants(all)
	return all
}

// restoreGrant gives a key the state that it has in a checkpoint, unless its own is more final.
func (t *grantTable) restoreGrant(from checkpoint.Grant, now time.Time) {
	restored := fromCheckpoint(from)
	sameKey := func(g control.Grant) bool { return checkpoint.HashKey(g.Key) == from.Key }
	for _, g := range t.findHashed(from.Key) {
		if g.Name != from.Name {
			continue
		}
		if g.state().Outlasts(from.State) {
			return
		}
		restored = g.Grant
		t.remove(g.Key)
	}
	if i := slices.IndexFunc(t.Suspended, sameKey); i >= 0 {
		restored = t.Suspended[i]
		t.Suspended = slices.Delete(t.Suspended, i, i+1)
	}
	if !from.State.HasEnded() {
		t.startCountdown(restored, now)
	}
	if from.State != checkpoint.Suspended {
		expired := from.State == checkpoint.Expired
		t.put(grant{Grant: restored, Expired: expired, Revoked: from.State.HasEnded() && !expired})
		return
	}
	t.edits = append(t.edits, grantEdit{Grant: toCheckpoint(restored, checkpoint.Suspended)})
	t.Suspended = append(t.Suspended, restored)
	slices.SortStableFunc(t.Suspended, func(a, b control.Grant) int { return cmp.Compare(a.Name, b.Name) })
}

func toCheckpoint(g control.Grant, state checkpoint.GrantState) checkpoint.Grant {
	hashed := checkpoint.Grant{Key: checkpoint.HashKey(g.Key), State: state, Name: g.Name, Role: string(g.Role), AddOnly: g.AddOnly}
	if g.Cache && g.Role == credential.Mirror {
		hashed.Role = cacheRole
	}
	if g.TTL != 0 {
		hashed.TTL, hashed.Expires = g.TTL, g.Expires.Unix()
	}
	for _, prefix := range g.Prefixes {
		hashed.Prefixes = append(hashed.Prefixes, string(prefix))
	}
	return hashed
}

func fromCheckpoint(g checkpoint.Grant) control.Grant {
	restored := control.Grant{Key: g.Key.String(), Name: g.Name, Role: roleOf(g), AddOnly: g.AddOnly, Cache: g.Role == cacheRole}
	if g.TTL != 0 {
		restored.TTL, restored.Expires = g.TTL, time.Unix(g.Expires, 0).UTC()
	}
	for _, prefix := range g.Prefixes {
		restored.Prefixes = append(restored.Prefixes, control.Path(prefix))
	}
	return restored
}
