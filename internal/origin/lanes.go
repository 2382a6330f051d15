package origin

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/protocol/control"
)

// A far publisher may upload over uploadLanes connections. Only so many tickets allow that,
// or a farm's handshakes would swamp the leader. See journal/far-uploads.md.
const (
	uploadLanes          = 96
	wideTicketsAtOnce    = 8
	wideTicketsPerSecond = 4
)

func newWideTickets() *rate.Limiter { return rate.NewLimiter(wideTicketsPerSecond, wideTicketsAtOnce) }

// lanesFor returns [control.Ticket.Lanes].
func (s *publishService) lanesFor(opening control.Opening) int {
	if leader := s.gateway.leader.Load(); leader == nil || opening.Staged || !leader.wideTickets.Allow() {
		return 0
	}
	return uploadLanes
}

// admitPiece lets a piece of an upload wait for the others.
func (s *uploadService) admitPiece(ctx context.Context, from control.Caller) error {
	_, _, err := s.gateway.admit(ctx, from, control.MayAdd)
	return err
}
