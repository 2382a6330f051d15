package state

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A job that has lost its state folder, and has no name, is known only by the digest of what it asks for.
// To run it again does no harm, unless its version has been reverted since.

// noteRevert marks the requests that a revert has undone. Undoes is as in [control.Request].
func (q *requests) noteRevert(undoes string, folders []control.Path) {
	how, number, _ := strings.Cut(undoes, " ")
	version, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		return
	}
	if len(folders) == 0 {
		folders = []control.Path{""}
	}
	for _, r := range q.Decisions {
		made := r.madeVersion()
		if r.Digest != "" && made != 0 && (how == "of" && made == version || how == "to" && made > version) {
			r.Reverted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Reverted, folders))))
		}
	}
}

// revertedBy takes a revert's [Draft.Paths].
func revertedBy(version uint64, paths []control.Path) (all []checkpoint.Reverted) {
	if len(paths) == 0 || len(paths) > checkpoint.MaxRevertedPaths {
		return []checkpoint.Reverted{{Version: version, Path: checkpoint.AnyPath}}
	}
	for _, path := range paths {
		all = append(all, checkpoint.Reverted{Version: version, Path: checkpoint.ShortHash(string(path))})
	}
	return all
}

// madeVersion returns the version that first had the request's changes, or 0.
func (r *decision) madeVersion() uint64 {
	switch {
	case !r.Made:
		return 0
	case r.Staged != nil:
		return r.LandedIn
	}
	return r.Version
}

// isIdle reports whether the request made a revision that only repeated what was there.
func (r *decision) isIdle() bool {
	return r.Staged != nil && r.Counts == Counts{} && len(r.Reverted) == 0
}

// Reverted says in which folders, if any, a version has been undone.
type Reverted struct {
	Version uint64
	Folders []control.Path
	// paths have been reverted since, in [Unlogged] versions, which don't say what they undo.
	paths map[uint64]bool
	// Large are such versions too, whose paths were too many to list.
	Large []uint64
}

// IsUndone reports whether any of the version may be.
func (r Reverted) IsUndone() bool { return len(r.Folders)+len(r.paths)+len(r.Large) > 0 }

// Covers reports whether a change may touch what has been undone, other than by a large revert.
func (r Reverted) Covers(c manifest.Change) bool {
	if len(r.paths) > 0 && r.paths[checkpoint.ShortHash(c.Path)] {
		return true
	}
	return slices.ContainsFunc(r.Folders, func(folder control.Path) bool {
		return manifest.Within(c.Path, string(folder)) || (c.New.Kind != manifest.Dir && manifest.Within(string(folder), c.Path))
	})
}

// FindReverted tells of the last request with a digest that made a version.
func (s *State) FindReverted(digest string) Reverted {
	for _, r := range slices.Backward(s.Requests.Decisions) {
		if r.Made && r.Digest == digest && !r.isIdle() {
			return s.revertOf(r, s.checkpoint.Reverted)
		}
	}
	return Reverted{}
}

// JobHasLanded reports whether any of a maker's jobs has made a version under a name.
func (s *State) JobHasLanded(by credential.Identity, name string) bool {
	job := s.SharedName(by, name, nil)
	return slices.ContainsFunc(s.Requests.Decisions, func(r *decision) bool { return r.Job == job && r.madeVersion() != 0 })
}

func (s *State) revertOf(r *decision, ring func() []checkpoint.Reverted) Reverted {
	found := Reverted{Version: r.madeVersion(), Folders: r.Reverted}
	if found.Version == 0 || len(found.Folders) > 0 || trust.Epoch(found.Version) == trust.Epoch(s.Head().Version) {
		return found
	}
	found.paths = map[uint64]bool{}
	for _, path := range ring() {
		switch {
		case path.Version <= found.Version || !s.Requests.Unlogged.has(path.Version):
		case path.Path == checkpoint.AnyPath:
			found.Large = append(found.Large, path.Version)
		default:
			found.paths[path.Path] = true
		}
	}
	return found
}

// RevertedJobs returns the reverted versions that a maker's jobs have made under a name.
func (s *State) RevertedJobs(by credential.Identity, name string) (all []Reverted) {
	job, ring := s.SharedName(by, name, nil), sync.OnceValue(s.checkpoint.Reverted)
	for _, r := range s.Requests.Decisions {
		if r.Job != job || slices.ContainsFunc(all, func(known Reverted) bool { return known.Version == r.madeVersion() }) {
			continue
		}
		if found := s.revertOf(r, ring); found.IsUndone() {
			all = append(all, found)
		}
	}
	return all
}

// A NamedRequest is a reverted one that had a name.
type NamedRequest struct {
	Reverted
	// Act is its entry in the audit log, which comes no earlier than that of the version Since.
	Act   ActName
	Since uint64
	name  string
}

// An ActName has the version or else the revision that an act made.
type ActName struct {
	Version  uint64
	Revision string
}

// WasSentAs reports whether the request had some publisher and name.
func (r NamedRequest) WasSentAs(publisher, name string) bool {
	return r.name == digest(publisher, "name", name)
}

// RevertedNamed returns those that aren't known to be jobs'. Before [Version9] none was.
func (s *State) RevertedNamed() (all []NamedRequest) {
	for _, r := range s.Requests.Decisions {
		if r.Job != "" || len(r.Reverted) == 0 {
			continue
		}
		reverted := Reverted{Version: r.madeVersion(), Folders: r.Reverted}
		if as := r.stagedAs(); as != nil {
			all = append(all, NamedRequest{reverted, ActName{Revision: as.Revision}, as.Since, as.Name})
		} else if r.Name != "" {
			all = append(all, NamedRequest{reverted, ActName{Version: r.Version}, r.Version, r.Name})
		}
	}
	return all
}
