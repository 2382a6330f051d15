package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

// A stolen key signs like the real one. So what the log lacks is believed, unless something speaks against
// it. An empty folder, a backup or a minority's log doesn't: the origin may well have gone on without it.

// objection returns what speaks against things that the log lacks, and that the key of a list has signed. It may be empty.
func (d *decision) objection(keyList uint64) string {
	lastShared := last(d.own).Version
	if d.plan.Forked > 0 {
		lastShared = d.plan.Withdrawn - 1
	}
	switch {
	case d.Stolen:
		return "the online key is stolen"
	case d.plan.Forked > d.log.head():
		return fmt.Sprintf("version %d was published twice", d.plan.Forked)
	case d.Log.RestoredAt > 0 && d.Log.RestoredAt == lastShared:
		return "" // it is a backup, and starting it has added nothing to what it knew
	case d.plan.Forked > 0:
		return fmt.Sprintf("version %d was published twice", d.plan.Forked)
	case keyList > d.log.Chain.Seq():
		return "" // the root key says that the origin went on
	case d.log.HaltedBy > 0 || d.log.HaltedAt.Seq > 0:
		return "the origin halted when it was shown what it lacks"
	case d.Log.Complete:
		return "the log is a majority's, on what seem to be the nodes' own disks"
	}
	return ""
}

// keyIsSound reports whether an account's key is neither stolen nor retired, as a stolen one would be.
func (d *decision) keyIsSound(a Account) bool {
	return a.KeySeq == 0 || (!d.Stolen && a.KeySeq >= d.believeFrom)
}

// believes reports whether an account counts with no further word from the operator. The admin had
// a backup from the origin's nodes themselves, so like a log it doesn't rest on the online key.
func (d *decision) believes(a Account) bool {
	return a.Unmirrored != nil || d.believesSigner(a) || (d.TrustCheckpoints && a.Seq > 0)
}

// believesSigner goes by an account's key alone. Whoever adopts a version that the log lacks has said that the log is behind.
func (d *decision) believesSigner(a Account) bool {
	return a.KeySeq == 0 || (d.keyIsSound(a) && (d.adopts || d.objection(a.KeySeq) == ""))
}

// believesOrders is stricter than believes, since takedowns have flags of their own. A recovery
// may have dropped an order on purpose, so an account from after it overrules a backup from before.
func (d *decision) believesOrders(a Account) bool {
	if a.KeySeq > 0 && len(d.DropOrders) > 0 { // whoever drops an order doubts the online key
		return false
	}
	return d.believesSigner(a) || (a.Unmirrored != nil && !d.isOverruled(a))
}

// isOverruled reports whether a believed log or checkpoint is from after a recovery that an account is from before.
func (d *decision) isOverruled(a Account) bool {
	return a.KeySeq > 0 && slices.ContainsFunc(d.witnessesAndLog(), func(w witness) bool {
		return w.believed && w.Seq > 0 && w.KeySeq > a.KeySeq && d.epochOf(w.KeySeq) > d.epochOf(a.KeySeq)
	})
}

func (d *decision) epochOf(keyList uint64) uint64 { return d.chain.Through(keyList).Latest().Epoch() }

// A witness is an account, and whether it counts with no word from the operator.
type witness struct {
	Account
	believed bool
}

// witnesses returns the accounts other than the log's: first those that are believed, and then the newest first.
func (d *decision) witnesses() []witness {
	var believed, doubted []witness
	for _, a := range d.Accounts {
		if d.believes(a) {
			believed = append(believed, witness{a, true})
		} else {
			doubted = append(doubted, witness{a, false})
		}
	}
	return append(believed, doubted...)
}

// checkAdoption asks before the new key signs content that may be a thief's.
func (d *decision) checkAdoption() error {
	content := d.plan.Content
	if !d.adopts {
		return nil
	}
	objection := d.objection(d.signerOf(content))
	number, _, _ := strings.Cut(d.Adopt, ":")
	named, _ := strconv.ParseUint(number, 10, 64) // or 0
	if objection == "" || content.Version <= named || (d.UpTo > 0 && d.plan.Forked == 0) {
		return nil
	}

	heads := d.headsAmong(upTo(d.notInLog(), d.Limit()))
	q := Question{Answers: d.adoptionsOf(heads)}
	q.Why = fmt.Sprintf("the log lacks versions that servers have, and %s:%s\n"+
		"if the origin published one, as it did if its disks have gone back in time, keep that history with --adopt %s",
		objection, d.describeAll(heads), d.nameOf(content))
	trusted := max(last(upTo(d.own, d.Limit())).Version, max(d.plan.Withdrawn, 1)-1)
	if trusted > 0 && trusted < content.Version {
		q.Why += fmt.Sprintf("; to leave them out, add --up-to %d, and --stolen if a thief signed them", trusted)
		q.Answers = append(q.Answers, Answer{flagUpTo, fmt.Sprint(trusted)})
	}
	return Questions{q}
}

// headsAmong returns the newest root of each history that is known to differ from the others, newest first.
func (d *decision) headsAmong(roots []trust.SignedRoot) (heads []trust.SignedRoot) {
	var lineages []lineage
	for _, root := range slices.Backward(roots) {
		if slices.ContainsFunc(lineages, func(l lineage) bool { return l.includes(versionOf(root)) }) {
			continue
		}
		its := d.graph.lineageOf(versionOf(root))
		if !slices.ContainsFunc(lineages, func(l lineage) bool { return !l.contradicts(its) }) {
			heads = append(heads, root)
			lineages = append(lineages, its)
		}
	}
	return heads
}

func (d *decision) describeAll(roots []trust.SignedRoot) (lines string) {
	for _, root := range roots {
		lines += fmt.Sprintf("\n  %s  by %q at %s  %q", d.nameOf(root), root.Publisher, time.Unix(root.Stamp, 0).UTC().Format(time.RFC3339), root.Message)
	}
	return lines
}

func (d *decision) adoptionsOf(roots []trust.SignedRoot) (answers []Answer) {
	for _, root := range roots {
		answers = append(answers, Answer{flagAdopt, d.nameOf(root)})
	}
	return answers
}

// nameOf returns how --adopt names a version.
func (d *decision) nameOf(root trust.SignedRoot) string {
	if slices.ContainsFunc(d.notInLog(), func(other trust.SignedRoot) bool { return other.Version == root.Version && other.Root != root.Root }) {
		return longName(root)
	}
	return fmt.Sprint(root.Version)
}

func longName(root trust.SignedRoot) string { return fmt.Sprintf("%d:%.16s", root.Version, root.ID()) }

func (c Choices) names(root trust.SignedRoot) bool {
	return c.Adopt == fmt.Sprint(root.Version) || c.Adopt == longName(root)
}
