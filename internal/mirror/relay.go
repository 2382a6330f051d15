package mirror

import (
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/serve"
)

var _ serve.Relay = node{}

func (n node) Place() fleet.Place { return n.sources.place() }

func (n node) Target() uint64 {
	if progress := n.Progress(); progress != nil {
		return progress.Target
	}
	return 0
}
