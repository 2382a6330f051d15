package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/pages"
)

func init() { register(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	var goal admin.Goal
	var filter fleetFilter
	cmd := &cobra.Command{
		Use:   "status [--wait N | --wait-stage NAME] [--fraction F] [--deadline TIME]",
		Short: "Show the origin's members, and each mirror's version and lag",
		Long: `Show the origin's members, and every mirror and cache that has a key.

It needs no key. With the admin's or a registrar's, a filtered list and --json
also have each server's contact.`,
		Example: `  slipway status --state silent --state never
  slipway status --release 0.7`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(checkGoal(cmd, goal), filter.check()); err != nil {
				return err
			}
			file, err := repoPath()
			if err != nil {
				return err
			}
			repo, err := config.LoadRepo(file)
			if err != nil {
				return err
			}
			if err := foundIfNew(cmd.Context(), repo); err != nil {
				return err
			}
			var status admin.Status
			if goal.Version > 0 || goal.Stage.Name != "" {
				status, err = admin.AwaitFleet(cmd.Context(), repo, goal, timeout())
			} else {
				status, err = admin.ReadStatus(cmd.Context(), repo, timeout())
			}
			if status.Role == "" {
				return err
			}
			var records fleet.Records
			if err == nil && (filter.isSet() || shared.json) && len(status.Everyone()) > 0 {
				records = readRecords(cmd, file)
			}
			shown := filter.apply(status, records)
			return errors.Join(err, printResult(cmd, shown, describeStatus(shown, filter.isSet())))
		},
	}
	cmd.Flags().Uint64Var(&goal.Version, "wait", 0, "wait until every running mirror, and at least one, has version `N`")
	cmd.Flags().StringVar(&goal.Stage.Name, "wait-stage", "", "wait in the same way for the stage with this `NAME`, which must be spreading")
	filter.addFlags(cmd.Flags())
	cmd.MarkFlagsMutuallyExclusive("wait", "wait-stage")
	cmd.Flags().Float64Var(&goal.Fraction, "fraction", 0, "wait only for this share `F` of all mirrors, silent ones included, such as 0.95")
	cmd.Flags().DurationVar(&goal.Deadline, "deadline", 0, "exit 6 after this `TIME`, and not before (default: after --timeout with no progress)")
	return cmd
}

// foundIfNew lets status be the admin's first command, as it is in scripts that wait for a new origin.
func foundIfNew(ctx context.Context, repo config.Repo) error {
	key, _ := keyPath()
	origin, err := control.Open(repo, key, timeout())
	if err != nil {
		return nil // status needs no key
	}
	defer origin.Close()
	return origin.SpendFoundingToken(ctx)
}

func checkGoal(cmd *cobra.Command, goal admin.Goal) error {
	given := cmd.Flags().Changed
	switch {
	case goal.Version == 0 && !given("wait-stage") && (given("wait") || given("fraction") || given("deadline")):
		return fail.As(fail.ErrUsage, "give a version to wait for, as in --wait 7; versions start at 1")
	case given("fraction") && !validFraction(goal.Fraction):
		return fail.As(fail.ErrUsage, "--fraction must be above 0 and at most 1, such as 0.95")
	case given("deadline") && goal.Deadline <= 0:
		return fail.As(fail.ErrUsage, "--deadline must be above 0, such as 5m")
	case given("wait-stage"):
		return control.CheckStageName(goal.Stage.Name)
	}
	return nil
}

func validFraction(share float64) bool { return 0 < share && share <= 1 }

