package oneurl

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

// justBefore is how long before an install a strike may be, and count as its cause.
const justBefore = 500 * time.Millisecond

// A Report is a run's results.
type Report struct {
	Rows     []*Row `json:"rows"`
	Versions int    `json:"versions"`
	Strikes  int    `json:"strikes"`
	// These are the packages' bytes that each kind of server sent to clients.
	MirrorBytes     uint64 `json:"mirror_bytes"`
	RedirectorBytes uint64 `json:"redirector_bytes"`
	// Offered is the time from a publish's acknowledgement until a new visit would get it, and Spread until half of the healthy mirrors had it.
	Offered sample.Spread `json:"offered"`
	Spread  sample.Spread `json:"spread"`
}

// A Row is the installs of one tool, by the machines that share an address or by the others.
type Row struct {
	Tool     string `json:"tool"`
	Shared   bool   `json:"shared"`
	Installs int    `json:"installs"`
	Failed   int    `json:"failed"`
	// Of the failed, AtMirror and AtDoor were under way when such a server was struck, or a redirector was frozen.
	AtMirror int `json:"failed_at_a_mirror_strike"`
	AtDoor   int `json:"failed_at_a_redirector_strike"`
	Mixed    int `json:"mixed"`
	Back     int `json:"back"`
	// Stalest is the longest that an update's version had been superseded when it began.
	Stalest sample.Seconds `json:"stalest"`
}

func (r *run) judge() Report {
	report := Report{Versions: len(r.published), Strikes: len(r.strikes)}
	highest := map[*user]int{}
	for _, i := range r.installs {
		row := report.row(cmp.Or(i.Label, i.Name), i.shared)
		row.Installs++
		switch {
		case i.err != nil:
			row.Failed++
			if r.struckDuring(i, true) {
				row.AtDoor++
			} else if r.struckDuring(i, false) {
				row.AtMirror++
			}
			continue
		case i.app != i.lib:
			row.Mixed++
		}
		oldest := min(i.app, i.lib)
		if oldest < highest[i.user] {
			row.Back++
		}
		highest[i.user] = max(highest[i.user], oldest)
		if oldest < len(r.published) {
			row.Stalest = max(row.Stalest, sample.Of(i.began.Sub(r.published[oldest])))
		}
	}
	slices.SortFunc(report.Rows, func(a, b *Row) int {
		return strings.Compare(fmt.Sprint(a.Shared, a.Tool), fmt.Sprint(b.Shared, b.Tool))
	})
	return report
}

func (r *run) struckDuring(i install, door bool) bool {
	return slices.ContainsFunc(r.strikes, func(s strike) bool {
		within := func(from, to time.Time) bool { return s.until.After(from) && s.at.Before(to) }
		return s.door == door && (within(i.began, i.updated) || within(i.resumed, i.ended))
	})
}

func (r *Report) row(tool string, shared bool) *Row {
	i := slices.IndexFunc(r.Rows, func(row *Row) bool { return row.Tool == tool && row.Shared == shared })
	if i < 0 {
		i, r.Rows = len(r.Rows), append(r.Rows, &Row{Tool: tool, Shared: shared})
	}
	return r.Rows[i]
}

func (r *run) saveFailures() error {
	var text []byte
	for _, i := range r.installs {
		if i.err != nil || i.app != i.lib {
			text = fmt.Appendf(text, "%s to %s, user %d with %s, shared %v: app %d, lib %d: %v\n\n",
				i.began.Format(time.StampMilli), i.ended.Format(time.StampMilli), i.number, cmp.Or(i.Label, i.Name), i.shared, i.app, i.lib, i.err)
		}
	}
	for _, s := range r.strikes {
		text = fmt.Appendf(text, "%s strike, of a redirector: %v\n", s.at.Format(time.StampMilli), s.door)
	}
	return os.WriteFile(filepath.Join(r.Out, "failures.txt"), text, 0o644)
}

// Err says which of the redirector's promises were broken.
func (r Report) Err() (err error) {
	for _, row := range r.Rows {
		if unexplained := row.Failed - row.AtMirror - row.AtDoor; row.Back > 0 || !row.Shared && row.Mixed+unexplained > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d went back, %d were mixed, and %d failed with no strike", row.Tool, row.Back, row.Mixed, unexplained))
		}
	}
	return err
}

func (r Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "tool\taddress\tinstalls\tfailed\tat a mirror's strike\tat a redirector's\tmixed\twent back\tstalest")
	for _, row := range r.Rows {
		address := "alone"
		if row.Shared {
			address = "shared"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%v\n", row.Tool, address, row.Installs, row.Failed, row.AtMirror, row.AtDoor, row.Mixed, row.Back, row.Stalest)
	}
	_ = table.Flush() // a builder takes it
	fmt.Fprintf(&text, "%d versions, %d strikes\n", r.Versions, r.Strikes)
	if all := r.MirrorBytes + r.RedirectorBytes; all > 0 {
		fmt.Fprintf(&text, "mirrors sent %.2f%% of the packages' bytes, and redirectors the rest\n", 100*float64(r.MirrorBytes)/float64(all))
		fmt.Fprintf(&text, "until half of the mirrors had a version: %v\nuntil a new visit got it: %v\n", r.Spread, r.Offered)
	}
	return text.String()
}
