package serve

import (
	"net/http"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// maxPasses is about 1 MB, and more mirrors than ask one server in a day.
const maxPasses = 8192

// A passChecker tells the fleet's mirrors from others who ask as one, by the grants in the checkpoint.
type passChecker struct {
	board *bulletin.Board

	mu     sync.Mutex
	signed map[credential.Pass]bool // those whose signatures have been found good
}

// classOf returns the class of a request that has claimed one. A nil passChecker takes its word.
func (c *passChecker) classOf(r *http.Request, claimed uplink.Class) uplink.Class {
	if c == nil || (claimed != uplink.Relaying && claimed != uplink.Announcing) || c.isMirrors(r) {
		return claimed
	}
	return uplink.Unproven
}

func (c *passChecker) isMirrors(r *http.Request) bool {
	pass, ok := credential.ParsePass(r.Header.Get(wire.HeaderPass))
	if !ok || !pass.HoldsAt(time.Now()) {
		return false
	}
	grant, found := c.board.State().Checkpoint.Grant(checkpoint.HashKey(pass.Key()))
	return found && grant.Role == string(credential.Mirror) && !grant.State.HasEnded() && c.isSigned(pass)
}

func (c *passChecker) isSigned(pass credential.Pass) bool {
	c.mu.Lock()
	known := c.signed[pass]
	c.mu.Unlock()
	if known || !pass.IsSigned() {
		return known
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.signed == nil || len(c.signed) >= maxPasses {
		c.signed = map[credential.Pass]bool{}
	}
	c.signed[pass] = true
	return true
}
