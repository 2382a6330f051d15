package origin

import (
	"context"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// found serves [control.Found]. Any node takes the word, and only the leader reports success.
func (s *adminService) found(ctx context.Context, from control.Caller, _ control.None) (control.None, error) {
	if _, err := s.replica.authorize(from.Identity, control.MayAdminister); err != nil {
		return control.None{}, err
	}
	// Only init's configs have the online key. A store with a version has outlived its log.
	mayBeNew := s.config.OnlineKey != "" && s.replica.board.State().Newest.Version == 0
	if mayBeNew && !view(s.replica, (*state.State).Founded) {
		s.raft.Found()
	}
	_, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister)
	return control.None{}, err
}
