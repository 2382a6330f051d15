package plan

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/refs"
)

// pathsShown is how many of a version's damaged paths a question names.
const pathsShown = 5

// Refs returns the trees that must be whole before the plan is carried out. The stages
// and the record come first, since a working origin keeps a replaced one only briefly.
func (p Plan) Refs() []refs.Ref {
	all := append(p.Unmirrored.Refs(), refs.Hashed(refs.Entry, p.Content.Tree))
	for _, root := range slices.Backward(p.Kept) {
		all = append(all, refs.Hashed(refs.Entry, root.Tree))
	}
	for _, export := range p.Exports {
		all = append(all, refs.Hashed(refs.Entry, export.Head.Tree), refs.Hashed(refs.Entry, export.Base.Tree))
	}
	for _, other := range p.OtherRecords {
		all = append(all, state.Unmirrored{Record: other.Record}.Refs()...)
	}
	return slices.DeleteFunc(all, func(ref refs.Ref) bool { return ref.Tree.IsZero() })
}

func (d *decision) isWhole(tree object.ID) bool {
	_, incomplete := d.Incomplete[tree]
	return !incomplete
}

func (d *decision) isLost(tree object.ID) bool { return !d.isWhole(tree) }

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
		if d.isWhole(root.Tree) || (p.Damaged && root.Tree == p.Content.Tree) {
			p.Kept = append(p.Kept, root)
		} else {
			p.Unreadable = append(p.Unreadable, root.Version)
		}
	}
	for _, root := range p.Kept {
		p.Retained = append(p.Retained, root.Version)
	}

	p.Unreadable = append(p.Unreadable, d.rootless()...)
	slices.Sort(p.Unreadable)
	p.Unreadable = slices.Compact(p.Unreadable)

	var questions []Question
	early := slices.DeleteFunc(slices.Clone(p.Unreadable), func(version uint64) bool { return slices.Contains(d.Expired, version) })
	if len(early) > 0 {
		questions = append(questions, missing(DamagedFiles, "no server gave all of these earlier versions, which would expire: %v", early))
	}
	if d.Log.Cut && !d.Log.Elected {
		questions = append(questions, missing(DamagedFiles, "the best log is damaged, so the audit log would lack its later events, and any that no checkpoint has are lost"))
	}
	return d.ask(slices.Concat(questions, d.chooseUnmirrored(), d.chooseExports())...)
}

// rootless returns the versions that would have been adopted from a backup, had it not lost their roots.
func (d *decision) rootless() []uint64 {
	p := &d.plan
	return slices.DeleteFunc(slices.Clone(d.Rootless), func(version uint64) bool {
		_, kept := slices.BinarySearch(p.Retained, version)
		return kept || version <= p.Certain || version > p.Rekey.Last || !inRange(d.chain.Latest(), version)
	})
}

// chooseUnmirrored takes what mirrors never have from the log, or from a backup that is later.
func (d *decision) chooseUnmirrored() []Question {
	p := &d.plan
	from, newest := d.log.Account, d.log.Account
	for _, w := range d.witnesses() {
		if w.Seq == 0 || (!w.believed && !d.keyIsSound(w.Account)) {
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
	p.Unmirrored.Unlisted = from.Unmirrored.Unlisted
	p.UnmirroredBehind = newest.After(from.Position) || p.Content.Version > from.head()
	return slices.Concat(d.keepRecord(from), d.keepOtherRecords(from), d.mergeStages(from, newest))
}

// An OtherRecord is the audit log of a history up to Head.
type OtherRecord struct {
	Head version
	state.Record
}

// keepOtherRecords notes those of the log and the backups whose history parts from the kept record's.
func (d *decision) keepOtherRecords(kept Account) (questions []Question) {
	p := &d.plan
	if p.Forked == 0 && len(d.cutOffByRotation()) == 0 { // a log's end may differ, if it was never committed
		return nil
	}
	roots := map[uint64]object.ID{}
	for _, v := range kept.Versions {
		roots[v.Number] = v.Root
	}
	parts := func(v version) bool { return !roots[v.Number].IsZero() && roots[v.Number] != v.Root }
	for _, a := range append([]Account{d.log.Account}, d.Accounts...) {
		if a.Unmirrored == nil || !slices.ContainsFunc(a.Versions, parts) {
			continue
		}
		record, lostActs := a.Unmirrored.Record.Without(d.isLost)
		other := OtherRecord{last(a.Versions), record}
		if !d.isWhole(other.Tree) {
			other.Record, lostActs = state.Record{Pending: other.Pending, Lists: other.Lists}, true
		}
		if lostActs {
			questions = append(questions, p.lose("the other history's record"))
		}
		p.OtherRecords = append(p.OtherRecords, other)
	}
	return questions
}

// keepRecord takes an account's audit log, less the closed volumes that nobody has whole.
func (d *decision) keepRecord(from Account) []Question {
	p := &d.plan
	questions := d.keepOpenVolume(from)
	var lostActs bool
	if p.Unmirrored.Record, lostActs = p.Unmirrored.Record.Without(d.isLost); lostActs {
		questions = append(questions, p.lose("an earlier part of "+state.UnmirroredKinds[refs.Record]))
	}
	return questions
}

// keepOpenVolume takes the record as it is. If its latest volume is damaged, the longest whole record takes its place.
func (d *decision) keepOpenVolume(from Account) []Question {
	p := &d.plan
	record := from.Unmirrored.Record
	p.Unmirrored.Record = record
	if d.isWhole(record.Tree) {
		return nil
	}
	best := state.Record{Closed: record.Closed}
	if len(best.Closed) > 0 {
		best.Segments = last(best.Closed).Last
	}
	for _, saved := range d.logAndBackups(from) {
		for _, older := range []state.Record{saved.Unmirrored.Record, saved.Earlier.Record} {
			if older.IsLongerThan(best) && older.Segments < record.Segments && d.isWhole(older.Tree) {
				best = older
			}
		}
	}
	pendingStill := func(e state.Entry) bool {
		return slices.ContainsFunc(record.Pending, func(other state.Entry) bool { return other.Index == e.Index && other.Time.Equal(e.Time) })
	}
	best.Pending = append(slices.DeleteFunc(slices.Clone(best.Pending), pendingStill), record.Pending...)
	best.Lists = slices.Concat(best.Lists, record.Lists)
	p.Unmirrored.Record = best
	what := state.UnmirroredKinds[refs.Record]
	if best.Segments > 0 {
		what = "the later part of " + what
	}
	return []Question{p.lose(what)}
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
	prunable := !damage.WasWhole && len(damage.Paths) > 0
	if prunable && d.gaveUp(DamagedFiles) {
		d.plan.Pruned = true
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
	if prunable {
		q.Why += fmt.Sprintf(", or keep all but %d of its %d files and folders, such as %q, with --without %s",
			damage.Entries, content.Count, damage.Paths[:min(len(damage.Paths), pathsShown)], DamagedFiles)
		q.Answers = append(q.Answers, Answer{flagWithout, DamagedFiles})
	}
	if len(q.Answers) == 0 {
		return fail.As(fail.ErrUnavailable, "%s", q.Why)
	}
	return Questions{q}
}
