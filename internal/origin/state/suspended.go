package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
)

// No source can show that it has seen the last revocation. So a recovery takes every
// grant but a mirror's lasting one out of force, and the admin grants the same keys again.
// A suspended key is absent from Grants.

// SurvivesRecovery reports whether a key may stay in force without the admin's word. A mirror can give only
// what verifies. But only a clock could say that a key with an end hasn't reached it.
func SurvivesRecovery(g checkpoint.Grant) bool {
	return g.Role == string(credential.Mirror) && g.TTL == 0
}

func (s *State) restoreGrants(grants []checkpoint.Grant, resumable []string, now time.Time) {
	for _, g := range grants {
		s.restoreGrant(g, now)
	}
	s.Resumable = resumable
}

// recordFoundGrants records the grants and revocations that the permanent record lacks.
func (s *State) recordFoundGrants(recorded, found []checkpoint.Grant, now time.Time) {
	states := map[checkpoint.KeyHash]checkpoint.GrantState{}
	for _, g := range recorded {
		states[g.Key] = g.State
	}
	for _, g := range found {
		before, known := states[g.Key]
		if !known {
			act := control.Act{Time: now, By: recoverer}
			describeGrant(&act, fromCheckpoint(g))
			s.Record.Pending = append(s.Record.Pending, Entry{Act: act})
		}
		if g.State.Outlasts(before) {
			act := control.Act{Time: now, By: recoverer, Action: endAction(g.State), Subject: g.Name}
			s.Record.Pending = append(s.Record.Pending, Entry{Act: act})
		}
	}
}

// Suspensions is [State.SuspendedGrants] for the admin.
func (s *State) Suspensions() []control.Suspension {
	all := []control.Suspension{}
	for _, g := range s.Suspended {
		all = append(all, control.Suspension{Grant: g, Resumable: slices.Contains(s.Resumable, g.Name)})
	}
	return all
}

// SuspendedGrants returns the grants that await the admin's word after a recovery, by name.
func (s *State) SuspendedGrants() []control.Grant { return append([]control.Grant{}, s.Suspended...) }

func (s *State) findSuspended(key string) (control.Grant, bool) {
	for _, g := range s.Suspended {
		if checkpoint.HashKey(g.Key) == checkpoint.HashKey(key) {
			return g, true
		}
	}
	return control.Grant{}, false
}

// checkSuspended refuses a suspended key. A publisher is told to wait.
func (s *State) checkSuspended(by credential.Identity) error {
	if g, suspended := s.findSuspended(by.Key); !suspended || g.Name != by.Name {
		return nil
	}
	reason := fmt.Sprintf(`the key of %s %q is suspended since the origin was recovered, until the admin runs "slipway grant resume"`, by.Role, by.Name)
	if by.Role == credential.Publisher {
		return &control.RetryError{Reason: reason}
	}
	return fail.As(control.ErrDenied, "%s", reason)
}

// endSuspension revokes the name's suspended key, if it has one.
func (s *State) endSuspension(name string) {
	i := slices.IndexFunc(s.Suspended, func(g control.Grant) bool { return g.Name == name })
	if i >= 0 {
		s.Grants[s.Suspended[i].Key] = grant{Grant: s.Suspended[i], Revoked: true}
		s.Suspended = slices.Delete(s.Suspended, i, i+1)
		s.Resumable = slices.DeleteFunc(s.Resumable, func(other string) bool { return other == name })
	}
}
