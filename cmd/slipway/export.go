package main

import (
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/read/export"
)

func init() { register(newExportCommand) }

func newExportCommand() *cobra.Command {
	var o export.Options
	var prefix string
	var follow bool
	grace := units.Duration(export.DefaultGrace)
	cmd := &cobra.Command{
		Use:   "export DIR",
		Short: "Keep whole versions as plain files, for nginx or rsyncd",
		Long: `Export keeps whole plain trees in DIR, with DIR/current a symlink to the newest,
and prints its version. It fetches only what has changed, and needs no root, FUSE
or mirror. Trees share their files, so never write in one.

Point a web server at DIR/pinned. Give an rsync daemon's module "&merge DIR" in
place of a path, so that each transfer gets one version however long it runs.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addReadFlags(cmd)
	cmd.Flags().BoolVar(&follow, "follow", false, "keep up with new versions and takedowns until interrupted")
	cmd.Flags().StringVar(&prefix, "prefix", "", "export only this `folder` of the repository (default: the one DIR was made with, or the root)")
	cmd.Flags().StringArrayVar(&o.Exclude, "exclude", nil, "leave out what matches this gitignore `pattern` (repeatable; give them at every run)")
	cmd.Flags().StringVar(&o.Adopt, "adopt", "", "take over the rsync copy in this `folder`, which becomes a symlink to DIR/current")
	cmd.Flags().BoolVar(&o.SetAside, "set-aside", false, "with --adopt: go on though the copy has paths that the version lacks; they stay in DIR/adopted")
	cmd.Flags().BoolVar(&o.LeaveOuterModules, "leave-outer-modules", false, "with --adopt: go on though rsync modules above the copy will have only a symlink in its place")
	cmd.Flags().IntVar(&o.Trees, "trees", export.DefaultTrees, "keep at most `N` trees, and skip versions while none is free")
	cmd.Flags().Var(&grace, "grace", "leave a tree as it is for this long after it goes out of service")
	cmd.Flags().StringVar(&o.Key, "report-key", "", "check in with the key in this `file`, from \"slipway grant export\", so that takedowns report on this export")
	refuseRepeats(cmd, "adopt", "prefix")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		o.Dir = args[0]
		o.Grace = time.Duration(grace)
		if err := checkExportFlags(cmd, o); err != nil {
			return err
		}
		if o.Prefix, err = prefixFlag(cmd, prefix); err != nil {
			return err
		}
		_, text, named := flags.given(cmd)
		o.Inherited = !cmd.Flags().Changed("version")
		if checkpoint.CheckTagName(text) == nil { // the export looks it up, since it obeys takedowns even if that fails
			o.Tag = text
		} else if o.Version, _, err = flags.chosen(cmd); err != nil {
			return err
		}
		if named && follow {
			return fail.As(fail.ErrUsage, "--follow can't keep to one version: leave out --version, and unset SLIPWAY_VERSION")
		} else if named && o.Version == 0 && o.Tag == "" {
			return fail.As(fail.ErrNotFound, "there is no version 0")
		}
		if o.Session, err = flags.options(); err != nil {
			return err
		}
		syscall.Umask(0o022) // servers that run as other users read the trees; DIR's own mode can keep them out
		if follow {
			return followExport(cmd, o)
		}
		return updateExport(cmd, o)
	}
	return cmd
}

func checkExportFlags(cmd *cobra.Command, o export.Options) error {
	switch {
	case o.Dir == "":
		return fail.As(fail.ErrUsage, "DIR is empty")
	case o.Adopt == "" && cmd.Flags().Changed("adopt"):
		return fail.As(fail.ErrUsage, "--adopt is empty")
	case o.Adopt == "" && o.SetAside:
		return fail.As(fail.ErrUsage, "--set-aside goes with --adopt")
	case o.Grace < 0:
		return fail.As(fail.ErrUsage, "--grace can't be negative")
	}
	for _, pattern := range o.Exclude {
		if err := pathlist.CheckPattern(o.Dir+"/current", pattern); err != nil {
			return err
		}
	}
	return nil
}

func updateExport(cmd *cobra.Command, o export.Options) error {
	e, err := export.Open(o)
	if err != nil {
		return err
	}
	defer e.Close()
	stop := progress.Show(cmd.ErrOrStderr(), e.Progress)
	result, err := e.Update(cmd.Context())
	stop()
	if err != nil {
		return err
	}
	if result.Skipped != 0 {
		const why = "every tree is held, or left service within the grace period; run this again later, or raise --trees"
		if o.Version != 0 || o.Tag != "" {
			return fail.As(fail.ErrUnavailable, "version %d stays in service: %s", result.Version, why)
		}
		o.Session.Logger.Warn("skipped the update: "+why, "newest", result.Skipped)
	}
	return printResult(cmd, result, strconv.FormatUint(result.Version, 10))
}

func followExport(cmd *cobra.Command, o export.Options) error {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // as the servers do
	o.Session.Logger = newLogger()
	e, err := export.Open(o)
	if err != nil {
		return err
	}
	defer e.Close()
	return e.Follow(cmd.Context(), func(version uint64) {
		_ = printResult(cmd, export.Result{Version: version}, strconv.FormatUint(version, 10)) // the trees matter, and the output doesn't
	})
}
