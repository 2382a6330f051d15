package state

import (
	"slices"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A job that is run again gets another key, with another name. So from [Version9] on, its request's name is also kept
// under a shared one, which stands for its maker, that name and its paths. Jobs that only have an id in common stay apart.

// SharedName returns that digest, given the hash of the paths. It is empty for a key that is no job's.
func (s *State) SharedName(by credential.Identity, name string, paths []byte) string {
	if by.Maker == "" || name == "" || !s.AtVersion9() {
		return ""
	}
	return digest(credential.MakerName(by.Name), "job", string(paths)+name)
}

// nameKeys returns the digests under which a request's name is kept, with its key's own first.
func nameKeys(by credential.Identity, name string, shared []string) []string {
	if name == "" {
		return nil
	}
	return slices.DeleteFunc(append([]string{digest(by.Name, "name", name)}, shared...), func(key string) bool { return key == "" })
}

// holdsName reports whether a request still stands for its name. One whose revision is a revoked key's can never land.
func (s *State) holdsName(r *decision) bool {
	if !r.awaitsLanding() || !s.AtVersion9() {
		return true
	}
	revision, found := s.Staged.revision(*r.Staged)
	return !found || !s.isRevoked(revision)
}

// RequestDigests shorten the hash of what a request asks for. All of a maker's jobs share the one to keep. Release 0.8.0 kept the key's own.
func (s *State) RequestDigests(by credential.Identity, sum []byte) (kept, own string) {
	own = digest(by.Name, "asks", string(sum))
	if by.Maker == "" || !s.AtVersion9() {
		return own, own
	}
	return digest(credential.MakerName(by.Name), "job asks", string(sum)), own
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

// A Second says that a job asks for just the same as the request which has its shared name. Its key then
// has that request's outcome under its own name, and stands for the revision if that is yet to land.
type Second struct {
	ID     string `json:"id"`
	Name   string `json:"name"`
	Shared string `json:"shared"`
}

func (s *State) second(by credential.Identity, request Second) error {
	if err := s.MayPublish(by); err != nil {
		return err
	}
	earlier, _, _ := s.find(by, request.ID, request.Name, request.Shared)
	if earlier == nil || earlier.Refusal != nil { // it has just been dropped
		return ErrStale
	}
	if own := digest(by.Name, "name", request.Name); earlier.Name != own {
		s.Requests.addNamed(*earlier, digest(by.Name, "job", request.ID), own)
	}
	if !earlier.awaitsLanding() || !earlier.Made {
		return nil
	}
	stage := s.Staged.Find(earlier.Staged.Name)
	at := slices.IndexFunc(stage.Revisions, func(r Revision) bool { return r.Number == earlier.Staged.Revision })
	if at < 0 || slices.Contains(stage.Revisions[at].keys(), by) {
		return nil
	}
	own, _ := s.findGrant(by.Key)
	if first, _ := s.findGrant(stage.Revisions[at].By.Key); own.AddOnly && !first.AddOnly { // which may have replaced files
		return nil
	}
	stage.Revisions = slices.Clone(stage.Revisions)
	r := &stage.Revisions[at]
	r.Seconds = slices.Concat(r.Seconds[max(0, len(r.Seconds)+1-maxSeconds):], []credential.Identity{by})
	s.setStage(stage)
	return nil
}

// NeedsSecond reports whether a [Second] could change anything, given the outcome of the request that it repeats.
func (s *State) NeedsSecond(by credential.Identity, request Second, earlier control.Outcome) bool {
	if earlier.Staged != nil && earlier.LandedIn == 0 {
		r, _ := s.Staged.revision(*earlier.Staged) // or it has just ended
		return !slices.Contains(r.keys(), by)
	}
	return s.Requests.byDigest[request.Shared] != nil && s.Requests.byDigest[digest(by.Name, "name", request.Name)] == nil
}
