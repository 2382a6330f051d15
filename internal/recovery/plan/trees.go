package plan

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/trust"
)

// An Export is a history whose acknowledged changes the new head lacks.
type Export struct {
	Head trust.SignedRoot
	// Base is the last version that it shares with the head's history. If none is at hand, it is the content.
	Base trust.SignedRoot
}

// Refs returns the trees that must be whole before the plan is carried out, the most needed first.
func (p Plan) Refs() []refs.Ref {
	all := []refs.Ref{refs.Hashed(refs.Entry, p.Content.Tree)}
	for _, root := range slices.Backward(p.Kept) {
		all = append(all, refs.Hashed(refs.Entry, root.Tree))
	}
	all = append(all, p.Unmirrored.Refs()...)
	for _, export := range p.Exports {
		all = append(all, refs.Hashed(refs.Entry, export.Head.Tree))
	}
	return slices.DeleteFunc(all, func(ref refs.Ref) bool { return ref.Tree.IsZero() })
}

func (d *decision) isWhole(tree object.ID) bool {
	_, incomplete := d.Incomplete[tree]
	return !incomplete
}

// chooseTrees settles which versions and other trees are kept, and asks about those that aren't whole.
func (d *decision) chooseTrees() error {
	p := &d.plan
	if d.adopts {
		p.Adopted = slices.DeleteFunc(upTo(d.signed, p.Content.Version), func(root trust.SignedRoot) bool {
			return root.Version <= p.Certain || (root.Version > p.Rekey.Last && !d.ancestors.includes(versionOf(root)))
		})
	}
	history := append(upTo(d.own, p.Certain), p.Adopted...)
	if err := d.checkContentWhole(); err != nil {
		return err
	}
	for _, root := range allowedBy(d.chain, upTo(history, p.Rekey.Last)) {
		if d.isWhole(root.Tree) || root.Tree == p.Content.Tree {
			p.Kept = append(p.Kept, root)
		} else {
			p.Unreadable = append(p.Unreadable, root.Version)
		}
	}
	for _, root := range p.Kept {
		p.Retained = append(p.Retained, root.Version)
	}

	var questions []Question
	early := slices.DeleteFunc(slices.Clone(p.Unreadable), func(version uint64) bool { return slices.Contains(d.Expired, version) })
	if len(early) > 0 {
		questions = append(questions, missing(DamagedFiles, "no server gave all of these earlier versions, which would expire: %v", early))
	}
	if d.Log.Cut && !d.Log.Elected {
		questions = append(questions, missing(DamagedFiles, "the best log is damaged, so the permanent record would lack its later acts, and any that no checkpoint has are lost"))
	}
	return d.ask(slices.Concat(questions, d.chooseUnmirrored(), d.chooseExports())...)
}

// chooseUnmirrored takes what mirrors never have from the log, or from a backup that is later.
func (d *decision) chooseUnmirrored() (questions []Question) {
	p := &d.plan
	from, newest := d.log.Account, d.log.Account
	for _, w := range d.witnesses() {
		if !w.believed || w.Seq == 0 {
			continue
		}
		if w.After(newest.Position) {
			newest = w.Account
		}
		if w.Unmirrored != nil && w.After(from.Position) && (d.adopts || p.Forked == 0) {
			from = w.Account
		}
	}
	p.Recorded = state.Recorded{Head: from.head(), Orders: from.orders(), Grants: from.Grants}
	if from.Position == d.log.Position {
		p.Recorded.Head = p.Certain
	}
	p.UnmirroredBehind = newest.After(from.Position) || p.Content.Version > from.head()
	p.Unmirrored.Record = from.Unmirrored.Record
	if !d.isWhole(p.Unmirrored.Record.Tree) {
		p.Unmirrored.Record = state.Record{Pending: p.Unmirrored.Record.Pending}
		questions = append(questions, p.lose(state.UnmirroredKinds[refs.Record]))
	}
	return append(questions, d.mergeStages(from, newest.Stages)...)
}

// lose notes that nobody has the whole of a tree that is no version, and returns the question about it.
func (p *Plan) lose(what string) Question {
	if !slices.Contains(p.Lost, what) {
		p.Lost = append(p.Lost, what)
	}
	return missing(DamagedFiles, "no origin node or backup gave all of %s, which mirrors never have", what)
}

