// Package plot draws lag distributions as an SVG that needs no other file.
package plot

import (
	"encoding/csv"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

// Series is one run's lags.
type Series struct {
	Name string
	Lags []sample.Seconds
}

// ReadLags returns the samples of a lag.csv that count towards the headline.
func ReadLags(r io.Reader) (lags []sample.Seconds, err error) {
	rows, err := csv.NewReader(r).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 || !slices.Contains(rows[0], "headline") || !slices.Contains(rows[0], "lag_s") {
		return nil, errors.New("not a lag.csv: it lacks the columns headline and lag_s")
	}
	headline := slices.Index(rows[0], "headline")
	column := slices.Index(rows[0], "lag_s")
	for i, row := range rows[1:] {
		lag, err := strconv.ParseFloat(row[column], 64)
		if err != nil || !(lag > 0) {
			return nil, fmt.Errorf("line %d: %q is not a lag", i+2, row[column])
		}
		if row[headline] == "true" {
			lags = append(lags, sample.Seconds(lag))
		}
	}
	if len(lags) == 0 {
		return nil, errors.New("no sample counts towards the headline")
	}
	return lags, nil
}

// The frame, in pixels. The legend goes beneath it.
const (
	width, left, right = 760, 60, 730
	top, bottom        = 44, 344
	legendTop, lineGap = 408, 20
)

// Okabe and Ito's colours, which colour-blind readers can tell apart.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// axis maps seconds to pixels, logarithmically, between two of its ticks.
type axis struct{ ticks []float64 }

func newAxis(series []Series) axis {
	least := math.Inf(1)
	most := 0.0
	for _, s := range series {
		for _, lag := range s.Lags {
			if lag != sample.Never {
				least = min(least, float64(lag))
				most = max(most, float64(lag))
			}
		}
	}
	if most == 0 {
		least = 1
		most = 1
	}
	var a axis
	for step := 3 * int(math.Floor(math.Log10(least))); len(a.ticks) == 0 || a.ticks[len(a.ticks)-1] <= most; step++ {
		within := (step%3 + 3) % 3
		tick := []float64{1, 2, 5}[within] * math.Pow10((step-within)/3)
		if tick <= least {
			a.ticks = nil
		}
		a.ticks = append(a.ticks, tick)
	}
	return a
}

func (a axis) x(seconds float64) float64 {
	first := a.ticks[0]
	last := a.ticks[len(a.ticks)-1]
	return left + (right-left)*math.Log(seconds/first)/math.Log(last/first)
}

func y(share float64) float64 { return bottom - (bottom-top)*share }

// Draw returns the cumulative distribution of each series, with its p99 marked.
// A curve stops short of the top by the share that was never served.
func Draw(title string, series []Series) string {
	var svg strings.Builder
	add := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	a := newAxis(series)
	add(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="13">`, width, legendTop+lineGap*len(series))
	add(`<rect width="100%%" height="100%%" fill="#fff"/>`)
	add(`<text x="%d" y="24" font-size="15" font-weight="bold">%s</text>`, left, html.EscapeString(title))
	for _, tick := range a.ticks {
		add(`<path d="M%.1f %dV%d" stroke="#ddd"/><text x="%.1f" y="%d" text-anchor="middle">%.4g s</text>`, a.x(tick), top, bottom, a.x(tick), bottom+18, tick)
	}
	for percent := 0; percent <= 100; percent += 25 {
		at := y(float64(percent) / 100)
		add(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%d%%</text>`, left, at, right, left-8, at+4, percent)
	}
	add(`<text x="%d" y="%d" text-anchor="middle" fill="#555">share of (publish, mirror) pairs that were installable within this lag</text>`, (left+right)/2, bottom+40)
	for i, s := range series {
		colour := colours[i%len(colours)]
		spread := sample.Summarize(s.Lags)
		row := legendTop + lineGap*i
		add(`<path d="%s" fill="none" stroke="%s" stroke-width="2"/>`, curve(a, s.Lags), colour)
		if spread.P99 != sample.Never {
			add(`<circle cx="%.1f" cy="%.1f" r="4" fill="%s"/>`, a.x(float64(spread.P99)), y(0.99), colour)
		}
		add(`<path d="M%d %dh24" stroke="%s" stroke-width="3"/><text x="%d" y="%d">%s: %v</text>`, left, row-4, colour, left+32, row, html.EscapeString(s.Name), spread)
	}
	add(`</svg>`)
	return svg.String()
}

// curve returns the path for sorted lags, with no more than a point a pixel.
func curve(a axis, lags []sample.Seconds) string {
	if lags[0] == sample.Never {
		return fmt.Sprintf("M%d %dH%d", left, bottom, right)
	}
	served, _ := slices.BinarySearch(lags, sample.Never)
	drawn := a.x(float64(lags[0]))
	path := fmt.Appendf(nil, "M%.1f %d", drawn, bottom)
	for i, lag := range lags[:served] {
		if x := a.x(float64(lag)); x >= drawn+1 {
			path = fmt.Appendf(path, "V%.1fH%.1f", y(float64(i)/float64(len(lags))), x)
			drawn = x
		}
	}
	return string(fmt.Appendf(path, "V%.1fH%d", y(float64(served)/float64(len(lags))), right))
}
