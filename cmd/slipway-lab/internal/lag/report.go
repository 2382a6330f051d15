package lag

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

// Sample is the lag of one publish on one mirror.
type Sample struct {
	Publish int // counts from 1 after the warm-up
	Kind    standin.Kind
	roster.Mirror
	Struck bool // servers were killed during this publish
	Down   bool // this mirror was dead for part of the wait
	Ack    sample.Seconds
	Lag    sample.Seconds
}

func (p *Progress) lag(publish int, due time.Time) sample.Seconds {
	if times, _ := p.snapshot(); publish < len(times) {
		return sample.Of(times[publish].Sub(due))
	}
	return sample.Never
}

func (r *Record) sample(publish, mirror int) Sample {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := r.Publishes[publish].Due
	s := Sample{Publish: publish - r.Schedule.Warmup + 1, Kind: r.Publishes[publish].Kind, Mirror: r.Mirrors[mirror],
		Struck: r.struck[publish], Ack: r.Origin.lag(publish, due), Lag: r.Served[mirror].lag(publish, due)}
	s.Down = slices.ContainsFunc(r.outages[mirror], func(o outage) bool {
		return due.Before(o.to) && s.Lag > sample.Of(o.from.Sub(due))
	})
	return s
}

// Counted returns the publishes after the warm-up that have come due.
func (r *Record) Counted() []Publish {
	counted := r.known()[r.Schedule.Warmup:]
	if i := slices.IndexFunc(counted, func(p Publish) bool { return p.Due.After(time.Now()) }); i >= 0 {
		return counted[:i]
	}
	return counted
}

// Report is the outcome of a run.
type Report struct {
	// Groups starts with the headline: mirrors of 100 Mbit/s or more.
	Groups []Group `json:"groups"`
	// Acknowledged is the time from when a publish was due until it was saved.
	Acknowledged sample.Spread `json:"acknowledged"`
	// Publishes has the headline mirrors' lag for each publish.
	Publishes []PublishLag `json:"publishes"`
	Storm     *StormReport `json:"storm,omitempty"`
	// Worst has the headline mirrors with the longest lags, the worst first.
	Worst   []Group  `json:"worst"`
	Wrong   []string `json:"wrong"`
	Samples []Sample `json:"-"`
}

// Group is the lag of some (publish, mirror) pairs.
type Group struct {
	Name string `json:"name"`
	sample.Spread
}

// PublishLag is the lag of one publish.
type PublishLag struct {
	Group
	Due          time.Time      `json:"due"`
	Version      uint64         `json:"version"`
	Acknowledged sample.Seconds `json:"acknowledged"`
}

// Spread summarizes the samples that a condition holds for.
func (r Report) Spread(holds func(Sample) bool) sample.Spread {
	var lags []sample.Seconds
	for _, s := range r.Samples {
		if holds(s) {
			lags = append(lags, s.Lag)
		}
	}
	return sample.Summarize(lags)
}

// worst returns the few headline mirrors with the longest lags.
func (r Report) worst() []Group {
	const few = 6
	byMirror := map[roster.Mirror][]sample.Seconds{}
	for _, s := range r.Samples {
		if s.Headline() {
			byMirror[s.Mirror] = append(byMirror[s.Mirror], s.Lag)
		}
	}
	var groups []Group
	for m, lags := range byMirror {
		groups = append(groups, Group{m.Describe(), sample.Summarize(lags)})
	}
	slices.SortFunc(groups, func(a, b Group) int { return cmp.Or(cmp.Compare(b.Max, a.Max), cmp.Compare(a.Name, b.Name)) })
	return groups[:min(few, len(groups))]
}

