package plan

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/checkpoint"
)

// mergeTags keeps every name that anybody knows of taken, even on a doubtful key's word, since a client may
// have seen it. A tag stays in force if it is believed, has meant only one version, and that version is kept.
func (d *decision) mergeTags() error {
	p := &d.plan
	tags, lost := d.witnessedTags()
	kept := map[version]bool{}
	for _, root := range p.Kept {
		kept[versionOf(root)] = true
	}
	var unfound []string
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		t := tags[name]
		if !t.Deleted && (lost[name] || !kept[t.Version]) {
			if !lost[name] && t.Number <= p.Rekey.Last { // or else its number is given up
				unfound = append(unfound, name)
			}
			p.LostTags = append(p.LostTags, t)
			t.Deleted = true
		}
		p.Checkpoint.Tags = append(p.Checkpoint.Tags, t)
	}
	if len(unfound) == 0 {
		return nil
	}
	return d.ask(missing(TaggedVersions, "no server that was found has all of the versions that are tagged %s: "+
		"give a backup with --backup, or name a mirror that keeps tags with --mirror", strings.Join(unfound, ", ")))
}

// witnessedTags returns the tags by name, and the names that can't be trusted to mean one version.
func (d *decision) witnessedTags() (tags map[string]checkpoint.Tag, doubtful map[string]bool) {
	tags, doubtful = map[string]checkpoint.Tag{}, map[string]bool{}
	for _, w := range append([]witness{{d.log.Account, true}}, d.witnesses()...) {
		for _, t := range w.Tags {
			known, met := tags[t.Name]
			switch {
			case !met && len(tags) < checkpoint.MaxTags:
				tags[t.Name] = t
				doubtful[t.Name] = !w.believed && !d.keyIsSound(w.Account)
			case !met, !w.believed && !d.keyIsSound(w.Account): // a thief ends no tag
			case known.Version != t.Version:
				doubtful[t.Name] = true
			case w.believed:
				known.Deleted = known.Deleted || t.Deleted
				known.Until = max(known.Until, t.Until)
				tags[t.Name] = known
			}
		}
	}
	return tags, doubtful
}
