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
	roots := t.distinctRoots()
	t.verdict.Versions = len(roots)
	t.checkLedger(roots)
	t.checkClients()
	t.checkServers()
	t.checkStages()
	t.checkTags()
	t.checkOwedReads()
	t.publishGaps()
}

// checkLedger holds each version that was read to every acknowledgement up to its number.
func (t *trial) checkLedger(roots map[uint64]history.Root) {
	sent := history.Files{}
	deletions := map[string][]history.Publish{} // the attempts, by path
	publishes := slices.Concat(t.Publishes, t.unansweredLandings(roots))
	for _, p := range t.Publishes {
		t.verdict.Publishes[p.Outcome]++
	}
	for _, p := range publishes {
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
		for _, p := range publishes {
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
		return p.Start < r.End && (p.Outcome != history.OK || p.Version <= r.Version)
	}
	for path, digest := range files {
		if digest == "" || slices.ContainsFunc(deletions[path], explains) {
			continue
		}
		if lacks(r, path) {
			return path
		}
	}
	return ""
}

// lacks reports whether a read shows a path to be absent.
func lacks(r history.Read, path string) bool {
	got, asked := r.Files[path]
	return got == "" && (asked || r.All == "." || strings.HasPrefix(path, r.All+"/"))
}

// unansweredLandings returns the publishes that were answered after a recovery, though they had landed
// before it. Each has the earlier number, and is judged as if it had been acknowledged with that too.
func (t *trial) unansweredLandings(roots map[uint64]history.Root) (landings []history.Publish) {
	for _, f := range t.Faults {
		for _, p := range t.Publishes {
			if f.Kind != history.Recover || p.Outcome != history.OK || p.Start >= f.Start || p.Version < f.Fresh {
				continue
			}
			if p.Version = t.landedBy(p, roots); p.Version < f.Fresh {
				landings = append(landings, p)
			}
		}
	}
	return landings
}

// landedBy returns the first version that is known to have a publish. Its signed root says so.
// A deletion may also be behind a root that nobody saw, if a later version lacks its file.
func (t *trial) landedBy(p history.Publish, roots map[uint64]history.Root) uint64 {
	first := p.Version
	for version, root := range roots {
		if history.ParseNote(root.Text).Message == p.Tag {
			first = min(first, version)
		}
	}
	if first < p.Version {
		return first
	}
	unseen := p.Base + 1
	for roots[unseen].Text != "" {
		unseen++
	}
	for path, digest := range p.New {
		for _, r := range t.Reads {
			if digest == "" && r.Version >= unseen && lacks(r, path) {
				first = min(first, r.Version)
			}
		}
	}
	return first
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
