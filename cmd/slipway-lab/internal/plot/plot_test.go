package plot

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

func TestDraw(t *testing.T) {
	lags, err := ReadLags(strings.NewReader("headline,lag_s\ntrue,3\nfalse,90\ntrue,+Inf\ntrue,0.7\ntrue,1\n"))
	if err != nil || !slices.Equal(lags, []sample.Seconds{3, sample.Never, 0.7, 1}) {
		t.Fatalf("read %v, %v", lags, err)
	}
	series := []Series{{"<a&b>", lags}, {"stuck", []sample.Seconds{sample.Never}}}
	if ticks := newAxis(series).ticks; !slices.Equal(ticks, []float64{0.5, 1, 2, 5}) {
		t.Errorf("ticks %v", ticks)
	}
	var svg struct {
		Text []string `xml:"text"`
	}
	drawn := Draw("title", series)
	if err := xml.Unmarshal([]byte(drawn), &svg); err != nil || !slices.Contains(svg.Text, "<a&b>: p50 1.000 s, p99 never, max never") {
		t.Errorf("texts %q, %v", svg.Text, err)
	}
	if lastTick := `<text x="730.0" y="362" text-anchor="middle">5 s</text>`; !strings.Contains(drawn, lastTick) {
		t.Error("the axis isn't labelled")
	}
	if threeQuarters := `V119.0H730"`; !strings.Contains(drawn, threeQuarters) {
		t.Error("the curve doesn't end at the share that was served")
	}
}
