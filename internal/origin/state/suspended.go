package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// No source can show that it has seen the last revocation. So a recovery takes every
// grant but a mirror's lasting one out of force, and the admin grants the same keys again.
// A suspended key is absent from Grants.

// SurvivesRecovery reports whether a key may stay in force without the admin's word. A mirror can give only
// what verifies. But only a clock could say that a key with an end hasn't reached it.
func SurvivesRecovery(g checkpoint.Grant) bool {
	return roleOf(g) == credential.Mirror && g.TTL == 0
}

func (t *grantTable) restoreGrants(grants []checkpoint.Grant, resumable []string, now time.Time) {
	for _, g := range grants {
		t.restoreGrant(g, now)
	}
	t.Resumable = resumable
}

// addFoundGrants records the grants and revocations that the audit log lacks.
func (r *Record) addFoundGrants(recorded, found []checkpoint.Grant, now time.Time) {
	states := map[checkpoint.KeyHash]checkpoint.GrantState{}
	for _, g := range recorded {
		states[g.Key] = g.State
	}
	for _, g := range found {
		if g.Role == "" { // only the admin's notes know of it, and they don't say whose it was
			continue
		}
		before, known := states[g.Key]
		if !known {
			act := control.Act{Time: now, By: recoverer}
			describeGrant(&act, fromCheckpoint(g))
			r.add(0, act)
		}
		if g.State.Outlasts(before) {
			act := control.Act{Time: now, By: recoverer, Action: endAction(g.State), Subject: g.Name}
			r.add(0, act)
		}
	}
}

// Suspensions is [State.SuspendedGrants] for the admin.
func (t *grantTable) Suspensions() []control.Suspension {
	all := []control.Suspension{}
	for _, g := range t.Suspended {
		all = append(all, control.Suspension{Grant: g, Resumable: slices.Contains(t.Resumable, g.Name)})
	}
	return all
}

// SuspendedGrants returns the grants that await the admin's word after a recovery, by name.
func (t *grantTable) SuspendedGrants() []control.Grant {
	return append([]control.Grant{}, t.Suspended...)
}

func (t *grantTable) findSuspended(key string) (control.Grant, bool) {
	for _, g := range t.Suspended {
		if checkpoint.HashKey(g.Key) == checkpoint.HashKey(key) {
			return g, true
		}
	}
	return control.Grant{}, false
}

// checkSuspended refuses a suspended key, and those of its jobs. A publisher is told to wait.
func (t *grantTable) checkSuspended(by credential.Identity) error {
	if by.Maker != "" {
		by = by.MadeBy()
	}
	if g, suspended := t.findSuspended(by.Key); !suspended || g.Name != by.Name {
		return nil
	}
	reason := fmt.Sprintf(`the key of %s %q is suspended since the origin was recovered, until the admin runs "slipway grant resume"`, by.Role, by.Name)
	if by.Role == credential.Publisher {
		return &control.RetryError{Reason: reason}
	}
	return fail.As(control.ErrDenied, "%s", reason)
}

// endSuspension revokes the name's suspended key, if it has one.
func (t *grantTable) endSuspension(name string) {
	i := slices.IndexFunc(t.Suspended, func(g control.Grant) bool { return g.Name == name })
	if i >= 0 {
		t.put(grant{Grant: t.Suspended[i], Revoked: true})
		t.Suspended = slices.Delete(t.Suspended, i, i+1)
		t.Resumable = slices.DeleteFunc(t.Resumable, func(other string) bool { return other == name })
	}
}
