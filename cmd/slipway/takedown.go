package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newTakedownCommand) }

// complianceWait is how long a takedown waits for the servers that are in touch.
const complianceWait = time.Minute

const uncounted = `not counted: mirrors, caches, redirectors and exports with no key, which obey once they hear of it
not reached: CDNs, backups until their next run, and tars of dropped versions outside a working server`

func newTakedownCommand() *cobra.Command {
	var request control.Takedown
	var lift, confirm uint64
	var version, stage string
	cmd := &cobra.Command{
		Use:   "takedown [PATH --reason TEXT | --lift ID | --confirm ID]",
		Short: "Withdraw a file's bytes from every version and server",
		Long: `Withdraw the bytes that PATH has, under every name and from every version.
Servers erase them and answer 451 with the reason, and publishing them again is
refused. It prints the order's ID, and then reports who has complied.

Erasing can't be undone: --lift only lets the bytes be published again.
With no arguments it lists the orders, and who has complied.`,
		Example: `  slipway takedown pool/x/xz_5.6.1.deb --reason "backdoor, CVE-2024-3094"
  slipway takedown --lift 1`,
		Args: cobra.MaximumNArgs(1),
	}
	cmd.Flags().StringVar(&request.Reason, "reason", "", "the `text` that readers are given")
	cmd.Flags().StringVar(&version, "version", "", "look PATH up in version `N` (default: the newest)")
	cmd.Flags().Uint64Var(&lift, "lift", 0, "end the takedown with this `ID`")
	cmd.Flags().StringVar(&stage, "stage", "", "look PATH up in this `stage`, given as NAME or NAME@REVISION")
	cmd.Flags().Uint64Var(&confirm, "confirm", 0, "sign the takedown with this `ID` with the admin's key, so that no recovery can undo it")
	refuseRepeats(cmd, "lift", "confirm")
	cmd.MarkFlagsMutuallyExclusive("lift", "confirm", "reason")
	cmd.MarkFlagsMutuallyExclusive("lift", "confirm", "version", "stage")
	cmd.RunE = asAdmin(func(cmd *cobra.Command, a *admin.Admin, args []string) error {
		hasPath := len(args) == 1
		switch {
		case hasPath != cmd.Flags().Changed("reason"), !hasPath && (cmd.Flags().Changed("version") || cmd.Flags().Changed("stage")):
			return fail.As(fail.ErrUsage, "a takedown needs both a PATH and --reason")
		case hasPath:
			var err error
			if cmd.Flags().Changed("stage") {
				request.Stage, err = control.ParseStageRevision(stage)
			} else {
				request.Version, err = takedownVersion(cmd, version)
			}
			if err != nil {
				return err
			}
			request.Path = control.Path(args[0])
			dir, _ := session.StateDir(stateDir()) // a user with no home has none
			return a.RunTakedown(cmd.Context(), dir, request, func(order trust.Order) error { return reportTakedown(cmd, a, order) })
		case cmd.Flags().Changed("confirm"):
			if confirm == 0 {
				return fail.As(fail.ErrUsage, "takedowns are numbered from 1")
			}
			order, err := a.TakeDown(cmd.Context(), control.Takedown{Confirm: confirm})
			if err != nil {
				return err
			}
			return reportTakedown(cmd, a, order)
		case cmd.Flags().Changed("lift"):
			if err := a.Lift(cmd.Context(), lift); err != nil {
				return err
			}
			if err := checkInTouch(cmd, a, "the lift"); err != nil {
				return err
			}
			return printResult(cmd, map[string]uint64{"lifted": lift}, fmt.Sprintf("lifted takedown %d: its bytes may be published again", lift))
		}
		return listTakedowns(cmd, a)
	})
	return cmd
}