func (d *decision) checkContentWhole() error {
	content := d.plan.Content
	damage, incomplete := d.Incomplete[content.Tree]
	if !incomplete || (damage.WasWhole && d.gaveUp(DamagedFiles)) {
		d.plan.Damaged = incomplete
		return nil
	}
	q := Question{Why: fmt.Sprintf("no server that answered has all of version %d (%v): start the other survivors, or name more mirrors with --mirror", content.Version, damage.Err)}
	if len(d.DropOrders) > 0 {
		q.Why += ", or, since servers erase the files of true takedowns, give --keep-takedown for one that you dropped"
	}
	if before := last(upTo(inOrder(slices.Concat(d.own, d.signed)), content.Version-1)).Version; before > 0 { // mirrors skip versions
		q.Why += fmt.Sprintf(", or give it up with --up-to %d, the last before it that was found", before)
		q.Answers = append(q.Answers, Answer{flagUpTo, fmt.Sprint(before)})
	}
	if damage.WasWhole {
		q.Why += ", or keep it as it is, and then publish the files again that slipway verify finds, with --without " + DamagedFiles
		q.Answers = append(q.Answers, Answer{flagWithout, DamagedFiles})
	}
	if len(q.Answers) == 0 {
		return fail.As(fail.ErrUnavailable, "%s", q.Why)
	}
	return Questions{q}
}

// chooseExports picks the newest whole version of each history that is dropped though nobody gave it up:
// the other side of a fork, and what a key signed beyond the point at which a rotation closed it.
func (d *decision) chooseExports() (questions []Question) {
	if d.Stolen {
		return nil
	}
	p := &d.plan
	dropped := upTo(d.cutOffByRotation(), d.Limit())
	for _, root := range dropped {
		d.graph.addRoot(root, nil)
	}
	if p.Forked > 0 {
		for _, root := range slices.Concat(d.own, d.signed, d.sightedRoots()) {
			if root.Version >= p.Withdrawn && d.isOfOtherHistory(root) {
				dropped = append(dropped, root)
			}
		}
	}
	dropped = inOrder(dropped)
	p.Seen = max(p.Seen, last(dropped).Version)
	for _, head := range d.headsAmong(dropped) {
		if !d.isWhole(head.Tree) {
			questions = append(questions, missing(AcknowledgedVersions, "there is a version %d of another history, as when a backup was started or rotated without a recovery, "+
				"and no server that was found has all of it: unless a thief signed it, name its mirror with --mirror, so that its changes can be saved", head.Version))
		}
	}
	for _, head := range d.headsAmong(slices.DeleteFunc(dropped, func(root trust.SignedRoot) bool { return !d.isWhole(root.Tree) })) {
		p.Exports = append(p.Exports, Export{Head: head, Base: d.baseOf(head)})
	}
	return questions
}

func (d *decision) sightedRoots() (roots []trust.SignedRoot) {
	for _, s := range d.sighted {
		roots = append(roots, s.SignedRoot)
	}
	return roots
}

func (d *decision) isOfOtherHistory(root trust.SignedRoot) bool {
	v := versionOf(root)
	switch {
	case d.ancestors.includes(v):
		return false
	case v.Number > d.plan.Content.Version, len(d.graph.contents[v.Number]) > 1:
		return true
	}
	return d.ancestors.contradicts(d.graph.lineageOf(v))
}

func (d *decision) baseOf(head trust.SignedRoot) trust.SignedRoot {
	its := d.graph.lineageOf(versionOf(head))
	for _, root := range slices.Backward(d.plan.Kept) {
		if its.includes(versionOf(root)) {
			return root
		}
	}
	return d.plan.Content
}

// cutOffByRotation returns the roots, other than the content's ancestors, that a rotation since the last recovery made invalid.
func (d *decision) cutOffByRotation() (cutOff []trust.SignedRoot) {
	roots := slices.Concat(d.Roots, d.own)
	for _, s := range d.Sightings {
		if root, err := trust.ParseRoot(s.Note); err == nil {
			roots = append(roots, root)
		}
	}
	keys := d.chain.Latest()
	for _, root := range inOrder(roots) {
		if _, err := d.chain.OpenRoot(root.Note); !errors.Is(err, trust.ErrRetiredKey) {
			continue
		}
		for seq := keys.Seq; seq > 1 && !IsRecovery(keys, seq) && !d.ancestors.includes(versionOf(root)); seq-- {
			if _, err := d.chain.Through(seq - 1).OpenRoot(root.Note); err == nil {
				cutOff = append(cutOff, root)
				break
			}
		}
	}
	return cutOff
}
