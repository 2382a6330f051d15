package admin

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/trust"
)

// unfoundVersions says so if the last version that is wanted is known to exist, and nobody has given its root.
// A server that nobody has named may have it, whichever others were given up.
func (r *recoveryRun) unfoundVersions(log origin.Survivor, acknowledged uint64) []origin.Missing {
	roots := slices.Concat(r.servers.allRoots(), log.Stored)
	shown := max(log.HaltedBy, newestOf(r.shownRoots(), r.chain))
	r.known = max(acknowledged, shown, lastRotationAt(r.chain), newestOf(roots, r.chain))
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
	case shown:
		evidence = "the origin was shown"
	case lastRotationAt(r.chain):
		evidence = "the online key was rotated at"
	default:
		evidence = "a server has"
	}
	why := fmt.Sprintf("%s version %d, and no server that was found has any from %d to %d", evidence, r.known, newest+1, wanted)
	return []origin.Missing{{Name: origin.AcknowledgedVersions, Why: why + ": name a mirror with --mirror"}}
}

// shownRoots returns the roots that came to origin nodes with key lists that they lack. They are not yet verified.
func (r *recoveryRun) shownRoots() (roots []trust.SignedRoot) {
	for _, shown := range r.shown {
		if root, err := trust.ParseRoot(shown.Root); err == nil {
			roots = append(roots, root)
		}
	}
	return roots
}

// retiredVersions says so if a rotation closed a key below a version that it had signed, and that the log lacks.
// Only the operator knows whether that is a thief's, or the rotation was made on a backup.
func (r *recoveryRun) retiredVersions(log origin.Survivor, saved Saved) []origin.Missing {
	savedRoot, _ := trust.ParseRoot(saved.Root) // or none
	roots := slices.Concat(r.servers.allRoots(), log.Stored, r.shownRoots(), []trust.SignedRoot{savedRoot})
	roots = slices.AppendSeq(roots, maps.Values(r.servers.retired))
	for _, shown := range r.shown {
		cutOff, _ := trust.ParseRoot(shown.CutOff) // or none
		roots = append(roots, cutOff)
	}
	for _, root := range slices.SortedFunc(slices.Values(roots), newestFirst) {
		if own, _ := log.Root(root.Version); own.Root == root.Root || root.Version > cmp.Or(r.UpTo, root.Version) {
			continue
		}
		seq := rotationBelow(r.chain, root)
		if seq == 0 {
			continue
		}
		r.known = max(r.known, root.Version)
		why := fmt.Sprintf("there is a version %d, whose key was retired at version %d by a rotation (key list %d), so it can't be kept; "+
			"unless a thief signed it, rotate was run on a backup: copy /v/%[1]d/ from a mirror that has it, which works until the origin reaches that number, and publish its changes again afterwards",
			root.Version, r.chain.Latest().Keys[seq-2].Last, seq)
		return []origin.Missing{{Name: origin.RetiredVersions, Why: why}}
	}
	return nil
}

// rotationBelow returns the key list, since the last recovery, that made a root invalid, or 0.
func rotationBelow(chain *trust.Chain, root trust.SignedRoot) uint64 {
	if _, err := chain.OpenRoot(root.Note); !errors.Is(err, trust.ErrRetiredKey) {
		return 0
	}
	keys := chain.Latest().Keys
	for seq := chain.Seq(); seq > 1 && !isRecovery(keys, seq); seq-- {
		if _, err := chain.Through(seq - 1).OpenRoot(root.Note); err == nil {
			return seq
		}
	}
	return 0
}

func newestFirst(a, b trust.SignedRoot) int { return cmp.Compare(b.Version, a.Version) }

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
	for _, root := range slices.SortedFunc(slices.Values(roots), newestFirst) {
		if _, err := chain.OpenRoot(root.Note); err == nil {
			return root.Version
		}
	}
	return 0
}
