package origin

import (
	"crypto/rand"

	"github.com/harborline/slipway/internal/trust"
)

// beginPatch has a patch made to a version that is about to be announced.
func (r *replica) beginPatch(head trust.SignedRoot) {
	r.mu.RLock()
	previous, retained := r.state.Root(head.Version - 1)
	signer := r.state.Signer()
	r.mu.RUnlock()
	if retained {
		r.patches.Committed(previous.Tree, head.Root, signer)
	}
}

// forPatch shields the objects of one patch until release is called.
func (l *leases) forPatch() (release func()) {
	name := "patch-" + rand.Text()
	pause := l.use(name)
	l.drop(name)
	return pause
}
