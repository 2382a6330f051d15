package plan

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
)

// Rekey says how the chain of key lists goes on.
type Rekey struct {
	Chain *trust.Chain
	// Last is the version at which the current key ends. With AllKeys, no earlier key reaches beyond it either.
	Last    uint64
	AllKeys bool
	// The new lists must get past these, to stop the nodes of earlier recoveries, abandoned or not.
	UsedEpoch, UsedSeq uint64
}

// Next returns the list that follows current, and opens a fresh range for key.
func (r Rekey) Next(current trust.KeyList, key string) trust.KeyList {
	next := current.Recover(key, r.Last)
	if r.AllKeys {
		return next.UpTo(r.Last)
	}
	return next
}

// Suffices reports whether a list may be the recovery's last.
func (r Rekey) Suffices(list trust.KeyList) bool {
	return list.Seq > max(r.Chain.Seq(), r.UsedSeq) && list.Epoch() > r.UsedEpoch
}

// Remembered are the key lists that the root key has signed, as noted beside it.
type Remembered struct {
	File  string   `json:"-"`
	Lists [][]byte `json:"lists"`
	// Unconfirmed is the next list, if a rotation sent it and has had no answer.
	Unconfirmed []byte `json:"unconfirmed,omitempty"`
}

// Extend adds the lists to chain, short of list abandon unless that is 0.
func (r Remembered) Extend(chain *trust.Chain, abandon uint64) (*trust.Chain, error) {
	lists := r.Lists
	if abandon > 0 && abandon <= uint64(len(lists)) {
		if err := checkUnused(chain, lists[abandon-1:]); err != nil {
			return nil, fmt.Errorf("%s: %w", r.File, err)
		}
		lists = lists[:abandon-1]
		if len(lists) > 0 && bytes.Equal(last(lists), r.Unconfirmed) {
			lists = lists[:len(lists)-1] // the recovery only took that rotation to be in force
		}
	}
	chain, err := state.Extend(chain, lists)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.File, err)
	}
	return chain, nil
}

// checkUnused refuses to forget a list that has been in force: one in chain, or a rotation's.
func checkUnused(chain *trust.Chain, notes [][]byte) error {
	for _, note := range notes {
		list, err := chain.OpenKeyList(note)
		if err != nil {
			return err
		}
		if bytes.Equal(chain.Note(list.Seq), note) {
			return fail.As(fail.ErrUsage, "key list %d can't be abandoned, since a server, this data folder, repo.toml or the state folder has it", list.Seq)
		}
		if !IsRecovery(list, list.Seq) {
			return fail.As(fail.ErrUsage, "key list %d can't be abandoned, since a rotation put it into force", list.Seq)
		}
	}
	return nil
}

// IsRecovery reports whether list seq, which added the seq'th of the latest list's keys, opened a fresh range.
func IsRecovery(latest trust.KeyList, seq uint64) bool {
	return seq > 1 && trust.Epoch(latest.Keys[seq-1].First) > trust.Epoch(latest.Keys[seq-2].First)
}

// settleKeys finds the key lists to continue. To miss a rotation's would
// fork the chain, and to miss a recovery's would use its numbers again.
func (d *decision) settleKeys() error {
	used, err := d.usedLists()
	if err := cmp.Or(err, d.checkKeysKnown()); err != nil {
		return err
	}
	if d.chain, err = d.Keys.Remembered.Extend(used, d.AbandonList); err != nil {
		return err
	}
	if err := d.continueEarlierRecoveries(); err != nil {
		return err
	}
	d.continueUnconfirmedRotations()
	if err := d.checkNoneCutOff(used); err != nil {
		return err
	}

	d.plan.Rekey.Chain = d.chain
	// A rotation or a recovery that may never have run says nothing against the key before it.
	d.believeFrom = d.chain.Seq()
	for d.believeFrom > used.Seq() && (IsRecovery(d.chain.Latest(), d.believeFrom) || d.isOnlySent(d.believeFrom)) {
		d.believeFrom--
	}
	for _, end := range d.Log.Ends {
		if seq := end.Chain.Seq(); !bytes.Equal(end.Chain.Note(seq), d.chain.Note(seq)) {
			d.Log.Elected, d.Log.Complete = false, false // the other nodes went on without the end of this log
			break
		}
		d.log = end
	}
	d.plan.LogIndex = d.log.Index
	d.signed = allowedBy(d.chain, d.Roots)
	d.sighted = d.sightedUnder(d.chain)
	return nil
}

