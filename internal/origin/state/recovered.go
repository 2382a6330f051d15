package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/trust"
)

// recoveredMessage is that of a recovery's first version.
const recoveredMessage = "recovered from version %d"

// RecoveredFrom returns the version whose content a recovery's first version has.
func RecoveredFrom(root trust.Root) (content uint64, recovered bool) {
	_, err := fmt.Sscanf(root.Message, recoveredMessage, &content)
	return content, err == nil && trust.Epoch(root.Version) > trust.Epoch(root.Version-1)
}

// IsLongerThan reports whether r has more acts than another state of the same record.
func (r Record) IsLongerThan(other Record) bool {
	return cmp.Or(cmp.Compare(r.Segments, other.Segments), cmp.Compare(len(r.Pending), len(other.Pending))) > 0
}

// describe makes a recovery's act list only the paths that the recovery itself changed. The
// log's head may be far behind the content, and the versions between have acts of their own.
func (r Recover) describe(entry *Entry, logHead uint64) {
	if r.Descent.Of(logHead) != Dropped {
		entry.From = r.Content.Tree
	}
	entry.Paths = r.LeftOut
	if len(r.Undone) > 0 {
		entry.From, entry.Paths = entry.To, slices.Concat(r.LeftOut, r.Undone)
	}
	if (r.Pruned && len(r.LeftOut) == 0) || r.Recorded.Head > max(logHead, r.Content.Version) { // it gives up trees that are not at hand
		entry.From = entry.To
		entry.PathsUnknown = true
	}
}
