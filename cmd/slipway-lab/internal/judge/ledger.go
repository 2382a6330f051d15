package judge

import (
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// judgeDrill checks the history of a ledger, in which a path is added once, and deleted at most once.
func (t *trial) judgeDrill() {
	if len(t.Publishes) == 0 || t.Publishes[0].Outcome != history.OK {
		t.fail(0, Sound, "the history has no first publish")
		return
	}
	t.versions.first = t.Publishes[0].Version
	t.verdict.Versions = len(t.distinctRoots())
	t.checkLedger()
	t.checkClients()
	t.checkServers()
	t.checkStages()
	t.checkTags()
	t.checkOwedReads()
	t.publishGaps()
}

// checkLedger holds each version that was read to every acknowledgement up to its number.
func (t *trial) checkLedger() {
	sent := history.Files{}
	deletions := map[string][]history.Publish{} // the attempts, by path
	for _, p := range t.Publishes {
		t.verdict.Publishes[p.Outcome]++
		for path, digest := range p.New {
			if digest == "" {
				deletions[path] = append(deletions[path], p)
			} else {
				sent[path] = digest
			}
		}
		if p.Outcome == history.Corrupt || p.Outcome == history.NotFound {
			t.fail(p.End, ClearErrors, "%s failed with %s: %s", p.Tag, p.Outcome, p.Error)
		}
	}
	lost := map[string]bool{} // each publish is reported once
	for _, r := range t.Reads {
		t.verdict.Reads += len(r.Files)
		for path, got := range r.Files {
			if got != "" && got != sent[path] {
				t.fail(r.End, RightBytes, "%s read %s of version %d as %q, not %q", reader(r), path, r.Version, got, sent[path])
			}
		}
		if len(r.Files) == 0 && r.All == "" {
			continue
		}
		for _, p := range t.Publishes {
			if p.Outcome != history.OK || p.Version > r.Version || lost[p.Tag] || t.mayLack(r.Version, p) {
				continue
			}
			if path := t.missing(r, p.New, deletions); path != "" {
				lost[p.Tag] = true
				t.fail(r.End, Saved, "%s was acknowledged as version %d at %.3f s, but %s found no %s in version %d",
					p.Tag, p.Version, p.End.Seconds(), reader(r), path, r.Version)
			} else if path := undeleted(r, p.New); path != "" {
				lost[p.Tag] = true
				t.fail(r.End, Saved, "%s deleted %s in version %d at %.3f s, but %s found it in version %d",
					p.Tag, path, p.Version, p.End.Seconds(), reader(r), r.Version)
			}
		}
	}
}

// undeleted returns one of a change's deletions that a read shows to be present, or "".
func undeleted(r history.Read, files history.Files) string {
	for path, digest := range files {
		if digest == "" && r.Files[path] != "" {
			return path
		}
	}
	return ""
}

// missing returns one of a change's files that a read shows to be absent, and that no deletion
// explains, or "".
func (t *trial) missing(r history.Read, files history.Files, deletions map[string][]history.Publish) string {
	explains := func(p history.Publish) bool {
		return p.Start < r.End && (p.Outcome != history.OK || p.Version <= r.Version || t.spansRecovery(p, r.Version))
	}
	for path, digest := range files {
		if digest == "" || slices.ContainsFunc(deletions[path], explains) {
			continue
		}
		got, asked := r.Files[path]
		if got == "" && (asked || r.All == "." || strings.HasPrefix(path, r.All+"/")) {
			return path
		}
	}
	return ""
}

// spansRecovery reports whether one run of a publish began at the origin that made a version, and
// ended at its successor. It may have landed at the first, which was lost before it could answer.
func (t *trial) spansRecovery(p history.Publish, version uint64) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		return f.Kind == history.Recover && p.Start < f.Start && p.Base < version && version < f.Fresh && f.Fresh <= p.Version
	})
}

// mayLack reports whether a recovery between a publish and a version was entitled to lose the publish.
func (t *trial) mayLack(version uint64, p history.Publish) bool {
	return slices.ContainsFunc(t.Faults, func(f history.Fault) bool {
		between := p.Version < f.Fresh && f.Fresh <= version
		return f.Kind == history.Recover && between && p.Version > f.Kept && p.Start < f.End
	})
}

// checkOwedReads looks at the reads that must not fail: those of versions that a
// recovery had to keep, and those of new clients while only the origin was down.
func (t *trial) checkOwedReads() {
	for _, r := range t.Reads {
		if r.Outcome == history.OK || r.Outcome == history.Killed {
			continue
		}
		if r.Final && r.Tag == "" {
			t.fail(r.End, Retention, "%s no longer gives version %d, which survived: %s", reader(r), r.Version, r.Error)
		}
		during := func(f history.Fault) bool {
			return f.Kind == history.Blackout && f.Start <= r.Start && r.Start <= f.End
		}
		if r.New && slices.ContainsFunc(t.Faults, during) {
			t.fail(r.End, NoStall, "%s found no mirror while the origin was down: %s", r.Client, r.Error)
		}
	}
}