// checkKeysKnown asks if only old copies say which key list is the last. No reader that has a later one could follow the recovery.
func (d *decision) checkKeysKnown() error {
	noted := d.Keys.Remembered
	if len(noted.Lists) > 0 || noted.File == "" || d.Log.Complete || slices.ContainsFunc(d.Servers, func(s Server) bool { return s.Answered }) {
		return nil
	}
	if d.Log.Committed.Founded && !slices.ContainsFunc(d.Servers, func(s Server) bool { return !s.Origin }) { // a survivor's log, and no mirror to strand
		return nil
	}
	return d.ask(missing(LaterKeys, "no server answered and %s is missing, so a later rotation or recovery would be missed, and no mirror or client that knows of one "+
		"could follow: bring that file, or name a mirror with --mirror; it is safe to go on if the key hasn't been replaced since the backup", noted.File))
}

// isOnlySent reports whether a list is that of a rotation which got no answer, and which the log lacks.
func (d *decision) isOnlySent(seq uint64) bool {
	return bytes.Equal(d.chain.Note(seq), d.Keys.Remembered.Unconfirmed) && last(d.Log.Ends).Chain.Seq() < seq
}

// usedLists returns the lists that have been in force, none of which can be abandoned.
func (d *decision) usedLists() (*trust.Chain, error) {
	used, err := state.Extend(d.Keys.Announced, state.Lists(d.Log.Committed.Chain))
	if err != nil {
		return nil, fmt.Errorf("the log's key lists are not the servers': %w", err)
	}
	for _, held := range d.Keys.Held {
		if used, err = d.Keys.extendTo(used, held.Note); err != nil {
			return nil, fail.As(fail.ErrUsage, "%s: %w; recover on that recovery's node, or use a copy from before it", held.By, err)
		}
	}
	return used, nil
}

// extendTo extends chain to a key list that was found by itself, if there is one.
// A list of another chain matters only if this chain's next recovery would use its numbers.
func (k Keys) extendTo(chain *trust.Chain, note []byte) (*trust.Chain, error) {
	if len(note) == 0 {
		return chain, nil
	}
	target, err := chain.OpenKeyList(note)
	if err != nil {
		return nil, err
	}
	// After --up-to, a list no longer determines all those before it. But the remembered ones may be of another chain.
	starts := []*trust.Chain{chain}
	if remembered, err := k.Remembered.Extend(chain, 0); err == nil {
		if seq := min(remembered.Seq(), target.Seq-1); seq > chain.Seq() {
			starts = []*trust.Chain{remembered.Through(seq), chain}
		}
	}
	for _, start := range starts {
		if longer, err := k.signUpTo(start, target, note); err == nil {
			return longer, nil
		}
	}
	if target.Epoch() <= chain.Latest().Epoch() {
		return chain, nil
	}
	return nil, fmt.Errorf("its key list %d is a recovery's, and doesn't continue those of the servers and this disk", target.Seq)
}

// signUpTo extends chain to the list target, which was read from note. The lists between are
// signed again: that gives the same bytes, which the hashes up to the last one confirm.
func (k Keys) signUpTo(chain *trust.Chain, target trust.KeyList, note []byte) (*trust.Chain, error) {
	for chain.Seq()+1 < target.Seq {
		between, err := k.Sign(chain.Latest().Toward(target))
		if err != nil {
			return nil, err
		}
		if chain, err = chain.Extend(between); err != nil {
			return nil, err
		}
	}
	return chain.Extend(note)
}

// continueEarlierRecoveries takes in the lists of recoveries that no server has announced, unless they are
// abandoned. Even then, such a list would stop a node of an earlier epoch, and its own node may yet be started.
func (d *decision) continueEarlierRecoveries() error {
	rekey := &d.plan.Rekey
	var questions []Question
	for _, note := range append(slices.Clip(d.Keys.Fences), last(d.Keys.Remembered.Lists)) {
		list, err := d.chain.OpenKeyList(note)
		if err != nil {
			continue
		}
		rekey.UsedEpoch = max(rekey.UsedEpoch, list.Epoch())
		rekey.UsedSeq = max(rekey.UsedSeq, list.Seq) // a node asks only for the lists after its own
		if d.AbandonList > 0 && list.Seq >= d.AbandonList {
			continue
		}
		longer, err := d.Keys.extendTo(d.chain, note)
		if err != nil {
			questions = []Question{missing(AcknowledgedVersions, "an earlier recovery has stopped an old node, and %v: "+
				"if it ran, recover on its node or a copy of that, or its versions are lost and its mirrors and clients can't follow", err)}
			continue
		}
		d.chain = longer
	}
	return d.ask(questions...)
}

