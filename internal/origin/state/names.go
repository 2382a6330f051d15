package state

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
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

// nameKeys adds a job's own, which it keeps under a key with other prefixes. Release 0.8.0 had only that.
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
	return !found || !s.isRevoked(revision)
}

// RequestDigest shortens the hash of what a request asks for. All of a maker's jobs share theirs.
func (s *State) RequestDigest(by credential.Identity, sum []byte) string {
	owner := by.Name
	if by.Maker != "" && s.AtVersion9() {
		owner = credential.MakerName(by.Name) + "\n"
	}
	return digest(owner, "asks", string(sum))
}

// maxSeconds is how many of the latest keys to repeat a revision are kept.
const maxSeconds = 8

// keys returns those that have been told that the revision has their changes.
func (r Revision) keys() []credential.Identity {
	return append([]credential.Identity{r.By}, r.Seconds...)
}

// isRevoked reports whether no key stands for a revision any more.
func (s *State) isRevoked(r Revision) bool {
	return s.Revoked(r.By) && !slices.ContainsFunc(r.Seconds, func(by credential.Identity) bool { return !s.Revoked(by) })
}

// NeedsSecond reports whether a job that repeats a revision would lose it if another job's key were revoked, or may just have.
func (s *State) NeedsSecond(by credential.Identity, at control.StageRevision) bool {
	r, waits := s.Staged.revision(at)
	own, _ := s.findGrant(by.Key)
	first, _ := s.findGrant(r.By.Key)
	return s.AtVersion9() && by.Maker != "" && (!waits || (!slices.Contains(r.keys(), by) && (first.AddOnly || !own.AddOnly)))
}

// A Second lets a job's key stand for the revision that has its request's name, and asks for just the same.
type Second struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

func (s *State) second(by credential.Identity, request Second) error {
	if err := s.MayPublish(by); err != nil {
		return err
	}
	earlier, _, _ := s.find(by, request.ID, request.Name) // or it has been dropped
	if earlier == nil {
		return ErrStale
	}
	if !earlier.awaitsLanding() || !s.NeedsSecond(by, *earlier.Staged) {
		return nil
	}
	stage := s.Staged.Find(earlier.Staged.Name)
	at := slices.IndexFunc(stage.Revisions, func(r Revision) bool { return r.Number == earlier.Staged.Revision })
	if at < 0 {
		return nil
	}
	stage.Revisions = slices.Clone(stage.Revisions)
	r := &stage.Revisions[at]
	r.Seconds = slices.Concat(r.Seconds[max(0, len(r.Seconds)+1-maxSeconds):], []credential.Identity{by})
	s.setStage(stage)
	return nil
}
