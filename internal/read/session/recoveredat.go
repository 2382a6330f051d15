package session

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

// RecoveredBy returns the latest time at which a root's epoch can have begun. Unless the root is the epoch's
// first that is before its own stamp, under which the next version may still change any file.
func RecoveredBy(root trust.SignedRoot) int64 {
	if trust.Epoch(root.Version-1) < trust.Epoch(root.Version) {
		return root.Stamp
	}
	return root.Stamp - 1
}

// RecoveredAt returns the time at which the version's epoch began, or 0 if the session's server doesn't soon say.
func (s *Session) RecoveredAt(ctx context.Context) int64 {
	if s.holder == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	signed, err := s.reader.fetchCheckpoint(ctx, s.holder)
	if err != nil {
		return 0
	}
	return signed.RecoveredAt(s.root.Version)
}
