package lag

import (
	"context"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/watch"
)

// Beside is a [System] on one machine, with a reader on each mirror's own host.
type Beside struct {
	Publisher
	Dials []watch.Dial // from each mirror's host
}

// Follow does what a watcher on a real machine does.
func (b Beside) Follow(ctx context.Context, r *Record, mirror int) error {
	watch.Follow(ctx, b.Dials[mirror], r.Mirrors[mirror].URL, func(e watch.Event) { r.noteEvent(ctx, mirror, e) })
	return nil
}
