package pages

import (
	"math"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
)

// spreadChart lays out how recent publishes spread, a column for each. The scale
// is logarithmic, since the median takes a second and the slowest link minutes.
// Positions are percentages of the plot, from its top left.
type spreadChart struct {
	Grid    []gridLine
	Columns []spreadColumn
}

type gridLine struct {
	Y     float64
	Label string
}

type spreadColumn struct {
	fleet.SpreadView
	X, MedianY, P90Y, SlowestY float64
	Labelled                   bool
}

var chartMarks = []time.Duration{
	10 * time.Millisecond, 100 * time.Millisecond, time.Second, 10 * time.Second,
	2 * time.Minute, 15 * time.Minute, 3 * time.Hour, 24 * time.Hour,
}

// chartSpreads returns nil if no version has reached a mirror yet.
func chartSpreads(spreads []fleet.SpreadView) *spreadChart {
	fastest := time.Duration(math.MaxInt64)
	slowest := time.Duration(-1)
	for _, s := range spreads {
		if s.Reached > 0 {
			fastest = min(fastest, s.Median)
			slowest = max(slowest, s.Slowest)
		}
	}
	if slowest < 0 {
		return nil
	}
	marks := chartMarks
	for len(marks) > 2 && marks[1] <= fastest {
		marks = marks[1:]
	}
	for len(marks) > 2 && marks[len(marks)-2] >= slowest {
		marks = marks[:len(marks)-1]
	}
	low := marks[0]
	high := marks[len(marks)-1]
	y := func(d time.Duration) float64 {
		return math.Round(1000*math.Log(float64(high)/float64(min(max(d, low), high)))/math.Log(float64(high)/float64(low))) / 10
	}

	chart := new(spreadChart)
	for _, mark := range marks {
		chart.Grid = append(chart.Grid, gridLine{y(mark), Span(mark)})
	}
	const labels = 5
	labelEvery := (len(spreads) + labels - 1) / labels
	for i, s := range spreads {
		x := math.Round(1000*(float64(i)+0.5)/float64(len(spreads))) / 10
		chart.Columns = append(chart.Columns, spreadColumn{s, x, y(s.Median), y(s.P90), y(s.Slowest), (len(spreads)-1-i)%labelEvery == 0})
	}
	return chart
}
