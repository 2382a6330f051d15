package state

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// IDSpace names the requests that a key's names and digests are compared with. A job that is run again gets another key
// and name, so from [Version9] on the jobs of one maker share a space if they have the same prefixes.
func (s *State) IDSpace(by credential.Identity) string {
	if by.Maker == "" || !s.AtVersion9() {
		return by.Name
	}
	job, _ := s.findGrant(by.Key) // or it may do nothing
	prefixes := slices.Compact(slices.Sorted(slices.Values(job.Prefixes)))
	return fmt.Sprint(credential.MakerName(by.Name), "\n", object.Sum(fmt.Appendf(nil, "%q", prefixes))) // which no key can be called
}

// nameKey returns the digest under which a request's name is kept, or "" for no name.
func (s *State) nameKey(by credential.Identity, name string) string {
	if name == "" {
		return ""
	}
	return digest(s.IDSpace(by), "name", name)
}

// nameKeys adds the one that release 0.8.0 used.
func (s *State) nameKeys(by credential.Identity, name string) []string {
	if name == "" {
		return nil
	}
	return slices.Compact([]string{s.nameKey(by, name), digest(by.Name, "name", name)})
}

// holdsName reports whether a request still stands for its name. One whose revision is a revoked key's can never land.
func (s *State) holdsName(r *decision) bool {
	if !r.awaitsLanding() || !s.AtVersion9() {
		return true
	}
	revision, found := s.Staged.revision(*r.Staged)
	return !found || !s.Revoked(revision.By)
}
