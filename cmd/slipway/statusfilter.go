package main

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A fleetFilter chooses the mirrors and caches that status shows. An empty list lets all pass.
type fleetFilter struct {
	states, releases []string
}

func (f *fleetFilter) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.states, "state", nil, "show only the servers in this `state`: "+stateNames()+" (repeatable)")
	flags.StringSliceVar(&f.releases, "release", nil, "show only those that run this `release`, such as 0.7 or 0.7.0 (repeatable)")
}

func stateNames() string {
	var names []string
	for _, state := range fleet.States {
		names = append(names, string(state))
	}
	return strings.Join(names, ", ")
}

// check passes over a path, which is the --state folder that every command takes, and that status has no use for.
func (f *fleetFilter) check() error {
	f.states = slices.DeleteFunc(f.states, func(value string) bool {
		info, err := os.Stat(value)
		return !slices.Contains(fleet.States, fleet.State(value)) && (strings.Contains(value, "/") || err == nil && info.IsDir())
	})
	for _, state := range f.states {
		if !slices.Contains(fleet.States, fleet.State(state)) {
			return fail.As(fail.ErrUsage, "--state %q is not one of %s", state, stateNames())
		}
	}
	return nil
}

func (f fleetFilter) isSet() bool { return len(f.states)+len(f.releases) > 0 }

func (f fleetFilter) passes(m fleet.MirrorView) bool {
	runs := func(release string) bool {
		return strings.HasPrefix(m.Release+".", release+".") || strings.HasPrefix(m.Release, release+"-")
	}
	inState := func(state string) bool {
		return fleet.State(state) == m.State || fleet.State(state) == fleet.Unlisted && m.Unlisted != "" // be it silent too
	}
	return (len(f.states) == 0 || slices.ContainsFunc(f.states, inState)) && (len(f.releases) == 0 || slices.ContainsFunc(f.releases, runs))
}

// shownStatus is a status with the servers that a filter has let pass.
type shownStatus struct {
	admin.Status
	Mirrors []shownServer `json:"mirrors"`
	Caches  []shownServer `json:"caches,omitempty"`
	Absent  []shownServer `json:"absent,omitempty"`
}

type shownServer struct {
	fleet.MirrorView
	Contact string `json:"contact,omitempty"`
}

// apply takes contacts from the records, if there are any.
func (f fleetFilter) apply(status admin.Status, records fleet.Records) shownStatus {
	choose := func(servers []fleet.MirrorView) []shownServer {
		shown := []shownServer{}
		for _, m := range servers {
			if m.State = fleet.StateOf(m); f.passes(m) {
				shown = append(shown, shownServer{m, records[m.Name].Contact})
			}
		}
		return shown
	}
	return shownStatus{status, choose(status.Mirrors), choose(status.Caches), choose(status.Absent)}
}

// readRecords returns nil unless the key is the admin's or a registrar's, since status needs none.
func readRecords(cmd *cobra.Command, repoFile string) fleet.Records {
	const patience = 2 * time.Second
	key, _ := keyPath()
	a, err := admin.OpenFor(control.MayGrantMirrors, repoFile, key, patience)
	if err != nil {
		return nil
	}
	defer a.Close()
	records, err := a.Records(cmd.Context())
	if err != nil && cmd.Flags().Changed("key") {
		cmd.PrintErrln("slipway: contacts are left out:", err)
	}
	return records
}
