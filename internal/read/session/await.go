package session

import (
	"context"
	"math"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// AwaitNewer waits until the session's server says that it has a newer version or newer
// takedown orders, for [wire.MaxWait] at most. That is only a hint that a pin is worth making.
func (s *Session) AwaitNewer(ctx context.Context) (news bool) {
	watch := wire.Watch{After: math.MaxInt64, Whole: s.root.Version + 1, Takedowns: s.reader.takedowns.known.Load().Serial + 1}
	a, err := s.holder.Watch(ctx, watch)
	return err == nil && (a.Whole >= watch.Whole || a.Takedowns >= watch.Takedowns)
}

// KnownTakedowns returns the orders that the reader has, and asks no server.
func (r *Reader) KnownTakedowns() trust.Takedowns { return r.takedowns.known.Load().Takedowns }
