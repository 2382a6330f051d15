package judge

import "github.com/harborline/slipway/cmd/slipway-lab/internal/history"

// checkUnpinned looks at the unpinned reads that missed a version which their mirror still had.
// Only a new disk excuses one, since the mirror may have fetched that version again.
func (t *trial) checkUnpinned() {
	for _, r := range t.Reads {
		if r.Owed == 0 || t.faulted(r.Server, history.Span{Start: r.Start - PublishLimit, End: r.End + PublishLimit}, history.Wipe, history.RollBack) {
			continue
		}
		t.fail(r.End, Unpinned, "%s gave an index of version %d and still has that, but answered for its package with %s, version %d",
			r.Server, r.Owed, r.Outcome, r.Version)
	}
}