// continueUnconfirmedRotations takes in the rotations that may be in force: those at the end of the log, and one
// that got no answer. One is not in force if another list has its place, or if the old key went on signing.
func (d *decision) continueUnconfirmedRotations() {
	end := last(d.Log.Ends)
	for _, note := range append(state.Lists(end.Chain)[d.Log.Committed.Chain.Seq():], d.Keys.Remembered.Unconfirmed) {
		longer, err := d.chain.Extend(note)
		if err != nil {
			continue
		}
		newest := max(last(allowedBy(d.chain, d.Roots)).Version, last(d.sightedUnder(d.chain)).Version)
		if d.chain.Seq() >= end.Chain.Seq() { // or a later key may have signed the log's head
			newest = max(newest, end.head(), end.HaltedBy)
		}
		if newest < longer.Latest().Current().First {
			d.chain = longer
		}
	}
}

// checkNoneCutOff asks about a recovery that no server has announced, and that would cost a version.
// Unless its list is one of those used, only the operator knows whether it was abandoned, or lost with its node.
func (d *decision) checkNoneCutOff(used *trust.Chain) error {
	end := last(d.Log.Ends)
	roots := allowedBy(d.Keys.Announced, d.Roots)
	logged := []uint64{end.head()}
	var seen []trust.SignedRoot
	if !d.gaveUp(AcknowledgedVersions) {
		logged = append(logged, end.HaltedBy)
		seen = rootsOf(d.sightedUnder(used))
	}
	for seq := d.Keys.Announced.Seq() + 1; seq <= d.chain.Seq(); seq++ {
		if !IsRecovery(d.chain.Latest(), seq) {
			continue
		}
		newest := func(roots []trust.SignedRoot) uint64 {
			settled := func(root trust.SignedRoot) bool { return seq <= d.Log.Committed.Chain.Seq() && d.Settled[root.ID()] }
			return last(slices.DeleteFunc(slices.Clone(roots), settled)).Version
		}
		versions := slices.Concat([]uint64{newest(roots)}, logged, []uint64{newest(seen)})
		before := d.chain.Through(seq - 1).Latest()
		after := d.chain.Through(seq).Latest()
		wayOn := fmt.Sprintf("so if its node was never started, add --abandon-list %d", seq)
		if seq <= used.Seq() {
			wayOn = fmt.Sprintf("but this disk, repo.toml or the state folder shows that its node ran, unless it was interrupted on this disk: "+
				"if so, recover on the node that has that version, with --abandon-list %d; if it ran, name one of its mirrors with --mirror or, "+
				"if that was a trial on copies, use a repo.toml and a --state that it never touched", seq)
		}
		for _, version := range versions {
			wanted := min(version, d.Limit())
			if !inRange(before, wanted) || inRange(after, wanted) {
				continue
			}
			kept := after.Before(wanted)
			why := fmt.Sprintf("there is a version %d, and an earlier recovery (key list %d) went on without all above %d; "+
				"no server knows of that recovery, %s; otherwise give them up with --up-to %[3]d", version, seq, kept, wayOn)
			return Questions{{why, []Answer{{flagAbandon, fmt.Sprint(seq)}, {flagUpTo, fmt.Sprint(kept)}}}}
		}
	}
	return nil
}

// inRange reports whether some key may sign a number. None may if a recovery has given it up.
func inRange(keys trust.KeyList, version uint64) bool { return keys.Before(version+1) == version }

// allowedBy returns the roots that verify under chain, once each, oldest first.
func allowedBy(chain *trust.Chain, roots []trust.SignedRoot) []trust.SignedRoot {
	return slices.DeleteFunc(inOrder(roots), func(root trust.SignedRoot) bool {
		_, err := chain.OpenRoot(root.Note)
		return err != nil
	})
}

// inOrder returns each root once, oldest first. The order doesn't depend on who answered first.
func inOrder(roots []trust.SignedRoot) []trust.SignedRoot {
	sorted := slices.SortedFunc(slices.Values(roots), func(a, b trust.SignedRoot) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), bytes.Compare(b.Note, a.Note)) // so one with ids before one without
	})
	return slices.CompactFunc(sorted, func(a, b trust.SignedRoot) bool { return a.Root == b.Root })
}

// sighted is a verified [Sighting].
type sighted struct {
	trust.SignedRoot
	by string
}

// sightedUnder returns the sightings that verify under chain, oldest first.
func (d *decision) sightedUnder(chain *trust.Chain) (all []sighted) {
	for _, s := range d.Sightings {
		if root, err := chain.OpenRoot(s.Note); err == nil {
			all = append(all, sighted{root, s.By})
		}
	}
	slices.SortStableFunc(all, func(a, b sighted) int { return cmp.Compare(a.Version, b.Version) })
	return all
}

func rootsOf(all []sighted) (roots []trust.SignedRoot) {
	for _, s := range all {
		roots = append(roots, s.SignedRoot)
	}
	return roots
}
