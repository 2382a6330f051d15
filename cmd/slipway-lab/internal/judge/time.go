package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

const (
	// PublishLimit is how soon publishing must resume after a minority is lost, or
	// a majority is back.
	PublishLimit = 5 * time.Second
	// CatchUpLimit is how long a server with no fault may lack an acknowledged version.
	CatchUpLimit = 10 * time.Second
)

// publishGaps returns the times between decided publishes, and notes the longest.
func (t *trial) publishGaps() (gaps []history.Span) {
	var decided []time.Duration
	for _, p := range t.Publishes {
		if p.Decided() {
			decided = append(decided, p.End)
		}
	}
	decided = append(decided, t.Publishes[len(t.Publishes)-1].End)
	slices.Sort(decided)
	for i, end := range decided[1:] {
		gaps = append(gaps, history.Span{Start: decided[i], End: end})
		t.verdict.LongestGap = max(t.verdict.LongestGap, end-decided[i])
	}
	return gaps
}

// checkTime looks for stalls that no fault explains.
func (t *trial) checkTime() {
	for _, h := range t.Hiccups {
		t.verdict.Hiccups += h.End - h.Start
	}
	gaps := t.publishGaps()
	if !t.FaultsKnown {
		return
	}
	calms := t.calms()
	for _, gap := range gaps {
		t.verdict.LongestStall = max(t.verdict.LongestStall, t.checkWait(gap, calms, PublishLimit, "no publish was decided"))
	}
	for _, wait := range t.publishWaits() {
		t.verdict.LongestStall = max(t.verdict.LongestStall, t.checkWait(wait.Span, calms, PublishLimit, wait.Tag+" and its retries waited"))
	}
	for _, act := range t.StageActs {
		if act.Verb == history.Add {
			t.checkWait(act.Span, calms, PublishLimit, "an addition to "+act.Stage+" waited")
		}
	}
	for _, r := range t.Reads {
		if r.Client == "" || r.Restricted {
			continue
		}
		t.checkWait(r.Span, calms, CatchUpLimit, r.Client+" waited for a read")
		if r.Outcome == history.Unavailable && slices.ContainsFunc(calms, func(c history.Span) bool { return c.Start+PublishLimit <= r.Start && r.End <= c.End }) {
			t.fail(r.End, NoStall, "%s was refused while the origin was up: %s", r.Client, r.Error)
		}
	}
	open := merge(calms)
	for _, server := range slices.Concat(t.Origins, t.Spares, t.Mirrors) {
		t.checkCatchUp(server, without(open, t.hindrances(server)))
	}
}

// publishWaits returns each first attempt, stretched to the end of the retry that was decided.
func (t *trial) publishWaits() (waits []history.Publish) {
	open := map[string]int{}
	for _, p := range t.Publishes {
		if i, retry := open[p.Change]; retry {
			waits[i].End = p.End
		} else {
			open[p.Change] = len(waits)
			waits = append(waits, p)
		}
		if p.Decided() || t.metOldLeader(p) {
			delete(open, p.Change)
		}
	}
	return waits
}

// metOldLeader reports whether a publisher was rightly told to wait for the origin's upgrade. That is its answer, and is due like any other.
func (t *trial) metOldLeader(p history.Publish) bool {
	return p.Outcome == history.Unavailable && strings.Contains(p.Error, "finish upgrading the origin") &&
		slices.ContainsFunc(t.Faults, func(f history.Fault) bool { return f.Kind == history.Upgrade && f.Overlaps(p.Span) })
}

// checkWait measures the longest part of a wait that lies within one of the given spans.
func (t *trial) checkWait(wait history.Span, within []history.Span, limit time.Duration, what string) (longest time.Duration) {
	for _, span := range within {
		part := common(wait, span)
		length := part.End - part.Start
		lost := time.Duration(0)
		longest = max(longest, length)
		if length <= limit {
			continue
		}
		for _, h := range t.Hiccups {
			overlap := common(part, history.Span(h))
			lost += overlap.End - overlap.Start
		}
		stall := Violation{part.Start, NoStall, fmt.Sprintf("%s for %.1f s, with %.1f s of hiccups; the limit is %v", what, length.Seconds(), lost.Seconds(), limit)}
		if length-lost > limit {
			t.verdict.Violations = append(t.verdict.Violations, stall)
		} else {
			t.verdict.Excused = append(t.verdict.Excused, stall)
		}
	}
	return longest
}

