package state

import (
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/store/refs"
)

// Unmirrored is the part of the state that no checkpoint has. It outlasts the origin's disks only in a backup.
type Unmirrored struct {
	Record Record `json:"record,omitzero"`
	Stages Stages `json:"stages,omitzero"`
	// Unlisted are the hashes of the keys that the admin has unlisted, sorted.
	Unlisted []string `json:"unlisted,omitempty"`
	// LeftBehind and Returns are the state's. A recovery restores them from [Version9] on.
	LeftBehind []LeftNode `json:"left_behind,omitempty"`
	Returns    []Return   `json:"returns,omitempty"`
	// These are kept from [Version9] on too.
	OrderedPaths []OrderedPath `json:"ordered_paths,omitempty"`
	Digests      []SavedDigest `json:"digests,omitempty"`
	Unlogged     Unlogged      `json:"unlogged,omitempty"`
	// MissedIDs has the version that each of some names made, in a history that a recovery lost.
	MissedIDs map[string]uint64 `json:"missed_ids,omitempty"`
}

// UnmirroredKinds are the kinds of its refs, as an operator knows them.
var UnmirroredKinds = map[refs.Kind]string{refs.Record: "the audit log", refs.Stage: "the stages"}

// Unmirrored returns that part. Later commands leave it alone.
func (s *State) Unmirrored() Unmirrored {
	return Unmirrored{
		Record: s.RecordSoFar(), Stages: s.Staged, Unlisted: s.unlistedKeys(), LeftBehind: s.LeftBehind, Returns: s.Returns,
		OrderedPaths: slices.Clip(s.OrderedPaths), Digests: s.Requests.savedDigests(), Unlogged: s.Requests.Unlogged, MissedIDs: maps.Clone(s.Requests.Missed),
	}
}

func (s *State) restoreUnmirrored(u Unmirrored) {
	s.Record = u.Record
	s.restoreStages(u.Stages)
	if s.AtVersion9() {
		s.LeftBehind, s.Returns, s.OrderedPaths = u.LeftBehind, u.Returns, slices.Clip(u.OrderedPaths)
		s.noteMissedIDs(u.MissedIDs)
	}
}

// Refs returns the trees that it needs.
func (u Unmirrored) Refs() (needed []refs.Ref) {
	for _, tree := range u.Record.Trees() {
		needed = append(needed, refs.Hashed(refs.Record, tree))
	}
	for _, tree := range u.Stages.Trees() {
		needed = append(needed, refs.Hashed(refs.Stage, tree))
	}
	return needed
}
