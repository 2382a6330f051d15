package fleet

import (
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

// Bounds on a report. With them a mirror takes under 4 KiB of the register, and
// under 2 KiB of a [View].
const (
	// MaxEntries bounds each table and list in a [Report] that is gone through.
	MaxEntries = 64

	maxRelease  = 40
	maxSentence = 200
	maxProfile  = 120
	maxLeft     = 1 << 50
	maxRate     = units.Rate(100e9 / 8)
	maxHeld     = 10 * 365 * 24 * time.Hour
)

// bounded returns the report with every field within its bounds. It cuts down
// what is only a hint, and refuses what can't be cut.
func (r Report) bounded() (Report, error) {
	r.URL = strings.TrimRight(r.URL, "/")
	if r.URL != "" {
		if err := trust.CheckMirrorURL(r.URL); err != nil {
			return Report{}, err
		}
	}
	if len(r.Earlier) > MaxEntries {
		r.Earlier = nil
	}
	if len(r.Received) > MaxEntries {
		r.Received = nil
	}
	if len(r.Waited) > MaxEntries {
		r.Waited = nil
	}
	if len(r.PassedOver) > MaxEntries {
		r.PassedOver = nil
	}
	r.Root = nil
	r.Checkpoint, r.Displaced, r.Recovery = nil, nil, nil
	r.Release = oneLine(r.Release, maxRelease)
	r.Problem = oneLine(r.Problem, maxSentence)
	r.Sponsor, r.Contact = oneLine(r.Sponsor, maxProfile), oneLine(r.Contact, maxProfile)
	if !IsCountry(r.Country) {
		r.Country = ""
	}
	r.Running = min(max(r.Running, 0), maxHeld)
	r.Sent = min(r.Sent, math.MaxInt64)
	r.Stages = boundedStages(r.Stages)
	r.Left = min(r.Left, maxLeft)
	r.Held = min(max(r.Held, 0), maxHeld)
	r.OriginRTT = min(max(r.OriginRTT, 0), farthest)
	r.Site = min(max(r.Site, 0), mostSites-1)
	r.Link = Link{Down: min(r.Link.Down, maxRate), Up: min(r.Link.Up, maxRate), Sent: min(r.Link.Sent, maxRate)}
	return r, nil
}

// IsCountry reports whether text has the form of a country's code.
func IsCountry(text string) bool {
	return len(text) == 2 && strings.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == ""
}

// oneLine returns a printable copy of the start of text, of about limit bytes at most.
func oneLine(text string, limit int) string {
	var line strings.Builder
	for _, r := range text {
		if line.Len() >= limit {
			return line.String() + "..."
		}
		if !unicode.IsPrint(r) {
			r = '?'
		}
		line.WriteRune(r)
	}
	return line.String()
}
