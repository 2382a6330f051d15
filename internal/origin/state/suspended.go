package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
)

// No disk can show that it has seen the last revocation. So a recovery takes
// every grant out of force, and the admin grants the same keys again.
//
// A suspended key is absent from Grants. Release 0.4.0, which doesn't know the list of
// them, therefore refuses and accepts the same publishes.

func (s *State) suspendGrants() {
	for _, g := range s.GrantsInForce() {
		delete(s.Grants, g.Key)
		s.Suspended = append(s.Suspended, g)
	}
	slices.SortFunc(s.Suspended, func(a, b control.Grant) int { return cmp.Compare(a.Name, b.Name) })
}

// revokeMirrors revokes the suspended mirrors that hold one of the keys. Unlike a publisher,
// which can wait for the admin, a suspended mirror stays on the signed list.
func (s *State) revokeMirrors(keys []string, now time.Time) {
	for _, g := range s.SuspendedGrants() {
		if g.Role == credential.Mirror && slices.Contains(keys, g.Key) {
			s.endSuspension(g.Name)
			act := control.Act{Time: now, By: recoverer, Action: control.Revoked, Subject: g.Name}
			s.Record.Pending = append(s.Record.Pending, Entry{Act: act})
		}
	}
}

// SuspendedGrants returns the grants that await the admin's word after a recovery, by name.
func (s *State) SuspendedGrants() []control.Grant { return append([]control.Grant{}, s.Suspended...) }

// checkSuspended refuses a suspended key. A publisher is told to wait.
func (s *State) checkSuspended(by credential.Identity) error {
	sameKey := func(g control.Grant) bool {
		return g.Name == by.Name && checkpoint.HashKey(g.Key) == checkpoint.HashKey(by.Key)
	}
	if !slices.ContainsFunc(s.Suspended, sameKey) {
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
	}
}
