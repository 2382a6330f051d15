package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func init() { register(newGrantCommand) }

func newGrantCommand() *cobra.Command {
	var limits admin.Limits
	var ttl units.Duration
	var file string
	cmd := &cobra.Command{
		Use:   "grant publisher|mirror|redirector|export|registrar|auditor NAME -o FILE",
		Short: "Make a key for a publisher, a mirror, a redirector, an export, a registrar or an auditor",
		Long: `Make a key, and put it into force.

A registrar may only grant and revoke mirrors. An auditor may only read the
audit log and take backups, which have every stage. Both may list keys.
A redirector's or an export's key is a mirror's, with which it checks in as a
cache does.

A publisher's key can grant a key for one job, with --ttl. That key is named
PUBLISHER/NAME, can do no more than its maker's, and is revoked with it.`,
		Example: `  slipway grant publisher arm-builder --prefix packages/arm64 -o arm-builder.key
  slipway grant publisher job-4711 --key arm-builder.key --add-only --ttl 1h -o job.key
  slipway grant mirror uni-oslo -o uni-oslo.key`,
		Args:      cobra.ExactArgs(2),
		ValidArgs: []string{string(credential.Publisher), string(credential.Mirror), "redirector", "export", string(credential.Registrar), string(credential.Auditor)},
		RunE: permitted(control.MayGrant, func(cmd *cobra.Command, a *admin.Admin, args []string) error {
			role := args[0]
			keyRole := credential.Role(role)
			if role == "redirector" || role == "export" {
				keyRole = credential.Mirror
			}
			name := a.FullName(args[1])
			if cmd.Flags().Changed("ttl") {
				limits.TTL = new(time.Duration(ttl))
			}
			if err := a.Grant(cmd.Context(), keyRole, name, limits, file); err != nil {
				return err
			}
			return printResult(cmd, map[string]string{"role": role, "name": name, "file": file}, fmt.Sprintf("granted %s %s: its key is in %s", role, name, file))
		}),
	}
	cmd.Flags().StringArrayVar(&limits.Prefixes, "prefix", nil, "hold a publisher to this `path` (repeatable; default: all that the granting key covers)")
	cmd.Flags().BoolVar(&limits.AddOnly, "add-only", false, "let a publisher add paths, but not change or delete any")
	cmd.Flags().Var(&ttl, "ttl", "have the key expire after this long")
	cmd.Flags().Lookup("ttl").DefValue = "never"
	cmd.Flags().StringVarP(&file, "output", "o", "", "the new `file` for the key")
	_ = cmd.MarkFlagRequired("output")
	cmd.AddCommand(newResumeCommand())
	return cmd
}

func newResumeCommand() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "resume NAME...|--all",
		Short: "Put the keys that a recovery suspended into force again",
		Long: `A recovery suspends every key but the mirrors' lasting ones, since it may have
missed a revocation. "slipway grants" lists them. This puts them into force
again, with the limits that they had.

--all does so only if the recovery heard every mirror, and one had a checkpoint
as late as all else that it found. Otherwise check the list, and name the keys.`,
		RunE: asAdmin(func(cmd *cobra.Command, a *admin.Admin, names []string) error {
			if all == (len(names) > 0) {
				return fail.As(fail.ErrUsage, "give either names or --all")
			}
			done, err := a.Resume(cmd.Context(), names)
			if err != nil {
				return err
			}
			if err := printResult(cmd, done, fmt.Sprintf("keys resumed: %d", len(done.Resumed))); err != nil {
				return err
			}
			if len(done.Left) > 0 {
				return fmt.Errorf("the recovery may have missed a revocation, so some keys are still suspended; leave out any that was revoked, and run\n"+
					"slipway grant resume %s", strings.Join(done.Left, " "))
			}
			return nil
		}),
	}
	cmd.Flags().BoolVar(&all, "all", false, "resume every key, unless the recovery may have missed its revocation")
	return cmd
}

// asAdmin gives a command the origin, under --repo and the admin's --key.
func asAdmin(run func(*cobra.Command, *admin.Admin, []string) error) func(*cobra.Command, []string) error {
	return permitted(control.MayAdminister, run)
}

// permitted is asAdmin for any key with a permission.
func permitted(need control.Permission, run func(*cobra.Command, *admin.Admin, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		repo, repoErr := repoPath()
		key, keyErr := keyPath()
		if err := errors.Join(repoErr, keyErr); err != nil {
			return err
		}
		a, err := admin.OpenFor(need, repo, key, timeout())
		if err != nil {
			return err
		}
		defer a.Close()
		return run(cmd, a, args)
	}
}