// describeStatus adds who provides each server, if detailed.
func describeStatus(s shownStatus, detailed bool) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(cells ...string) {
		for i, cell := range cells { // they come unsigned from the network
			cells[i] = progress.Printable(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}

	if s.Version == 0 && s.NewestKnown > 0 {
		row(fmt.Sprintf("%s has version %d, but %s can't offer any now", s.Repository, s.NewestKnown, s.Name))
	} else {
		row(fmt.Sprintf("%s is at version %d, with %d retained", s.Repository, s.Version, s.Retained))
	}
	for _, stage := range s.Stages {
		row(fmt.Sprintf("stage %s@%d, of %s, is %s", stage.Name, stage.Revision, units.Bytes(stage.Size), stage))
		row("  " + stage.Advice())
	}
	for _, problem := range s.Problems {
		row("problem: " + problem)
	}
	row()
	row("ORIGIN", "STATE")
	for _, m := range s.Members {
		role := "follower"
		if m.Leader {
			role = "leader"
		}
		state := cmp.Or(m.State, role)
		if m.State == "catching up" && m.Version < s.Version {
			state += fmt.Sprintf(", at version %d of %d", m.Version, s.Version)
		}
		row(m.Address, state)
	}
	if len(s.Members) > 0 {
		row(describeScrubs(s.Members, time.Now()))
	}
	for _, group := range []struct {
		heading string
		servers []shownServer
	}{{"MIRROR", s.Mirrors}, {"CACHE", s.Caches}, {"ABSENT", s.Absent}} {
		for i, m := range group.servers {
			headings, cells := serverCells(m, s.Version, detailed)
			if i == 0 {
				row()
				row(append([]string{group.heading}, headings...)...)
			}
			row(append([]string{m.Name}, cells...)...)
		}
	}
	servers := slices.Concat(s.Mirrors, s.Caches, s.Absent)
	var notes []string
	if detailed {
		notes = append(notes, fmt.Sprintf("%d of %d match", len(servers), len(s.Everyone())))
	}
	for _, m := range servers {
		if m.Problem != "" {
			notes = append(notes, m.Name+" says: "+m.Problem)
		}
		if m.Unlisted != "" {
			notes = append(notes, m.Name+" is not offered to clients: "+m.Unlisted)
		}
	}
	if len(notes) > 0 {
		row()
	}
	for _, note := range notes {
		row(note)
	}
	table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

func serverCells(m shownServer, head uint64, detailed bool) (headings, cells []string) {
	headings = []string{"VERSION", "LAG", "STATE", "URL", "RELEASE"}
	cells = []string{strconv.FormatUint(m.Version, 10), m.Lag.Round(100 * time.Millisecond).String(), mirrorState(m.MirrorView, head), m.URL, m.Release}
	if detailed {
		headings = append(headings, "UPTIME", "SENT", "COUNTRY", "SPONSOR", "CONTACT")
		cells = append(cells, pages.Percent(m.Uptime), units.Bytes(m.Sent).String(), m.Country, m.Sponsor, m.Contact)
	}
	for i := range cells {
		cells[i] = cmp.Or(cells[i], "-")
	}
	return headings, cells
}

// describeScrubs says how long rot may have gone unseen on each node.
func describeScrubs(members []wire.Member, now time.Time) string {
	var ages []string
	for _, m := range members {
		age := "not known"
		if !m.ScrubbedAt.IsZero() {
			age = max(now.Sub(m.ScrubbedAt), 0).Round(time.Second).String() + " ago"
		}
		ages = append(ages, m.Address+" "+age)
	}
	return "last full scrub: " + strings.Join(ages, ", ")
}

func mirrorState(m fleet.MirrorView, head uint64) string {
	switch {
	case m.State == fleet.Never:
		return "never checked in"
	case !m.Alive:
		return "silent for " + m.Seen.Round(time.Second).String()
	case m.Withheld && m.Cache && head > 0:
		return "can't fetch"
	case m.Withheld:
		return "offers no version"
	case m.Stopped:
		return "stopped syncing"
	case m.Unlisted != "":
		return "unlisted"
	case m.State == fleet.Resting:
		return "resting"
	case m.Version >= head:
		return "current"
	case m.Left > 0:
		return units.Bytes(m.Left).String() + " to go"
	}
	return "behind"
}
