package load

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

// Session is the record of one session.
type Session struct {
	Start, Took sample.Seconds
	Mirror      string // the first choice that the lab offered
	Version     uint64
	Files       int
	Bytes       int64 // received, headers included
	Returning   bool
	Lost        bool // its mirror was cut off midway
	UnderWay    int  // other sessions, when it was due
	Err         error

	index digest
}

// Report is the outcome of a load.
type Report struct {
	Region  roster.Region `json:"region,omitempty"`
	Stock   bool          `json:"stock,omitempty"` // they were package managers, sent on by redirectors
	Began   time.Time     `json:"began"`           // what the sessions' starts count from
	PerHour int           `json:"per_hour"`        // as scheduled
	// Took counts a failed session as never finishing.
	Took      sample.Spread `json:"took"`
	Returning sample.Spread `json:"returning"` // those of Took whose client had an earlier index
	Mixed     int           `json:"mixed"`
	WentBack  int           `json:"went_back"`
	Early     int           `json:"early"`     // saw a staged file
	NotBegun  int           `json:"not_begun"` // for the lab's bound on sessions under way
	MostOpen  int           `json:"most_open"` // at one time
	Bytes     int64         `json:"bytes"`
	Example   string        `json:"example_failure,omitempty"`
}

// record writes each session as a row of CSV at once, and keeps only its time.
type record struct {
	mu        sync.Mutex
	rows      *csv.Writer
	times     []sample.Seconds
	returning []sample.Seconds
	totals    Report
}

func newRecord(w io.Writer) *record {
	r := &record{rows: csv.NewWriter(w)}
	r.write("start_s", "took_s", "mirror", "version", "files", "bytes", "returning", "lost", "error", "under_way")
	return r
}

// write leaves any error for report.
func (r *record) write(values ...any) {
	_ = r.rows.Write(sample.Cells(values))
	r.rows.Flush()
}

func (r *record) add(s Session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	took := s.Took
	failure := ""
	if s.Err != nil {
		took = sample.Never
		failure = s.Err.Error()
		r.totals.Example = failure
	}
	switch {
	case errors.Is(s.Err, errMixed):
		r.totals.Mixed++
	case errors.Is(s.Err, errWentBack):
		r.totals.WentBack++
	case errors.Is(s.Err, errEarly):
		r.totals.Early++
	case errors.Is(s.Err, errNotBegun):
		r.totals.NotBegun++
	}
	r.totals.MostOpen = max(r.totals.MostOpen, s.UnderWay+1)
	r.times = append(r.times, took)
	r.totals.Bytes += s.Bytes
	if s.Returning {
		r.returning = append(r.returning, took)
	}
	r.write(s.Start, s.Took, s.Mirror, s.Version, s.Files, s.Bytes, s.Returning, s.Lost, failure, s.UnderWay)
}

// report follows the last add.
func (r *record) report() (Report, error) {
	r.totals.Took = sample.Summarize(r.times)
	r.totals.Returning = sample.Summarize(r.returning)
	return r.totals, r.rows.Error()
}

// Err reports why a measurement taken under this load doesn't count: a broken
// promise, or fewer than 99.9% of sessions finished.
func (r Report) Err() error {
	if r.Mixed+r.WentBack+r.Early > 0 || r.Took.Never*1000 > r.Took.Count {
		return fmt.Errorf("%d of %d sessions failed, so the run doesn't count; one said: %s", r.Took.Never, r.Took.Count, r.Example)
	}
	return nil
}

func (r Report) String() string {
	label := "sessions"
	if r.Stock {
		label = "stock sessions"
	}
	if r.Region != "" {
		label += " in " + r.Region.String()
	}
	text := fmt.Sprintf("%s, %d an hour: %d, of which %d failed; %v", label, r.PerHour, r.Took.Count, r.Took.Never, r.Took)
	if !r.Stock {
		text += fmt.Sprintf(" (returning clients: p99 %v); up to %d at once", r.Returning.P99, r.MostOpen)
	}
	text += fmt.Sprintf("; %.1f MB received\n", float64(r.Bytes)/1e6)
	if r.Took.Never > 0 {
		text += fmt.Sprintf("  %d mixed versions, %d went back, %d saw a staged file, and %d met the lab's own bound\n", r.Mixed, r.WentBack, r.Early, r.NotBegun)
	}
	return text
}
