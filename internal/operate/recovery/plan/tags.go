package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

// mergeTags keeps every name that anybody knows of taken, even on a doubtful key's word, since a client may
// have seen it. A tag stays in force if it is believed, has meant only one version, and that version is kept.
func (d *decision) mergeTags() error {
	p := &d.plan
	tags := d.witnessedTags()
	kept := map[version]bool{}
	for _, root := range p.Kept {
		kept[versionOf(root)] = true
	}
	var unfound, forked []string
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		t := tags[name]
		if !t.Deleted && (t.doubted || t.ambiguous || !kept[t.Version]) {
			switch {
			case t.Number > d.Limit() && !t.ambiguous: // the operator has given it up
			case t.doubted:
				d.doubtedTags = append(d.doubtedTags, name)
			case t.Number > p.Content.Version && p.Forked == 0 && !t.ambiguous:
				unfound = append(unfound, name)
			case t.ambiguous, t.Number > p.Rekey.Last, !inRange(d.chain.Latest(), t.Number):
				forked = append(forked, name)
			default:
				unfound = append(unfound, name)
			}
			p.LostTags = append(p.LostTags, t.Tag)
			t.Deleted = true
		}
		if t.disputed && !t.Deleted {
			p.DisputedTags = append(p.DisputedTags, name)
		}
		p.Checkpoint.Tags = append(p.Checkpoint.Tags, t.Tag)
	}
	var questions []Question
	if len(unfound) > 0 {
		questions = append(questions, missing(TaggedVersions, "no server that was found has all of the versions that are tagged %s: "+
			"give a backup with --backup, or name a mirror that keeps tags with --mirror", strings.Join(unfound, ", ")))
	}
	if len(forked) > 0 {
		advice := "first copy any that you need from a server that still has it"
		if d.Stolen {
			advice = "to keep them, stop and wipe the mirrors that have a thief's version; or " + advice
		}
		questions = append(questions, missing(TaggedVersions, "these tags would be deleted, since two histories used their names or their versions' numbers: %s; %s",
			strings.Join(forked, ", "), advice))
	}
	return d.ask(questions...)
}

// A witnessedTag is what all the witnesses together say of a name.
type witnessedTag struct {
	checkpoint.Tag
	doubted   bool // only a stolen or retired key has signed it
	disputed  bool // such a key has deleted it
	ambiguous bool // it has meant two versions
}

// witnessedTags returns the tags by name.
func (d *decision) witnessedTags() map[string]witnessedTag {
	tags := map[string]witnessedTag{}
	for _, w := range append([]witness{{d.log.Account, true}}, d.witnesses()...) {
		doubted := !w.believed && !d.keyIsSound(w.Account)
		for _, t := range w.Tags {
			known, met := tags[t.Name]
			switch {
			case !met && len(tags) < checkpoint.MaxTags:
				known = witnessedTag{Tag: t, doubted: doubted}
			case !met:
				continue
			case doubted: // a thief ends no tag
				known.disputed = known.disputed || t.Deleted
			case known.Version != t.Version:
				known.ambiguous = true
			case w.believed:
				known.Deleted = known.Deleted || t.Deleted
				known.Until = max(known.Until, t.Until)
			}
			tags[t.Name] = known
		}
	}
	return tags
}
