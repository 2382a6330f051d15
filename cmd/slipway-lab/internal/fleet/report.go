package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/load"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/release"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

// Report is the outcome of a run. It has only the parts that were measured.
type Report struct {
	Command []string `json:"command"`
	Seed    uint64   `json:"seed"`
	// Congestion is the congestion control of the Internet fleet on one machine.
	Congestion string `json:"congestion,omitempty"`
	// RoundTrips lead from the origin to each of its regions, as measured.
	RoundTrips map[roster.Region]time.Duration `json:"round_trips,omitempty"`
	Seeding    *Seeded                         `json:"seeding,omitempty"`
	Lag        *lag.Report                     `json:"lag,omitempty"`
	Release    *release.Report                 `json:"release,omitempty"`
	Loads      []load.Report                   `json:"loads,omitempty"` // one for each region
	Hosts      *lag.Hosts                      `json:"hosts,omitempty"`
	Cost       *Cost                           `json:"cost,omitempty"`
}

// Measure runs the schedule on a seeded and shaped fleet, and adds lag and cost
// to the report even if the run is cut short.
func (s *Site) Measure(ctx context.Context, report *Report, system lag.System, roles []Role, sideshows ...lag.Sideshow) error {
	var cost Cost
	record := lag.NewRecord(s.Schedule, s.Tree, s.Roster)
	if s.Busy {
		sideshows = append(sideshows, s.keepBusy)
	}
	err := record.Run(ctx, system, s.Progress, append(sideshows, s.meter(&cost, roles))...)
	if cost.Seconds > 0 {
		report.Lag = new(record.Report())
		report.Cost = &cost
	}
	return err
}

// Err reports why the run's figures don't count.
func (r Report) Err() (err error) {
	if r.Lag != nil {
		err = r.Lag.Err()
	}
	for _, sessions := range r.Loads {
		err = errors.Join(err, sessions.Err())
		if r.Release != nil && !sessions.Stock && sessions.Took.Never > 0 {
			err = errors.Join(err, fmt.Errorf("none of Slipway's own sessions may fail on release day, and one said: %s", sessions.Example))
		}
	}
	if r.Cost != nil {
		err = errors.Join(err, r.Cost.Err())
	}
	return err
}

func (r Report) String() (text string) {
	if r.Lag != nil {
		text += r.Lag.String()
	}
	if r.Seeding != nil {
		text += r.Seeding.String()
	}
	if r.Hosts != nil {
		text += r.Hosts.String()
	}
	if r.Release != nil {
		text += r.Release.String()
	}
	for _, sessions := range r.Loads {
		text += sessions.String()
	}
	if r.Cost != nil {
		text += r.Cost.String()
	}
	if r.Congestion != "" {
		text += "every host ran " + r.Congestion + "\n"
	}
	return text
}

// Save writes report.json, report.txt and the raw samples into dir.
func (r Report) Save(dir string) error {
	err := errors.Join(
		sample.WriteJSON(filepath.Join(dir, "report.json"), r),
		os.WriteFile(filepath.Join(dir, "report.txt"), []byte(r.String()), 0o644))
	if r.Lag != nil {
		err = errors.Join(err, r.Lag.WriteSamples(filepath.Join(dir, "lag.csv")))
	}
	return err
}

// ReadReport reads the report that was saved in dir.
func ReadReport(dir string) (r Report, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err != nil {
		return r, err
	}
	err = json.Unmarshal(text, &r)
	return r, err
}
