package recovery

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
)

// unreported is what a run has yet to say of its losses. If it is interrupted once it
// has replaced the log, the next run starts from that log, and finds nothing missing.
type unreported struct {
	Epoch  uint64   `json:"epoch"` // that the run begins
	Losses []string `json:"losses"`
}

func (r *run) unreportedFile() string { return filepath.Join(r.DataDir, "unreported-losses.json") }

// readUnreported returns the losses of the interrupted runs that got as far as a log.
func (r *run) readUnreported(log plan.Log) (runs []unreported) {
	if err := durable.ReadJSON(r.unreportedFile(), &runs); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.Logger.Warn("can't tell what an interrupted recovery gave up", "error", err)
	}
	return slices.DeleteFunc(runs, func(u unreported) bool { return u.Epoch > log.Committed.Chain.Latest().Epoch() })
}

func (r *run) saveUnreported(earlier []unreported, report Report) error {
	var losses lines
	report.addLosses(&losses)
	return durable.WriteJSON(r.unreportedFile(), append(earlier, unreported{trust.Epoch(report.Version), losses}))
}

// finishReport adds the earlier runs' losses, which are then reported.
func (r *run) finishReport(report Report, earlier []unreported) Report {
	var said lines
	report.addLosses(&said)
	for _, u := range earlier {
		for _, loss := range u.Losses {
			if !slices.Contains(said, loss) {
				report.EarlierLosses = append(report.EarlierLosses, loss)
			}
		}
	}
	_ = os.Remove(r.unreportedFile()) // or the next recovery repeats them
	return report
}
