package state

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// maxImmutableBytes bounds all the write-once patterns together.
const maxImmutableBytes = 64 << 10

// AddImmutable declares write-once patterns. The leader has checked them against the versions up to Head.
type AddImmutable struct {
	Patterns []string `json:"patterns"`
	Head     uint64   `json:"head"`
	// Tombstones are for the matches that those versions have deleted.
	Tombstones []checkpoint.Tombstone `json:"tombstones,omitempty"`
}

func (s *State) addImmutable(by credential.Identity, a AddImmutable) error {
	if err := s.RequireVersion8(); err != nil {
		return err
	}
	if _, err := s.Authorize(by, control.MayAdminister); err != nil {
		return err
	}
	if a.Head != s.Head().Version {
		return ErrStale
	}
	all := s.checkpoint.Immutable()
	known := len(all)
	for _, pattern := range a.Patterns {
		if !slices.ContainsFunc(all, func(i checkpoint.Immutable) bool { return i.Pattern == pattern }) {
			all = append(all, checkpoint.Immutable{Pattern: pattern, Since: a.Head})
		}
	}
	size := 0
	for _, i := range all {
		size += len(i.Pattern)
	}
	if size > maxImmutableBytes {
		return fail.As(fail.ErrUsage, "the immutable patterns would have %d bytes; the limit is %d, so use fewer and wider ones", size, maxImmutableBytes)
	}
	if err := s.checkRoomForPaths(checkpoint.PathRules{Tombstones: a.Tombstones}); err != nil {
		return err
	}
	s.unsigned.paths = checkpoint.PathRules{Immutable: all[known:], Tombstones: a.Tombstones}
	return nil
}

func (s *State) notePaths(d Draft) {
	if s.AtVersion8() {
		paths := &s.unsigned.paths
		paths.Tombstones = append(paths.Tombstones, d.Tombstones...)
		paths.SuiteDates = append(paths.SuiteDates, d.SuiteDates...)
	}
}

func describeImmutable(act *control.Act, added []checkpoint.Immutable) {
	act.Action = control.MadeImmutable
	for _, i := range added {
		act.Paths = append(act.Paths, control.Path(i.Pattern))
	}
}