// Report summarizes a run that has ended.
func (r *Record) Report() Report {
	report := Report{Wrong: r.wrong}
	var acks []sample.Seconds
	counted := r.Counted()
	for _, p := range counted {
		acks = append(acks, r.Origin.lag(p.Number, p.Due))
		for mirror := range r.Mirrors {
			report.Samples = append(report.Samples, r.sample(p.Number, mirror))
		}
	}
	report.Acknowledged = sample.Summarize(acks)

	group := func(name string, holds func(Sample) bool) {
		if lags := report.Spread(holds); lags.Count > 0 {
			report.Groups = append(report.Groups, Group{name, lags})
		}
	}
	group("100 Mbit/s or more", Sample.Headline)
	group("  while servers died", func(s Sample) bool { return s.Headline() && s.Struck })
	for _, region := range roster.Regions {
		group("  in "+region.String(), func(s Sample) bool { return s.Headline() && s.Region == region })
	}
	if r.Schedule.Kind == standin.Large {
		for _, kind := range []standin.Kind{standin.Large, standin.Small} {
			group(fmt.Sprintf("  the %s change", kind), func(s Sample) bool { return s.Headline() && s.Kind == kind })
		}
	}
	classes := map[int]bool{}
	for _, m := range r.Mirrors {
		classes[m.Mbit] = true
	}
	for _, mbit := range slices.Backward(slices.Sorted(maps.Keys(classes))) {
		group(fmt.Sprintf("%d Mbit/s", mbit), func(s Sample) bool { return s.Mbit == mbit && !s.Down })
		for _, region := range roster.Regions {
			group("  in "+region.String(), func(s Sample) bool { return s.Headline() && s.Mbit == mbit && s.Region == region })
		}
	}
	group("killed mirrors", func(s Sample) bool { return s.Down })

	for i, p := range counted {
		number := i + 1
		lags := Report{Samples: report.Samples[i*len(r.Mirrors):][:len(r.Mirrors)]}.Spread(Sample.Headline)
		report.Publishes = append(report.Publishes, PublishLag{Group: Group{fmt.Sprint("publish ", number), lags},
			Due: p.Due, Version: p.Version, Acknowledged: r.Origin.lag(p.Number, p.Due)})
	}
	if storm := r.Schedule.Storm; storm.Publishers > 0 {
		report.Storm = storm.report(report.Publishes)
	}
	report.Worst = report.worst()
	return report
}

// Headline reports whether the sample counts towards the headline figure.
func (s Sample) Headline() bool { return s.Fast() && !s.Down }

// WriteSamples writes every sample as CSV.
func (r Report) WriteSamples(path string) error {
	return sample.WriteCSV(path, "publish,kind,mirror,mbit,relay,struck,down,headline,ack_s,lag_s,region", r.Samples, func(s Sample) []any {
		return []any{s.Publish, s.Kind, s.Name, s.Mbit, s.Relay, s.Struck, s.Down, s.Headline(), s.Ack, s.Lag, s.Region}
	})
}

// Err reports the wrong answers, if there were any.
func (r Report) Err() error {
	if len(r.Wrong) > 0 {
		return fmt.Errorf("%d wrong answers, the first: %s", len(r.Wrong), r.Wrong[0])
	}
	return nil
}

func (r Report) String() string {
	var rows []Group
	var storm string
	if r.Storm != nil {
		storm = r.Storm.String()
	} else {
		for _, p := range r.Publishes {
			rows = append(rows, Group{fmt.Sprintf("%s, acknowledged in %v", p.Name, p.Acknowledged), p.Spread})
		}
	}
	for _, g := range r.Worst {
		rows = append(rows, Group{"worst: " + g.Name, g.Spread})
	}
	rows = append(rows, Group{"acknowledged", r.Acknowledged})
	return Table("lag", append(rows, r.Groups...)) + storm
}

// Table has a heading, and a row for each group.
func Table(title string, groups []Group) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, title+"\tp50\tp90\tp99\tmax\tpairs\tnever")
	for _, g := range groups {
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t%v\t%d\t%d\n", g.Name, g.P50, g.P90, g.P99, g.Max, g.Count, g.Never)
	}
	table.Flush()
	return text.String()
}
