package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// unknownRoot stands for the root that halted an origin, of which the log has only the number.
var unknownRoot = object.Sum(nil)

// chooseContent picks the version that the fresh range begins with: the newest that is wanted.
//
// The end of a log may never have been committed, and the lost nodes may have given those numbers
// to other content. So a version of the log keeps its number only on evidence. Without any, its
// changes still live on in the content, unless they may have been refused. They are then exported.
func (d *decision) chooseContent() error {
	p := &d.plan
	d.graph = d.witnessedAncestry()
	d.own, p.Certain = d.ownVersions()
	d.graph.addHistory(d.logHistory(p.Certain)...)

	later, err := d.newestToAdopt()
	if err != nil {
		return err
	}
	if d.adopts = later.Version > 0; d.adopts {
		p.Content = later
		d.ancestors = d.graph.lineageOf(versionOf(later))
	} else {
		if d.Log.Overrulable && p.Certain > 0 && d.UpTo == 0 {
			d.own, p.Unproven = upTo(d.own, p.Certain), d.own[len(upTo(d.own, p.Certain)):]
		}
		p.Content = last(upTo(d.own, d.Limit()))
		if d.Log.Elected && d.Log.Sole {
			p.Certain = last(d.own).Version
			d.graph.addHistory(d.logHistory(p.Certain)...)
		}
		if p.Certain < p.Content.Version {
			p.Renumbered = p.Certain + 1
		}
		d.ancestors = d.graph.lineageOf(d.logHistory(p.Content.Version)...)
	}
	if haltedBy := d.log.HaltedBy; !d.Stolen && haltedBy > 0 && haltedBy <= p.Certain && len(d.graph.contents[haltedBy]) == 1 {
		d.graph.addHistory(version{Number: haltedBy, Root: unknownRoot})
	}
	p.Forked, p.Withdrawn = d.graph.fork(d.Limit())

	// The old key stays good for whatever other servers are offering.
	p.Rekey.Last = min(max(d.log.head(), last(d.signed).Version), d.Limit())
	p.Rekey.AllKeys = d.UpTo > 0 || p.Forked > 0
	if p.Forked > 0 {
		p.Rekey.Last = min(p.Rekey.Last, p.Withdrawn-1)
	}
	p.Certain = min(p.Certain, p.Content.Version, p.Rekey.Last)
	return nil
}

// witnessedAncestry is what all but the log say of the history.
func (d *decision) witnessedAncestry() *ancestry {
	graph := newAncestry()
	roots := slices.Clone(d.signed)
	for _, s := range d.sighted {
		roots = append(roots, s.SignedRoot)
	}
	known := d.logHistory(d.log.head())
	for _, root := range roots {
		known = append(known, versionOf(root))
	}
	keys := d.chain.Latest().Keys
	for _, account := range d.Accounts {
		if (d.Stolen && account.Unmirrored == nil) || len(account.Versions) == 0 {
			continue
		}
		// A retired key's checkpoint counts as far as its roots do.
		beyond := func(v version) bool { return v.Number > keys[account.KeySeq-1].Last }
		history := slices.DeleteFunc(d.inRange(account.Versions), beyond)
		graph.addHistory(history...)
		known = append(known, history...)
	}
	numbers := map[object.ID]uint64{}
	for _, v := range known {
		numbers[v.Root] = v.Number
	}
	for _, root := range roots {
		graph.addRoot(root, numbers)
	}
	return graph
}

// ownVersions returns the log's versions, less those that are known to have been given up or
// replaced, and the last of them that is known to have been committed.
func (d *decision) ownVersions() (own []trust.SignedRoot, certain uint64) {
	keys := d.chain.Latest()
	for _, root := range d.log.Roots {
		if !inRange(keys, root.Version) {
			continue
		}
		own = append(own, root)
		if root.Version <= d.Log.Committed.head() || d.graph.has(versionOf(root)) {
			certain = root.Version
		}
	}
	replaced := func(root trust.SignedRoot) bool {
		return root.Version > certain && len(d.graph.contents[root.Version]) > 0
	}
	if i := slices.IndexFunc(own, replaced); i >= 0 {
		own = own[:i]
	}
	return own, certain
}

// logHistory returns the versions up to a number that the log knows, expired or not.
func (d *decision) logHistory(through uint64) []version {
	return slices.DeleteFunc(d.inRange(d.log.wholeHistory()), func(v version) bool { return v.Number > through })
}

func (l LogState) wholeHistory() []version {
	history := slices.DeleteFunc(slices.Clone(l.Versions), func(v version) bool { return len(l.Roots) > 0 && v.Number >= l.Roots[0].Version })
	for _, root := range l.Roots {
		history = append(history, versionOf(root))
	}
	return history
}

// inRange leaves out the versions that an earlier recovery gave up.
func (d *decision) inRange(history []version) []version {
	keys := d.chain.Latest()
	return slices.DeleteFunc(slices.Clone(history), func(v version) bool { return !inRange(keys, v.Number) })
}

func upTo(roots []trust.SignedRoot, limit uint64) []trust.SignedRoot {
	return slices.DeleteFunc(slices.Clone(roots), func(root trust.SignedRoot) bool { return root.Version > limit })
}