// checkCatchUp times how long a server takes to offer each acknowledged version.
func (t *trial) checkCatchUp(server string, fit []history.Span) {
	var offers []history.Read
	var end time.Duration
	for _, r := range t.Reads {
		if r.Server == server && r.Ask == history.Newest {
			end = max(end, r.Start)
			if r.Outcome == history.OK {
				offers = append(offers, r)
			}
		}
	}
	var judged time.Duration // one stall is reported once
	for _, p := range t.Publishes {
		if p.Outcome != history.OK {
			continue
		}
		wait := history.Span{Start: p.End, End: end}
		for len(offers) > 0 && offers[0].End < p.Start {
			offers = offers[1:]
		}
		if i := slices.IndexFunc(offers, func(r history.Read) bool { return r.Version >= p.Version }); i >= 0 {
			wait.End = offers[i].End
		}
		if wait.End != judged && t.checkWait(wait, fit, CatchUpLimit, fmt.Sprintf("%s lacked version %d", server, p.Version)) > CatchUpLimit {
			judged = wait.End
		}
	}
}

// hindrances returns the times in which a server can't be expected to work.
func (t *trial) hindrances(server string) (spans []history.Span) {
	for _, f := range t.faultsOf[server] {
		if f.Kind != history.Flip && f.Kind != history.Jump {
			spans = append(spans, f.Span)
		}
	}
	if slices.Contains(t.Spares, server) && !t.faulted(server, history.Span{End: history.Never}, history.Join) {
		spans = append(spans, history.Span{End: history.Never})
	}
	return spans
}

// calms returns the times in which the origin must publish. Each ends when the
// next fault strikes an origin node.
func (t *trial) calms() (calms []history.Span) {
	moments := []time.Duration{0, history.Never}
	strikes := map[time.Duration]bool{}
	var down, unproven []history.Fault
	for _, server := range slices.Concat(t.Origins, t.Spares) {
		for _, f := range t.faultsOf[server] {
			switch f.Kind {
			case history.Flip, history.Jump, history.Join:
				continue
			case history.Retire: // its replacement has joined by then
				f.End = f.Start
			case history.Reboot, history.Wipe, history.RollBack:
				recovery := f
				recovery.End = t.answersAfter(server, f.End)
				unproven = append(unproven, recovery)
				moments = append(moments, recovery.End)
			}
			down = append(down, f)
			moments = append(moments, f.Start, f.End)
			strikes[f.Start] = true
		}
	}
	slices.Sort(moments)
	moments = slices.Compact(moments)
	for i, end := range moments[1:] {
		at := moments[i]
		last := len(calms) - 1
		switch {
		case !t.mustPublish(at, down, unproven):
		case last >= 0 && calms[last].End == at && !strikes[at]:
			calms[last].End = end
		default:
			calms = append(calms, history.Span{Start: at, End: end})
		}
	}
	return calms
}

// mustPublish is the restart rule as users see it: a majority is up and proven,
// or else every member is up.
func (t *trial) mustPublish(at time.Duration, down, unproven []history.Fault) bool {
	out := map[string]bool{}
	count := func(faults []history.Fault) int {
		for _, f := range faults {
			if f.Start <= at && at < f.End {
				out[f.Server] = true
			}
		}
		return len(out)
	}
	return count(down) == 0 || count(unproven) <= (len(t.Origins)-1)/2
}

func (t *trial) answersAfter(server string, at time.Duration) time.Duration {
	for _, r := range t.Reads {
		if r.Server == server && r.Outcome == history.OK && r.Start >= at {
			return r.End
		}
	}
	return history.Never
}

// common returns the part that two spans share, which may have no length.
func common(a, b history.Span) history.Span {
	start := max(a.Start, b.Start)
	return history.Span{Start: start, End: max(start, min(a.End, b.End))}
}

// merge joins the ordered spans that touch.
func merge(spans []history.Span) (merged []history.Span) {
	for _, span := range spans {
		if last := len(merged) - 1; last >= 0 && merged[last].End == span.Start {
			merged[last].End = span.End
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// without cuts holes out of spans.
func without(spans, holes []history.Span) []history.Span {
	for _, hole := range holes {
		var rest []history.Span
		for _, span := range spans {
			rest = append(rest, common(span, history.Span{End: hole.Start}), common(span, history.Span{Start: hole.End, End: history.Never}))
		}
		spans = slices.DeleteFunc(rest, func(s history.Span) bool { return s.Start == s.End })
	}
	return spans
}