// takedownVersion is 0 for the newest. Erasing can't be undone, so it doesn't guess whether a pin is meant.
func takedownVersion(cmd *cobra.Command, text string) (uint64, error) {
	if !cmd.Flags().Changed("version") {
		if _, pinned := os.LookupEnv("SLIPWAY_VERSION"); pinned {
			return 0, fail.As(fail.ErrUsage, "SLIPWAY_VERSION is set; say with --version N which version has the file, or unset it for the newest")
		}
		return 0, nil
	}
	version, err := new(readFlags).resolve(cmd.Context(), "--version", text)
	if err != nil {
		return version, err
	}
	if version == 0 {
		return version, fail.As(fail.ErrNotFound, "there is no version 0")
	}
	return version, nil
}

func reportTakedown(cmd *cobra.Command, a *admin.Admin, order trust.Order) error {
	report, err := a.Compliance(cmd.Context(), complianceWait)
	if err != nil {
		return fmt.Errorf("takedown %d is in force, but there is no report on it: %w", order.ID, err)
	}
	if !shared.json {
		cmd.PrintErrln(describeOrder(order, report))
		cmd.PrintErrln(describeCompliance(report.Servers))
		cmd.PrintErrln(uncounted)
	}
	if err := checkInTouch(cmd, a, fmt.Sprintf("takedown %d", order.ID)); err != nil {
		return err
	}
	if !a.HasNoted(order) {
		if mirror, listed := a.AwaitMirrored(cmd.Context(), mirroredWait); mirror == "" && listed {
			return fail.As(fail.ErrUnavailable, "takedown %d is in force, but neither a mirror nor the admin's notes have it, "+
				"so losing the origin's disks could undo it: run this again, or make a backup", order.ID)
		}
	}
	return printResult(cmd, struct {
		trust.Order
		Servers []control.ServerCompliance `json:"servers"`
	}{order, report.Servers}, fmt.Sprint(order.ID))
}

func listTakedowns(cmd *cobra.Command, a *admin.Admin) error {
	report, err := a.Compliance(cmd.Context(), 0)
	if err != nil {
		return err
	}
	if len(report.Orders) == 0 {
		return printResult(cmd, report, "nothing has been taken down")
	}
	var text strings.Builder
	for _, order := range report.Orders {
		fmt.Fprintln(&text, describeOrder(order, report))
	}
	return printResult(cmd, report, text.String()+describeCompliance(report.Servers))
}

func describeOrder(order trust.Order, report control.Compliance) string {
	standing := "in force"
	switch {
	case order.Lifted:
		standing = "lifted"
	case slices.Contains(report.Unconfirmed, order.ID):
		standing = fmt.Sprintf(`in force, but not erased: only a retired key signed it, so run "slipway takedown --confirm %d", or lift it`, order.ID)
	case slices.Contains(report.Contained, order.ID):
		standing = "in force, but not erased: another file contains all of it, and it goes when that does"
	}
	return fmt.Sprintf("takedown %d of SHA-256 %s is %s: %q", order.ID, order.File, standing, order.Reason)
}

// describeCompliance counts the servers that have complied, and names the others.
func describeCompliance(servers []control.ServerCompliance) string {
	explanations := map[control.ComplianceState]string{
		control.Pending: "has not finished erasing, or has an unfinished transfer that may hold a piece",
		control.Silent:  "is not in touch; it erases the bytes when it is back",
		control.Misled:  "holds takedowns that the origin lacks, and ignores the origin's: if an admin gave them, run slipway recover; if not, the online key may be stolen, so run slipway rotate",
	}
	var complied int
	var others strings.Builder
	for _, s := range servers {
		switch {
		case s.State == control.Complied:
			complied++
		case s.AwaitsUploads:
			fmt.Fprintf(&others, "\n  %s %s has erased the file, but an unfinished upload may hold a piece; that ends when it lands, or within a minute if it stops", s.Role, s.Name)
		default:
			fmt.Fprintf(&others, "\n  %s %s %s", s.Role, s.Name, explanations[s.State])
		}
	}
	return fmt.Sprintf("%d of %d servers have complied%s", complied, len(servers), others.String())
}
