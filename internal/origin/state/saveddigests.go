package state

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A SavedDigest is what tells a request's rerun from a new request once its version is reverted. No checkpoint has room for that.
type SavedDigest struct {
	// These are as in a decision. Version is the one that first had its changes, or else Staged has them.
	Version  uint64                `json:"v,omitempty"`
	Staged   control.StageRevision `json:"staged,omitzero"`
	Digest   string                `json:"digest"`
	Job      string                `json:"job,omitempty"`
	Reverted []control.Path        `json:"reverted_in,omitempty"`
	StagedAs *StagedAs             `json:"staged_as,omitempty"`
}

// StagedAs leads from a named request that made a revision, and isn't known to be a job's, to its act. That has its sender, but no name.
type StagedAs struct {
	Name     string `json:"name"` // a digest
	Revision string `json:"revision"`
	Since    uint64 `json:"since"`
}

func (r *decision) stagedAs() *StagedAs {
	if r.StagedAs == nil && r.Job == "" && r.Name != "" && r.Staged != nil {
		return &StagedAs{r.Name, r.Staged.String(), r.Version}
	}
	return r.StagedAs
}

func (r *decision) saved() SavedDigest {
	saved := SavedDigest{Version: r.madeVersion(), Digest: r.Digest, Job: r.Job, Reverted: r.Reverted, StagedAs: r.stagedAs()}
	if r.awaitsLanding() {
		saved.Staged = *r.Staged
	}
	return saved
}

func (d SavedDigest) key() string { return fmt.Sprint(d.Version, " ", d.Staged, " ", d.Digest) }

// savedDigests returns those of the latest requests, oldest first.
func (q *requests) savedDigests() (saved []SavedDigest) {
	for _, r := range q.Decisions {
		if r.Digest != "" && r.Made && !r.isIdle() && r.Refusal == nil {
			saved = append(saved, r.saved())
		}
	}
	return saved
}

// restoreDigests takes in a backup's, whose versions have kept their numbers unless numberOf gives others.
// They go among the decisions that were restored since count returned logged, so that the oldest are forgotten first.
func (s *State) restoreDigests(saved []SavedDigest, logged uint64, numberOf func(uint64) uint64) {
	q := &s.Requests
	first := max(logged, q.Forgotten) - q.Forgotten
	added := slices.Clone(q.Decisions[first:])
	known := map[string][]*decision{}
	for _, r := range q.Decisions {
		key := r.saved().key()
		known[key] = append(known[key], r)
	}
	for _, d := range saved {
		restored := &decision{Version: s.Head().Version, Made: true, Digest: d.Digest}
		if d.Version != 0 {
			restored.Version = numberOf(d.Version)
		} else if _, kept := s.Staged.revision(d.Staged); kept {
			restored.Staged, restored.Counts = &d.Staged, Counts{1} // so that it isn't idle
		} else {
			continue
		}
		key := restored.saved().key()
		if len(known[key]) == 0 {
			restored.ID, known[key] = digest("", "restored", key), []*decision{restored}
			added = append(added, restored)
		}
		for _, r := range known[key] {
			r.Job, r.StagedAs = cmp.Or(d.Job, r.Job), cmp.Or(d.StagedAs, r.StagedAs)
			if len(d.Reverted) > 0 {
				r.Reverted = d.Reverted
			}
		}
	}
	slices.SortStableFunc(added, func(a, b *decision) int { return cmp.Compare(a.Version, b.Version) })
	q.Decisions = q.Decisions[:first]
	for _, r := range added {
		q.add(r)
	}
}

// Unlogged are the numbers of the versions, kept or lost, whose requests no log or backup gave to a recovery.
type Unlogged []versionRange

func (u Unlogged) has(version uint64) bool {
	return slices.ContainsFunc(u, func(r versionRange) bool { return r.First <= version && version <= r.Last })
}

// noteUnlogged follows a recovery's first version.
func (s *State) noteUnlogged(r Recover, logHead uint64) {
	logged := r.Recorded.Head
	if len(r.Unmirrored.Digests) == 0 { // as in a backup of release 0.8.0
		logged = min(logged, logHead)
	}
	q := &s.Requests
	q.Unlogged = slices.Concat(q.Unlogged, without(r.Unmirrored.Unlogged, q.Unlogged), Unlogged{{logged + 1, s.Head().Version - 1}})
}