// notInLog returns the signed versions that the log lacks, oldest first.
func (d *decision) notInLog() []trust.SignedRoot {
	logged := d.graph.lineageOf(d.logHistory(last(d.own).Version)...)
	return slices.DeleteFunc(slices.Clone(d.signed), func(root trust.SignedRoot) bool { return logged.includes(versionOf(root)) })
}

// newestToAdopt returns the version to take in place of the log's, or none. That is the newest
// if it is ahead of the log, or else the newest of the history that the operator has named.
func (d *decision) newestToAdopt() (none trust.SignedRoot, _ error) {
	others := d.notInLog()
	named := slices.DeleteFunc(slices.Clone(others), func(root trust.SignedRoot) bool { return !d.names(root) })
	if d.Adopt != "" && len(named) == 0 {
		return none, fail.As(fail.ErrUsage, "nothing has changed, because --adopt %s is no version that a server has and the log lacks", d.Adopt)
	}
	if len(named) > 1 {
		why := fmt.Sprintf("version %s has several contents, so name one:%s", d.Adopt, d.describeAll(named))
		return none, Questions{{why, d.adoptionsOf(named)}}
	}
	for _, root := range slices.Backward(upTo(others, d.Limit())) {
		ahead := root.Version > d.plan.Certain
		if len(named) == 0 && ahead {
			return root, nil
		}
		if len(named) == 0 {
			break
		}
		chosen, its := d.graph.lineageOf(versionOf(named[0])), d.graph.lineageOf(versionOf(root))
		if chosen.includes(versionOf(root)) || its.includes(versionOf(named[0])) || (ahead && !chosen.contradicts(its)) {
			return root, nil
		}
	}
	return none, nil
}

// checkNothingLater asks if a later version than the content is known to exist, and is wanted.
// A server that nobody has named may have it, whichever others were given up.
func (d *decision) checkNothingLater() error {
	p := &d.plan
	var witness string
	saw := func(version uint64, by string) {
		if version >= p.Seen {
			p.Seen, witness = version, by
		}
	}
	saw(last(d.own).Version, "the log has")
	for _, account := range d.Accounts {
		if d.keyIsSound(account) {
			saw(last(d.inRange(account.Versions)).Number, "a checkpoint names")
		}
	}
	saw(last(d.signed).Version, "a server has")
	saw(lastRotationAt(d.chain.Latest()), "the online key was rotated at")
	saw(d.log.HaltedBy, "the origin was shown")
	saw(last(d.sighted).Version, last(d.sighted).by)

	var questions []Question
	if d.StateErr != nil {
		questions = append(questions, missing(AcknowledgedVersions, "this machine's state folder can't be read, and may have seen a later version: %v", d.StateErr))
	}
	found := cmp.Or(p.Content.Version, last(d.own).Version)
	if d.adopts {
		found = max(found, last(upTo(d.own, d.Limit())).Version)
	}
	if p.Forked > 0 { // the other history's are found too, and are exported
		found = max(found, last(upTo(d.signed, d.Limit())).Version)
	}
	if wanted := d.chain.Latest().Before(min(p.Seen, d.Limit()) + 1); wanted > found {
		advice := "name a mirror with --mirror"
		if last(d.own).Version > wanted {
			advice += ", or give a later --up-to and then revert"
		}
		questions = append(questions, missing(AcknowledgedVersions, "%s version %d, and no server that was found has any from %d to %d: %s",
			witness, p.Seen, found+1, wanted, advice))
	}
	if err := d.ask(append(questions, d.askAboutHalt()...)...); err != nil {
		return err
	}
	switch {
	case p.Content.Version > 0:
	case len(d.signed) > 0 || len(d.log.Roots) > 0:
		return fail.As(fail.ErrNotFound, "no version up to %d is left", min(p.Seen, d.Limit()))
	case !d.log.Founded && !slices.ContainsFunc(d.Accounts, func(a Account) bool { return a.Seq > 0 }):
		return fail.As(fail.ErrUnavailable, "the log is empty, and no other server has a version: name a mirror with --mirror")
	}
	return nil
}

// askAboutHalt asks if nobody has the other history's version, or the checkpoint, that halted the origin.
func (d *decision) askAboutHalt() []Question {
	const advice = "and no server that was found has it: name a mirror with --mirror"
	at := d.log.HaltedAt
	reaches := func(a Account) bool { return a.Position == at || (a.Seq > 0 && a.After(at) && a.After(d.log.Position)) }
	switch {
	case d.Stolen:
	case d.graph.has(version{Number: d.log.HaltedBy, Root: unknownRoot}):
		return []Question{missing(AcknowledgedVersions, "the origin was shown another version %d, "+advice, d.log.HaltedBy)}
	case at.Seq > 0 && !slices.ContainsFunc(d.Accounts, reaches):
		return []Question{missing(AcknowledgedVersions, "the origin was shown checkpoint %d, which may have revocations or takedowns, "+advice, at.Seq)}
	}
	return nil
}

// lastRotationAt returns the version that was the head when a rotation last closed a key that had been used, or 0.
func lastRotationAt(keys trust.KeyList) uint64 {
	for seq := keys.Seq; seq > 1; seq-- {
		if closed := keys.Keys[seq-2]; !IsRecovery(keys, seq) && closed.Last >= closed.First {
			return closed.Last
		}
	}
	return 0
}
