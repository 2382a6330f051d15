package plan

import (
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/trust"
)

// An Export is a history whose acknowledged changes the new head lacks.
type Export struct {
	Head trust.SignedRoot
	// Base is the last version that it shares with the head's history, if Exact.
	// Otherwise nobody has that one, and Base is an earlier one or the content.
	Base  trust.SignedRoot
	Exact bool
}

// chooseExports picks the newest whole version of each history that is dropped though nobody gave it up:
// the other side of a fork, and what a key signed beyond the point at which a rotation closed it.
func (d *decision) chooseExports() (questions []Question) {
	p := &d.plan
	if head := last(p.Unproven); head.Version != 0 {
		if d.isWhole(head.Tree) {
			p.Exports = append(p.Exports, Export{Head: head, Base: p.Content, Exact: true})
		} else {
			questions = append(questions, missing(DamagedFiles, "no server gave all of version %d, which ends the log and may have been acknowledged", head.Version))
		}
	}
	if d.Stolen {
		return questions
	}
	dropped := upTo(d.cutOffByRotation(), d.Limit())
	for _, root := range dropped {
		d.graph.addRoot(root, nil)
	}
	if p.Forked > 0 {
		for _, root := range slices.Concat(d.own, d.signed, rootsOf(d.sighted)) {
			if root.Version >= p.Withdrawn && d.isOfOtherHistory(versionOf(root)) {
				dropped = append(dropped, root)
			}
		}
	}
	dropped = inOrder(dropped)
	p.Seen = max(p.Seen, last(dropped).Version)
	lost := d.unfoundHeads(dropped)
	for _, head := range d.headsAmong(dropped) {
		if !d.isWhole(head.Tree) {
			lost = append(lost, head.Version)
		}
	}
	for _, number := range lost {
		questions = append(questions, missing(AcknowledgedVersions, "there is a version %d of another history, as when a backup was started or rotated without a recovery, "+
			"and no server that was found has all of it: unless a thief signed it, name its mirror with --mirror, so that its changes can be saved", number))
	}
	for _, head := range d.headsAmong(slices.DeleteFunc(dropped, func(root trust.SignedRoot) bool { return !d.isWhole(root.Tree) })) {
		p.Exports = append(p.Exports, d.exportOf(head))
	}
	return questions
}

// unfoundHeads returns the newest version of each other history that a checkpoint names, and to which no found root reaches.
func (d *decision) unfoundHeads(found []trust.SignedRoot) (numbers []uint64) {
	if d.plan.Forked == 0 {
		return nil
	}
	var heads []version
	for _, root := range d.headsAmong(found) {
		heads = append(heads, versionOf(root))
	}
	covered := map[version]bool{}
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(d.graph.contents))) {
		if number < d.plan.Withdrawn || number > d.Limit() {
			continue
		}
		for _, v := range d.graph.contents[number] {
			if v.Root == unknownRoot || covered[v] || !d.isOfOtherHistory(v) {
				continue
			}
			its := d.graph.lineageOf(v)
			for number, root := range its {
				covered[version{Number: number, Root: root}] = true
			}
			if !slices.ContainsFunc(heads, func(head version) bool { return head.Number >= number && !d.graph.lineageOf(head).contradicts(its) }) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

func (d *decision) isOfOtherHistory(v version) bool {
	switch {
	case d.ancestors.includes(v):
		return false
	case v.Number > d.plan.Content.Version, len(d.graph.contents[v.Number]) > 1:
		return true
	}
	return d.ancestors.contradicts(d.graph.lineageOf(v))
}

func (d *decision) exportOf(head trust.SignedRoot) Export {
	its := d.graph.lineageOf(versionOf(head))
	shared := d.ancestors.lastShared(its)
	for _, root := range slices.Backward(upTo(inOrder(slices.Concat(d.own, d.signed)), shared)) {
		if its.includes(versionOf(root)) && (d.isWhole(root.Tree) || root.Tree == d.plan.Content.Tree) {
			return Export{Head: head, Base: root, Exact: root.Version == shared}
		}
	}
	return Export{Head: head, Base: d.plan.Content}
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
