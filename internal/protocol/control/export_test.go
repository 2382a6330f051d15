package control

import (
	"context"

	"github.com/harborline/slipway/internal/format/trust"
)

// Asker returns a function that looks into a doubt as one client would, and gives the newest key list that it has.
func Asker(keys *trust.Chain) func(context.Context, Doubt) []byte {
	news := &inquirer{keys: keys, running: context.Background(), questions: map[topic]*question{}}
	return func(ctx context.Context, doubt Doubt) []byte {
		news.await(&attempt{ctx: ctx}, &doubt, untilEnded)
		if known := news.newest(); known != nil {
			return known.note
		}
		return nil
	}
}
