package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/trust"
)

// unfoundVersions says so if the last version that is wanted is known to exist, and nobody has given its root.
// A server that nobody has named may have it, whichever others were given up.
func (r *recoveryRun) unfoundVersions(log origin.Survivor, acknowledged uint64) []origin.Missing {
	roots := slices.Concat(r.servers.allRoots(), log.Stored)
	r.known = max(acknowledged, log.HaltedBy, lastRotationAt(r.chain), newestOf(roots, r.chain))
	upTo := min(r.known, cmp.Or(r.UpTo, r.known))
	wanted := r.chain.Latest().Before(upTo + 1)
	roots = slices.DeleteFunc(roots, func(root trust.SignedRoot) bool { return root.Version > wanted })
	newest := max(newestOf(roots, r.chain), log.Head)
	if newest >= wanted {
		return nil
	}
	var evidence string
	switch r.known {
	case acknowledged:
		evidence = "this machine's state folder has seen"
	case log.HaltedBy:
		evidence = "the origin was shown"
	case lastRotationAt(r.chain):
		evidence = "the online key was rotated at"
	default:
		evidence = "a server has"
	}
	why := fmt.Sprintf("%s version %d, and no server that was found has any from %d to %d", evidence, r.known, newest+1, wanted)
	return []origin.Missing{{Name: origin.AcknowledgedVersions, Why: why + ": name a mirror with --mirror"}}
}

// lastRotationAt returns the version that was the head when a rotation last closed a key that had been used, or 0.
func lastRotationAt(chain *trust.Chain) uint64 {
	keys := chain.Latest().Keys
	for seq := chain.Seq(); seq > 1; seq-- {
		if closed := keys[seq-2]; !isRecovery(keys, seq) && closed.Last >= closed.First {
			return closed.Last
		}
	}
	return 0
}

// newestOf returns the highest version among the roots that verify under chain, or 0.
func newestOf(roots []trust.SignedRoot, chain *trust.Chain) uint64 {
	newestFirst := func(a, b trust.SignedRoot) int { return cmp.Compare(b.Version, a.Version) }
	for _, root := range slices.SortedFunc(slices.Values(roots), newestFirst) {
		if _, err := chain.OpenRoot(root.Note); err == nil {
			return root.Version
		}
	}
	return 0
}
