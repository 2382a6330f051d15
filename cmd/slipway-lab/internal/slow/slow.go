// Package slow shows on real processes that slow mirrors arrive, that nothing
// expires under a reader, and that clean-up returns disk. Each scenario has a
// repository and hosts of its own, with days shrunk to seconds, and checks its
// own answers.
package slow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
)

// patience bounds one scenario.
const patience = 5 * time.Minute

// Scenario is one thing to show.
type Scenario struct {
	Name, Shows string
	run         func(*stage)
}

// Scenarios lists them all.
var Scenarios = []Scenario{
	{"first-copy", "a first copy that takes 288 publishes, with kills, costs at most 1.1 times its floor", firstCopy},
	{"shrinking", "if the tree shrinks meanwhile, it costs at most 1.1 times the tree that it began on", shrinking},
	{"outlast", "a first copy that outlasts retention many times over still ends", outlast},
	{"outpaced", "a mirror that needs four gaps for each publish keeps completing versions", outpaced},
	{"lone", "with several sources to race, a lone publish crosses 10 and 1 Mbit/s near its floor", lone},
	{"mistake", "a change that is reverted is not fetched to its end", mistake},
	{"straddle", "a transfer, a session and a response outlive expiry; an idle session doesn't", straddle},
	{"failover", "a session moves to a mirror that skipped its version, and finishes from that version", failover},
	{"downtime", "time spent killed or frozen is not taken from retention", downtime},
	{"clock", "a wall clock that jumps days either way changes no retention (needs a binary from rig)", clock},
	{"disk", "under endless churn, with 576 versions retained, the disk levels off", disk},
	{"abandoned", "an upload and a target that were given up are freed", abandoned},
	{"limits", "the download, upload and disk limits hold", limits},
}

// Options is what a run needs.
type Options struct {
	Binary  string
	Seed    uint64
	Hub     *network.Hub
	Scratch string // a tmpfs, for all data
	Out     string // a folder for the servers' logs
	Report  io.Writer
}

// Run plays the named scenarios, or all, side by side, and reports each as it ends.
func Run(ctx context.Context, o Options, names []string) error {
	var playing sync.WaitGroup
	var mu sync.Mutex
	var failed []string
	for i, scenario := range Scenarios {
		if len(names) > 0 && !slices.Contains(names, scenario.Name) {
			continue
		}
		playing.Go(func() {
			start := time.Now()
			s := play(ctx, o, scenario, i)
			mu.Lock()
			defer mu.Unlock()
			verdict := "ok"
			if s.skipped {
				verdict = "not run"
			} else if s.failed {
				verdict = "FAILED"
				failed = append(failed, scenario.Name)
			}
			fmt.Fprintf(o.Report, "%s: %s in %v\n%s", scenario.Name, verdict, time.Since(start).Round(time.Second), s.findings.String())
		})
	}
	playing.Wait()
	if len(failed) > 0 {
		return errors.New("failed: " + strings.Join(failed, ", "))
	}
	return nil
}
