package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/admin"
	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/progress"
	"github.com/harborline/slipway/internal/units"
)

func init() { register(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	var wait uint64
	cmd := &cobra.Command{
		Use:   "status [--wait N]",
		Short: "Show the origin's members, and each mirror's version and lag",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := repoPath()
			if err != nil {
				return err
			}
			repo, err := config.LoadRepo(file)
			if err != nil {
				return err
			}
			var status admin.Status
			if wait > 0 {
				status, err = admin.AwaitFleet(cmd.Context(), repo, wait, timeout())
			} else {
				status, err = admin.ReadStatus(cmd.Context(), repo, timeout())
			}
			if status.Role == "" {
				return err
			}
			return errors.Join(err, printResult(cmd, status, describeStatus(status)))
		},
	}
	cmd.Flags().Uint64Var(&wait, "wait", 0, "wait until every running mirror has version `N`")
	return cmd
}

func describeStatus(s admin.Status) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(cells ...string) {
		for i, cell := range cells { // they come unsigned from the network
			cells[i] = progress.Printable(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}

	row(fmt.Sprintf("%s is at version %d, with %d retained", s.Repository, s.Version, s.Retained))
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
		row(m.Address, cmp.Or(m.State, role))
	}
	if len(s.Mirrors) > 0 {
		row()
		row("MIRROR", "VERSION", "LAG", "STATE", "URL")
	}
	for _, m := range s.Mirrors {
		row(m.Name, strconv.FormatUint(m.Version, 10), m.Lag.Round(100*time.Millisecond).String(), mirrorState(m, s.Version), cmp.Or(m.URL, "-"))
	}
	table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

func mirrorState(m fleet.MirrorView, head uint64) string {
	switch {
	case !m.Alive:
		return "silent for " + m.Seen.Round(time.Second).String()
	case m.Stopped:
		return "stopped syncing"
	case m.Version >= head:
		return "current"
	case m.Left > 0:
		return units.Bytes(m.Left).String() + " to go"
	}
	return "behind"
}
