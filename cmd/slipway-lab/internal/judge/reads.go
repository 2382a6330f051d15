package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

func reader(r history.Read) string { return cmp.Or(r.Client, r.Server) }

// checkContent compares every file that came back with its version.
func (t *trial) checkContent() {
	for _, r := range t.Reads {
		if (r.Outcome != history.OK && len(r.Files) == 0) || r.Version < t.versions.first {
			continue
		}
		t.verdict.Reads += max(len(r.Files), 1)
		v := t.versions.get(r.Version)
		if v == nil {
			t.fail(r.End, Saved, "%s gave version %d, but the origin's roots end at %d", reader(r), r.Version, t.versions.last())
			continue
		}
		for path, got := range r.Files {
			if got != v.files[path] {
				t.misread(r, path, got)
			}
		}
		for path := range v.files {
			if _, listed := r.Files[path]; !listed && (r.All == "." || strings.HasPrefix(path, r.All+"/")) {
				t.misread(r, path, "")
			}
		}
	}
}

// misread tells a file of another version from bytes that nobody published.
func (t *trial) misread(r history.Read, path, got string) {
	what := fmt.Sprintf("%s read %s of version %d as %q, not %q", reader(r), path, r.Version, got, t.versions.get(r.Version).files[path])
	if i := slices.IndexFunc(t.versions.list, func(v *version) bool { return v.files[path] == got }); i >= 0 {
		t.fail(r.End, OneVersion, "%s: that is from version %d", what, t.versions.list[i].Version)
	} else {
		t.fail(r.End, RightBytes, "%s", what)
	}
}

// A sighting is a version that somebody was given.
type sighting struct {
	history.Span
	version uint64
}

// sightings answers what had been seen by a time, for times that only rise.
type sightings struct {
	pending []sighting // by End
	highest sighting
	each    map[uint64]sighting // the latest of each version
}

func (s *sightings) before(at time.Duration) *sightings {
	if s.each == nil {
		s.each = map[uint64]sighting{}
		slices.SortFunc(s.pending, func(a, b sighting) int { return cmp.Compare(a.End, b.End) })
	}
	for ; len(s.pending) > 0 && s.pending[0].End < at; s.pending = s.pending[1:] {
		next := s.pending[0]
		s.each[next.version] = next
		if next.version >= s.highest.version {
			s.highest = next
		}
	}
	return s
}

type sightingsOf map[string]*sightings

func (all sightingsOf) of(name string) *sightings {
	if all[name] == nil {
		all[name] = &sightings{}
	}
	return all[name]
}

func (all sightingsOf) add(name string, span history.Span, version uint64) {
	all.of(name).pending = append(all.of(name).pending, sighting{span, version})
}

// checkClients holds each state folder to its floor, and each error to its meaning.
func (t *trial) checkClients() {
	seen := sightingsOf{}
	for _, p := range t.Publishes {
		if p.Outcome == history.OK {
			seen.add(p.Client, p.Span, p.Version)
		}
	}
	for _, r := range t.Reads {
		if r.Outcome == history.OK || len(r.Files) > 0 {
			seen.add(r.Client, r.Span, r.Version)
		}
	}
	for _, r := range t.Reads {
		if r.Client == "" {
			continue
		}
		floor := seen.of(r.Client).before(r.Start).highest
		switch r.Outcome {
		case history.OK:
			if r.Ask != history.Named && r.Version < floor.version {
				t.fail(r.End, NeverBack, "%s pinned %d, having seen %d at %.3f s", r.Client, r.Version, floor.version, floor.End.Seconds())
			}
		case history.Expired, history.Unavailable, history.TakenDown, history.Killed: // see checkExpiry, checkTime and checkTakedowns
		default: // no client is given wrong objects, and every version asked for exists
			t.fail(r.End, ClearErrors, "%s failed with %s: %s", r.Client, r.Outcome, r.Error)
		}
	}
}

// checkServers holds each server to the versions that it has offered.
func (t *trial) checkServers() {
	offered := sightingsOf{}
	for _, r := range t.Reads {
		if r.Server != "" && r.Outcome == history.OK {
			offered.add(r.Server, r.Span, r.Version)
		}
	}
	for i, r := range t.Reads {
		if r.Server == "" || r.Owed != 0 {
			continue
		}
		past := offered.of(r.Server).before(r.Start)
		served, owed := past.each[r.Version]
		if !t.isMirror(r.Server) && r.Version >= t.versions.first { // an origin node skips nothing
			served = past.highest
			owed = past.highest.version >= r.Version
		}
		owed = owed && r.Ask == history.Named && !t.forgot(r, served)
		switch r.Outcome {
		case history.OK:
			if r.Ask == history.Newest && r.Version < past.highest.version && !t.forgot(r, past.highest) {
				t.fail(r.End, NeverBack, "%s offered %d, after %d at %.3f s", r.Server, r.Version, past.highest.version, past.highest.End.Seconds())
			}
		case history.NotHeld:
			if owed && t.isMirror(r.Server) && t.mayBeTagged(r.Version, r.End) && !t.tooSoonInDrill(r) {
				t.Reads[i].Outcome = history.Expired // which is what it means, and checkExpiry judges
				t.checkStillTagged(r)
			} else if owed {
				t.fail(r.End, Whole, "%s doesn't hold %d, though it gave %d at %.3f s", r.Server, r.Version, served.version, served.End.Seconds())
			}
		case history.Unavailable, history.CutOff:
			if owed && t.FaultsKnown && !t.hindered(r, past.highest) && !t.overtaken(r) {
				t.fail(r.End, Whole, "%s, with no fault, failed a read of %d, which it had offered: %s", r.Server, r.Version, r.Error)
			}
		case history.Other, history.NotFound:
			if r.Outcome == history.Other || r.Tag == "" { // see checkTags
				t.fail(r.End, ClearErrors, "%s: %s", r.Server, r.Error)
			}
		}
	}
}

// forgot reports whether a mirror lost its disk between a sighting and a read.
// An origin node has no such excuse: it may not answer until it has caught up.
func (t *trial) forgot(r history.Read, since sighting) bool {
	return t.isMirror(r.Server) && t.faulted(r.Server, history.Span{Start: since.Start, End: r.End}, history.Wipe, history.RollBack)
}

// hindered reports whether a server that was fine at a sighting has had a reason
// to fail a read since. Damage lies hidden until something reads it.
func (t *trial) hindered(r history.Read, since sighting) bool {
	return t.faulted(r.Server, history.Span{End: r.End}, history.Flip) ||
		t.faulted(r.Server, history.Span{Start: since.Start, End: r.End}, history.Kill, history.Stop, history.Reboot,
			history.Wipe, history.RollBack, history.Pause, history.Isolate, history.Retire)
}
