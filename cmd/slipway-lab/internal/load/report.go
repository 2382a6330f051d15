package load

import (
	"errors"
	"fmt"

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
	Err         error
}

// Report is the outcome of a load.
type Report struct {
	// Took counts a failed session as never finishing.
	Took     sample.Spread `json:"took"`
	Mixed    int           `json:"mixed"`
	WentBack int           `json:"went_back"`
	Bytes    int64         `json:"bytes"`
	Example  string        `json:"example_failure,omitempty"`
	Sessions []Session     `json:"-"`
}

func newReport(sessions []Session) Report {
	r := Report{Sessions: sessions}
	var times []sample.Seconds
	for _, s := range sessions {
		if s.Err != nil {
			s.Took, r.Example = sample.Never, s.Err.Error()
		}
		if errors.Is(s.Err, errMixed) {
			r.Mixed++
		}
		if errors.Is(s.Err, errWentBack) {
			r.WentBack++
		}
		times, r.Bytes = append(times, s.Took), r.Bytes+s.Bytes
	}
	r.Took = sample.Summarize(times)
	return r
}

// Err reports why a measurement taken under this load doesn't count: a broken
// promise, or fewer than 99.9% of sessions finished.
func (r Report) Err() error {
	if r.Mixed+r.WentBack > 0 || r.Took.Never*1000 > r.Took.Count {
		return fmt.Errorf("%d of %d sessions failed, so the run doesn't count; one said: %s", r.Took.Never, r.Took.Count, r.Example)
	}
	return nil
}

func (r Report) String() string {
	return fmt.Sprintf("sessions: %d, of which %d failed, %d mixed versions and %d went back; %v; %.1f MB received\n",
		r.Took.Count, r.Took.Never, r.Mixed, r.WentBack, r.Took, float64(r.Bytes)/1e6)
}

// WriteSessions writes every session as CSV.
func (r Report) WriteSessions(path string) error {
	return sample.WriteCSV(path, "start_s,took_s,mirror,version,files,bytes,returning,lost,error", r.Sessions, func(s Session) []any {
		failure := ""
		if s.Err != nil {
			failure = s.Err.Error()
		}
		return []any{s.Start, s.Took, s.Mirror, s.Version, s.Files, s.Bytes, s.Returning, s.Lost, failure}
	})
}
