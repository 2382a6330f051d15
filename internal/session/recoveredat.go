package session

import (
	"context"
	"time"
)

// RecoveredAt returns the time at which the version's epoch began, or 0 if the session's server doesn't soon say.
func (s *Session) RecoveredAt(ctx context.Context) int64 {
	if s.holder == nil {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	signed, err := s.holder.Checkpoint(ctx, s.reader.state.chain(), nil)
	if err != nil {
		return 0
	}
	return signed.RecoveredAt(s.root.Version)
}
