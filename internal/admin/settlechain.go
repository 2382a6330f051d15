package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// settleChain finds the key lists to continue. To miss a recovery's would use its numbers again.
func (r *recoveryRun) settleChain(log origin.Survivor, saved Saved) error {
	used, err := state.Extend(r.servers.chain, state.Lists(log.CommittedChain))
	if err != nil {
		return fmt.Errorf("the log's key lists are not the servers': %w", err)
	}
	// These lists came from a running origin, so none of them can be abandoned.
	type heldList struct {
		by   string
		note []byte
	}
	lists := []heldList{
		{"repo.toml", credential.Recovery(r.repo.Authority)},
		{r.ConfigFile, credential.Recovery(r.node.Repo.Authority)},
		{"the state folder", saved.KeyList},
	}
	for _, node := range slices.Sorted(maps.Keys(r.shown)) {
		lists = append(lists, heldList{node, r.shown[node].KeyList})
	}
	for _, held := range lists {
		if used, err = r.root.extendTo(used, held.note); err != nil {
			return fail.As(fail.ErrUsage, "%s: %w; recover on that recovery's node, or use a copy from before it", held.by, err)
		}
	}
	if r.chain, err = r.root.loadLists(used, r.AbandonList); err != nil {
		return err
	}
	remembered, err := r.root.readLists()
	if err != nil {
		return err
	}
	earlier := append(slices.Clip(r.fences), remembered.Lists[max(0, len(remembered.Lists)-1):]...)
	if err := r.Refuse(r.allowForEarlier(earlier)); err != nil {
		return err
	}
	savedRoot, _ := used.OpenRoot(saved.Root) // or none
	roots := slices.Concat(r.servers.allRoots(), log.Stored, r.shownRoots(), []trust.SignedRoot{savedRoot})
	newestUnder := func(chain *trust.Chain) uint64 {
		if chain.Seq() < log.Chain.Seq() { // a later key may have signed the log's head
			return newestOf(roots, chain)
		}
		return max(newestOf(roots, chain), log.Head, log.HaltedBy)
	}
	if r.chain, err = r.root.withUnconfirmed(r.chain, state.Lists(log.Chain)[log.CommittedChain.Seq():], newestUnder); err != nil {
		return err
	}
	versions := []uint64{r.servers.newest(), log.Head, newestOf(log.Stored, used)}
	if !slices.Contains(r.Without, origin.AcknowledgedVersions) {
		versions = append(versions, savedRoot.Version, log.HaltedBy, newestOf(r.shownRoots(), used))
	}
	return r.refuseIfCutOff(used, versions)
}

// allowForEarlier continues the recoveries that made some key lists, unless they are abandoned.
// Even then, such a list would stop a node of an earlier epoch, and its own node may yet be started.
// It says so if one can't be continued.
func (r *recoveryRun) allowForEarlier(notes [][]byte) (missing []origin.Missing) {
	for _, note := range notes {
		list, err := r.chain.OpenKeyList(note)
		if err != nil {
			continue
		}
		r.usedEpoch = max(r.usedEpoch, list.Epoch())
		r.usedSeq = max(r.usedSeq, list.Seq) // a node asks only for the lists after its own
		if r.AbandonList > 0 && list.Seq >= r.AbandonList {
			continue
		}
		longer, err := r.root.extendTo(r.chain, note)
		if err == nil {
			r.chain = longer
			continue
		}
		why := fmt.Sprintf("an earlier recovery has stopped an old node, and %v: if it ran, recover on its node or a copy of that, "+
			"or its versions are lost and its mirrors and clients can't follow", err)
		missing = []origin.Missing{{Name: origin.EarlierRecovery, Why: why}}
	}
	return missing
}

// refuseIfCutOff fails if a recovery that no server has announced would cost one of the versions.
// Unless its list is one of those used, only the operator knows whether that recovery was abandoned, or lost with its node.
func (r *recoveryRun) refuseIfCutOff(used *trust.Chain, versions []uint64) error {
	keys := r.chain.Latest().Keys // list N added the N'th
	for seq := r.servers.chain.Seq() + 1; seq <= r.chain.Seq(); seq++ {
		if !isRecovery(keys, seq) {
			continue
		}
		before := r.chain.Through(seq - 1).Latest()
		after := r.chain.Through(seq).Latest()
		wayOn := fmt.Sprintf("so if its node was never started, add --abandon-list %d", seq)
		if seq <= used.Seq() {
			wayOn = fmt.Sprintf("but this disk, repo.toml or the state folder shows that its node ran, unless it was interrupted on this disk: "+
				"if so, recover on the node that has that version, with --abandon-list %d; if it ran, name one of its mirrors with --mirror or, "+
				"if that was a trial on copies, use a repo.toml and a --state that it never touched", seq)
		}
		for _, version := range versions {
			wanted := min(version, cmp.Or(r.UpTo, version))
			if kept := after.Before(wanted + 1); kept < wanted && before.Before(wanted+1) == wanted {
				return fail.As(fail.ErrUsage, "nothing has changed, because there is a version %d, and an earlier recovery (key list %d) went on without all above %d; "+
					"no server knows of that recovery, %s; otherwise give them up with --up-to %[3]d", version, seq, kept, wayOn)
			}
		}
	}
	return nil
}
