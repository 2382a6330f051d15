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
	// Builders get fewer, from an allowance of their own, so that a farm leaves a fix its lanes.
	builderLanes            = uploadLanes / 2
	builderTicketsAtOnce    = 4
	builderTicketsPerSecond = 1
)

// wideTickets limit the tickets that allow lanes.
type wideTickets struct{ versions, stages *rate.Limiter }

func newWideTickets() wideTickets {
	return wideTickets{rate.NewLimiter(wideTicketsPerSecond, wideTicketsAtOnce), rate.NewLimiter(builderTicketsPerSecond, builderTicketsAtOnce)}
}

// lanesFor returns [control.Ticket.Lanes].
func (s *publishService) lanesFor(opening control.Opening) int {
	switch leader := s.gateway.leader.Load(); {
	case leader == nil:
	case opening.Staged && leader.wideTickets.stages.Allow():
		return builderLanes
	case !opening.Staged && leader.wideTickets.versions.Allow():
		return uploadLanes
	}
	return 0
}

// admitPiece lets a piece of an upload wait for the others.
func (s *uploadService) admitPiece(ctx context.Context, from control.Caller) error {
	_, _, err := s.gateway.admit(ctx, from, control.MayAdd)
	return err
}
