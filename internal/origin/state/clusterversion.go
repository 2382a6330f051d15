package state

import (
	"fmt"

	"github.com/harborline/slipway/internal/base/fail"
)

// A ClusterVersion says what the origin's nodes may use, in the log and between them. They may run
// releases one apart, so the leader raises it only once every member has said that it can follow.
//
// It is also the format of commands and snapshots. A node stops at one that is above its
// release's, and passes over any field that it doesn't know in the others. Versions 1 and 2
// occur only in what releases 0.3.0 to 0.5.0 have stored.
type ClusterVersion int

const (
	// Version5 is what release 0.5.0 can follow.
	Version5 ClusterVersion = 3
	// Version6 adds groups, shared stamps and the checkpoint, in release 0.6.0.
	Version6 ClusterVersion = 4
	// Version7 is release 0.7.0's.
	Version7 ClusterVersion = 5
	// Version8 is release 0.8.0's.
	Version8 ClusterVersion = 6
	// Version9 is release 0.9.0's.
	Version9 ClusterVersion = 7
	// OldestVersion is the lowest at which a leader serves. Earlier ones are only replayed.
	OldestVersion = Version8
	// NewestVersion is this release's.
	NewestVersion = Version9
)

// AtVersion7 gates all that release 0.7.0 changes in the effect of a command. Every node signs the checkpoints,
// and signs them again at each replay, so an earlier entry must give the state that it always gave.
func (s *State) AtVersion7() bool { return s.ClusterVersion() >= Version7 }

// AtVersion8 is the same gate for release 0.8.0.
func (s *State) AtVersion8() bool { return s.ClusterVersion() >= Version8 }

// AtVersion9 is the same gate for release 0.9.0.
func (s *State) AtVersion9() bool { return s.ClusterVersion() >= Version9 }

// RequireVersion9 refuses what a member may not be able to follow.
func (s *State) RequireVersion9() error { return s.require(Version9, "0.9.0") }

// RequireVersion8 is the same for the entries that release 0.8.0 left.
func (s *State) RequireVersion8() error { return s.require(Version8, "0.8.0") }

func (s *State) require(version ClusterVersion, release string) error {
	if s.ClusterVersion() >= version {
		return nil
	}
	return fail.As(fail.ErrUnavailable, "this needs release %s on every origin node: start every member on it, or remove the others", release)
}

// ClusterVersion returns what every member can follow. It never falls.
func (s *State) ClusterVersion() ClusterVersion { return max(s.Version, Version5) }

func checkFormat(found ClusterVersion) error {
	if found < 1 || found > NewestVersion {
		return fmt.Errorf("the origin's log has format %d; this program reads up to format %d", found, NewestVersion)
	}
	return nil
}