// UnloggedReverts returns those that may have undone an unlogged version. They are unlogged themselves, or came
// in the week after a recovery that kept such versions or got them back, and the version before them is retained.
// Recorded are the reverts that the audit log has, which count where the checkpoint has none of their paths.
func (s *State) UnloggedReverts(recorded []checkpoint.Reverted) []checkpoint.Reverted {
	if len(s.Requests.Unlogged) == 0 {
		return nil
	}
	keys, returned := s.chain.Latest(), s.lastReturnLanded() != 0
	return slices.DeleteFunc(s.withUnlistedReverts(s.checkpoint.Reverted(), recorded), func(r checkpoint.Reverted) bool {
		before, retained := s.Root(r.Version - 1)
		follows := func(u versionRange) bool {
			recovered := s.checkpoint.Recovery(trust.Epoch(u.Last + 1)).Stamp
			isInHistory := keys.Before(u.Last+1) >= u.First || returned
			return r.Version > u.Last && isInHistory && InLateWindow(recovered, time.Unix(before.Stamp, 0))
		}
		return !s.Requests.Unlogged.has(r.Version) && (!retained || !slices.ContainsFunc(s.Requests.Unlogged, follows))
	})
}

// revertMessage matches what "slipway revert" says unless it is given a message.
var revertMessage = regexp.MustCompile(`^revert ((to )?\d+|".*")$`)

// withUnlistedReverts adds the unlogged reverts from before [Version9], which no checkpoint lists. The audit log or else their trees tell their paths.
func (s *State) withUnlistedReverts(all, recorded []checkpoint.Reverted) []checkpoint.Reverted {
	listed := map[uint64]bool{}
	for _, r := range all {
		listed[r.Version] = true
	}
	for _, r := range recorded {
		if !listed[r.Version] && s.KeptAt(r.Version) != 0 {
			all = append(all, r)
		}
	}
	for _, root := range s.roots {
		if s.Requests.Unlogged.has(root.Version) && !listed[root.Version] && revertMessage.MatchString(root.Message) {
			all = append(all, checkpoint.Reverted{Version: root.Version, Path: checkpoint.AnyPath})
		}
	}
	return all
}

// LatelyUnlogged returns the first and last numbers that the past week's recoveries left unlogged, or zeros.
func (s *State) LatelyUnlogged(now time.Time) (first, last uint64) {
	for _, u := range s.Requests.Unlogged {
		if u.First <= u.Last && InLateWindow(s.checkpoint.Recovery(trust.Epoch(u.Last+1)).Stamp, now) {
			first, last = min(cmp.Or(first, u.First), u.First), max(last, u.Last)
		}
	}
	return first, last
}

// UnloggedUntil returns a stamp that no unlogged version's file is later than.
func (s *State) UnloggedUntil() int64 {
	until := s.checkpoint.RecoveredAt(s.Head().Version)
	if landed := s.lastReturnLanded(); landed != 0 {
		next, _ := s.findRoot(landed) // or the first that is retained after it
		until = max(until, s.roots[min(next, len(s.roots)-1)].Stamp)
	}
	return until
}

// UnloggedEnd returns the first version that has all of the unlogged ones' changes.
func (s *State) UnloggedEnd() uint64 {
	return max(trust.Epoch(s.Head().Version)*trust.EpochSize+1, s.lastReturnLanded())
}

// KeptAt returns the stamp of the recovery that kept an unlogged version's changes, or 0.
func (s *State) KeptAt(version uint64) int64 {
	if recovery := s.checkpoint.Recovery(trust.Epoch(version) + 1); version < recovery.LacksFrom && s.Requests.Unlogged.has(version) {
		return recovery.Stamp
	}
	return 0
}

func (s *State) lastReturnLanded() (version uint64) {
	for _, r := range s.Returns {
		version = max(version, r.LandedIn)
	}
	return version
}
