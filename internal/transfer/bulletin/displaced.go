package bulletin

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
)

// maxUnwarranted bounds the displaced checkpoints that rest on the online key alone, with which a thief can fork at will.
const maxUnwarranted = 4

// Displaced are checkpoints that gave way to one which didn't continue them, oldest first.
// Each may be the only record of a takedown or a revocation.
type Displaced []*checkpoint.Checkpoint

// Last returns the latest, or nil.
func (d Displaced) Last() *checkpoint.Checkpoint {
	if len(d) == 0 {
		return nil
	}
	return d[len(d)-1]
}

// after returns those to keep once next has taken the place of held. One that has something the admin signed,
// and that next lacks, stays however many follow it.
func (d Displaced) after(held, next *checkpoint.Checkpoint, admin ed25519.PublicKey) (kept Displaced) {
	relation := checkpoint.Compare(next, held.Position())
	if relation == checkpoint.Behind {
		return d
	}
	all := append(slices.Clip(d), held)
	keep := make([]bool, len(all))
	seen := map[object.ID]bool{}
	for i, c := range all {
		for _, w := range c.WarrantsUnknownTo(next) {
			if !seen[w.Subject] && w.IsBy(admin) {
				seen[w.Subject], keep[i] = true, true
			}
		}
	}
	if relation == checkpoint.Forked { // it proves that the origin has lost data
		keep[len(d)] = true
	}
	room := maxUnwarranted
	for i, c := range slices.Backward(all) {
		if room > 0 && (keep[i] || !next.Covers(c)) {
			keep[i] = true
			room--
		}
	}
	for i, c := range all {
		if keep[i] {
			kept = append(kept, c)
		}
	}
	if len(kept) == 0 { // it may still name a version that has been lost
		return Displaced{held}
	}
	return kept
}

func displacedKey(slot int) string {
	if slot == 0 {
		return "bulletin/checkpoint/displaced"
	}
	return fmt.Sprintf("bulletin/checkpoint/displaced/%d", slot)
}
