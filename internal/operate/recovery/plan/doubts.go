package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

// checkDoubts asks about the revocations and tags that the finished plan lacks because their checkpoint is doubted.
// To obey a thief's would revoke keys and free versions for good, and to ignore true ones would undo them.
func (d *decision) checkDoubts() error {
	if d.Stolen {
		return nil
	}
	tags := map[string]checkpoint.Tag{}
	for _, t := range d.plan.Checkpoint.Tags {
		tags[t.Name] = t
	}
	var acts []string
	for _, w := range d.witnesses() {
		if w.believed {
			continue
		}
		for _, t := range w.Tags {
			if kept, found := tags[t.Name]; found && t.Deleted && !kept.Deleted {
				acts = append(acts, fmt.Sprintf("tag %q was deleted", t.Name))
			}
		}
	}
	for _, name := range d.plan.MaybeRevoked {
		acts = append(acts, fmt.Sprintf("the key of %q was revoked or has expired", name))
	}
	for _, name := range d.doubtedTags {
		acts = append(acts, fmt.Sprintf("version %d was tagged %q", tags[name].Number, name))
	}
	if len(acts) == 0 {
		return nil
	}
	slices.Sort(acts)
	q := missing(DoubtedCheckpoints, "a checkpoint that the log lacks, or whose key is retired, says that:\n    %s\n  "+
		"if you did those things, keep them with %s; if a thief signed it, add --stolen", strings.Join(slices.Compact(acts), "\n    "), flagTrust)
	q.Answers = append(q.Answers, Answer{Flag: flagTrust})
	return d.ask(q)
}
