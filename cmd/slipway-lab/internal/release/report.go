package release

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

// Report is the outcome of a day.
type Report struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// Builders is the time from when all were due until each was acknowledged.
	Builders sample.Spread `json:"builders"`
	Reruns   int           `json:"reruns"`
	// Spreading is the time from when the stage was spread until the release was due.
	Spreading sample.Seconds `json:"spreading"`
	Paces     []Pace         `json:"paces"`
	// Groups has the acknowledgements, and the lag on mirrors of 100 Mbit/s or more.
	Groups []lag.Group `json:"groups"`
	// HashesRefused counts the requests for staged files that were refused during the embargo.
	HashesRefused int `json:"hashes_refused"`
	// Audited counts the files of the release's version, once all have proved right.
	Audited int `json:"audited"`
}

// Pace is how fast one mirror fetched the stage, until it held it or the release was due.
type Pace struct {
	roster.Mirror
	Held  bool    `json:"held"`
	Share float64 `json:"share"` // of its downlink
}

func (s *spread) paces() (paces []Pace) {
	for i, c := range s.copies {
		p := Pace{Mirror: s.mirrors[i], Held: c.held}
		if c.bytes > 0 {
			p.Share = float64(c.bytes) / c.at.Sub(s.began).Seconds() / float64(roster.Mbit) / float64(p.Mbit)
		}
		paces = append(paces, p)
	}
	return paces
}

// Report summarizes a day that has ended, with its record's report.
func (d *Day) Report(lags lag.Report) *Report {
	r := &Report{Files: d.Files, Bytes: d.spread.size, Spreading: sample.Never, Paces: d.spread.paces(), HashesRefused: d.hashesRefused, Audited: d.audited}
	var times []sample.Seconds
	for _, b := range d.builds {
		times = append(times, b.took)
		r.Reruns += b.reruns
	}
	r.Builders = sample.Summarize(times)

	var fixAcks, releaseAcks []sample.Seconds
	release := len(lags.Publishes) + 1 // as samples number it
	for i, p := range d.Record.Counted()[:len(lags.Publishes)] {
		if p.Kind != standin.Release {
			fixAcks = append(fixAcks, lags.Publishes[i].Acknowledged)
			continue
		}
		release = i + 1
		releaseAcks = append(releaseAcks, lags.Publishes[i].Acknowledged)
		r.Spreading = sample.Of(p.Due.Sub(d.spread.began))
	}
	held := map[string]bool{}
	for _, p := range r.Paces {
		held[p.Name] = p.Held
	}
	building := func(s lag.Sample) bool {
		return d.spread.began.IsZero() || lags.Publishes[s.Publish-1].Due.Before(d.spread.began)
	}
	spreading := func(s lag.Sample) bool { return !building(s) && s.Publish < release }
	survivors := func(name string, holds func(lag.Sample) bool) lag.Group {
		return lag.Group{Name: name, Spread: lags.Spread(func(s lag.Sample) bool { return s.Headline() && holds(s) })}
	}
	r.Groups = []lag.Group{
		survivors("fixes", func(s lag.Sample) bool { return s.Publish != release }),
		{Name: "  acknowledged", Spread: sample.Summarize(fixAcks)},
		survivors("  while builders add", building),
		survivors("  small, while it spreads", func(s lag.Sample) bool { return spreading(s) && s.Kind == standin.Small }),
		survivors("  routine, while it spreads", func(s lag.Sample) bool { return spreading(s) && s.Kind == standin.Routine }),
		survivors("  after the release", func(s lag.Sample) bool { return s.Publish > release }),
		{Name: "the release", Spread: lags.Spread(func(s lag.Sample) bool { return s.Fast() && s.Publish == release })},
		{Name: "  acknowledged", Spread: sample.Summarize(releaseAcks)},
		survivors("  where it was held", func(s lag.Sample) bool { return s.Publish == release && held[s.Name] }),
	}
	r.Groups = slices.DeleteFunc(r.Groups, func(g lag.Group) bool { return g.Count == 0 })
	return r
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "release day, with each count's share of a full one: %d mirrors (%.2g), %d builders (%.2g), %v in %d files (%.2g)\n",
		len(r.Paces), float64(len(r.Paces))/FullMirrors, r.Builders.Count, float64(r.Builders.Count)/FullBuilders, units.Bytes(r.Bytes), r.Files, float64(r.Files)/FullFiles)
	fmt.Fprintf(&text, "builders: %v, with %d run again; from spreading to landing: %v\n", r.Builders, r.Reruns, r.Spreading)
	shares := map[int][]float64{}
	held := map[int]int{}
	for _, p := range r.Paces {
		shares[p.Mbit] = append(shares[p.Mbit], p.Share)
		if p.Held {
			held[p.Mbit]++
		}
	}
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "the stage's share of a link\tmedian\tleast\tmost\theld it")
	for _, mbit := range slices.Backward(slices.Sorted(maps.Keys(shares))) {
		class := slices.Sorted(slices.Values(shares[mbit]))
		fmt.Fprintf(table, "%d Mbit/s\t%.2f\t%.2f\t%.2f\t%d of %d\n", mbit, class[len(class)/2], class[0], class[len(class)-1], held[mbit], len(class))
	}
	table.Flush()
	text.WriteString(lag.Table("100 Mbit/s or more", r.Groups))
	fmt.Fprintf(&text, "%d requests by hash were refused during the embargo; %d files of the release's version proved right\n", r.HashesRefused, r.Audited)
	return text.String()
}
