// Package judge holds a history against Slipway's promises. It imports none of
// the product: what each version must hold is worked out from what publishers
// sent, and from which request each signed root says that it came.
//
// A verdict on safety never depends on timing. A verdict on time discounts the
// hiccups that the recorder's machine had.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// Promise names something that a history can break.
type Promise string

// The promises.
const (
	Saved        Promise = "saved"
	OneVersion   Promise = "one version"
	NeverBack    Promise = "never back"
	Whole        Promise = "whole"
	Retention    Promise = "retention"
	OneNumber    Promise = "no number used twice"
	RightBytes   Promise = "no wrong bytes"
	AppliesOnce  Promise = "a change applies once"
	Linearizable Promise = "linearizable"
	ClearErrors  Promise = "clear errors"
	NoStall      Promise = "no stall"
	Takedowns    Promise = "takedowns"
	Unpinned     Promise = "an unpinned index finds its packages"
	Stages       Promise = "a stage lands whole and once"
	Embargo      Promise = "embargo"
	Tags         Promise = "a tag keeps one version"
	Indexes      Promise = "an index names only what is there"
	WriteOnce    Promise = "write-once"
	JobKeys      Promise = "a key keeps to its grant"
	// Sound covers the recorded incidents: crashes, failed checks and the like.
	Sound Promise = "sound servers"
)

// Violation is a broken promise, with its evidence.
type Violation struct {
	At       time.Duration
	Promise  Promise
	Evidence string
}

// Verdict is what a history shows.
type Verdict struct {
	Violations []Violation // in order of time
	// Excused are the stalls that are within their limit once hiccups are discounted.
	Excused []Violation

	Versions  int
	Publishes map[history.Outcome]int
	Reads     int // files and versions that were checked
	Expired   int // reads that were told so
	Faults    map[history.FaultKind]int
	StageActs map[history.StageVerb]int
	// Withheld counts the refused requests for files under embargo, and Disclosed those that rightly got a staged file.
	Withheld, Disclosed int
	Tags                int
	// LongestGap is the longest time without a decided publish. LongestStall is the
	// longest in which the faults allowed one, and is zero if they aren't known.
	LongestGap, LongestStall time.Duration
	Hiccups                  time.Duration
}

// trial is one history being judged.
type trial struct {
	*history.History
	verdict  Verdict
	versions versions
	faultsOf map[string][]history.Fault
	// stageLandings has each acknowledged landing by its change, from the start of its first try.
	stageLandings map[string]history.Publish
}

// Judge checks a history, whose events it sorts.
func Judge(h *history.History) Verdict {
	slices.SortStableFunc(h.Reads, func(a, b history.Read) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(h.Publishes, func(a, b history.Publish) int { return cmp.Compare(a.Start, b.Start) })
	t := &trial{History: h, faultsOf: map[string][]history.Fault{}}
	t.verdict = Verdict{Publishes: map[history.Outcome]int{}, Faults: map[history.FaultKind]int{}, StageActs: map[history.StageVerb]int{}}
	for _, f := range h.Faults {
		t.faultsOf[f.Server] = append(t.faultsOf[f.Server], f)
		t.verdict.Faults[f.Kind]++
	}
	for _, incident := range h.Incidents {
		t.fail(incident.At, Sound, "%s", incident.Text)
	}
	t.expandLandings()
	if h.Drill != "" {
		t.judgeDrill()
	} else if t.buildVersions() {
		t.checkPublishes()
		t.checkLinearizable()
		t.checkArchive()
		t.checkContent()
		t.checkClients()
		t.checkServers()
		t.checkUnpinned()
		t.checkTakedowns()
		t.checkStages()
		t.checkTags()
		t.checkExpiry()
		t.checkTime()
	}
	slices.SortStableFunc(t.verdict.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return t.verdict
}

func (t *trial) fail(at time.Duration, promise Promise, format string, args ...any) {
	t.verdict.Violations = append(t.verdict.Violations, Violation{at, promise, fmt.Sprintf(format, args...)})
}

// faulted reports whether a server had a fault of one of the kinds during a span.
func (t *trial) faulted(server string, during history.Span, kinds ...history.FaultKind) bool {
	return slices.ContainsFunc(t.faultsOf[server], func(f history.Fault) bool {
		return f.Overlaps(during) && slices.Contains(kinds, f.Kind)
	})
}

func (t *trial) isMirror(server string) bool { return slices.Contains(t.Mirrors, server) }

// String gives the summary, and the first few violations of each promise.
func (v Verdict) String() string {
	text := v.Summary()
	for _, stall := range v.Excused {
		text += fmt.Sprintf("excused at %.3f s: %s\n", stall.At.Seconds(), stall.Evidence)
	}
	shown := map[Promise]int{}
	for _, violation := range v.Violations {
		shown[violation.Promise]++
		if shown[violation.Promise] <= 3 {
			text += fmt.Sprintf("BROKEN at %.3f s, %s: %s\n", violation.At.Seconds(), violation.Promise, violation.Evidence)
		}
	}
	return text
}

// Summary gives the counts.
func (v Verdict) Summary() string {
	text := fmt.Sprintf("%d versions; publishes: %s\n%d reads checked, and %d told that a version had expired\n", v.Versions, tally(v.Publishes), v.Reads, v.Expired)
	text += fmt.Sprintf("longest gap in publishing: %.1f s; hiccups: %.1f s, excusing %d stalls\n", v.LongestGap.Seconds(), v.Hiccups.Seconds(), len(v.Excused))
	if v.LongestStall > 0 {
		text += fmt.Sprintf("longest wait of a publish while the origin had a quorum: %.1f s\nfaults: %s\n", v.LongestStall.Seconds(), tally(v.Faults))
	}
	if len(v.StageActs) > 0 {
		text += fmt.Sprintf("stages: %s; by hash, %d requests refused under embargo and %d answered after it; %d tags\n", tally(v.StageActs), v.Withheld, v.Disclosed, v.Tags)
	}
	broken := map[Promise]int{}
	for _, violation := range v.Violations {
		broken[violation.Promise]++
	}
	return text + "violations: " + tally(broken) + "\n"
}

func tally[K ~string](counts map[K]int) string {
	var parts []string
	total := 0
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", key, counts[key]))
		total += counts[key]
	}
	if total == 0 {
		return "none"
	}
	return fmt.Sprintf("%d (%s)", total, strings.Join(parts, ", "))
}

// Add counts another run in.
func (v *Verdict) Add(o Verdict) {
	v.Violations = append(v.Violations, o.Violations...)
	v.Excused = append(v.Excused, o.Excused...)
	v.StageActs = sum(v.StageActs, o.StageActs)
	v.Withheld += o.Withheld
	v.Disclosed += o.Disclosed
	v.Tags += o.Tags
	v.Publishes = sum(v.Publishes, o.Publishes)
	v.Faults = sum(v.Faults, o.Faults)
	v.Versions += o.Versions
	v.Reads += o.Reads
	v.Expired += o.Expired
	v.Hiccups += o.Hiccups
	v.LongestGap = max(v.LongestGap, o.LongestGap)
	v.LongestStall = max(v.LongestStall, o.LongestStall)
}

func sum[K comparable](a, b map[K]int) map[K]int {
	total := map[K]int{}
	maps.Copy(total, a)
	for key, count := range b {
		total[key] += count
	}
	return total
}
