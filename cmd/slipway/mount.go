package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/read/mount"
)

func init() {
	register(newMountCommand)
	register(newListAheadCommand)
}

func newMountCommand() *cobra.Command {
	var o mount.Options
	cmd := &cobra.Command{
		Use:   "mount DIR",
		Short: "Show every version as a read-only file system",
		Long: `Mount the repository on DIR, read-only, until interrupted. DIR/v/N is version N,
and DIR/latest is a file that holds the newest version's number:

  cd DIR/v/$(cat DIR/latest)

With --unpinned, DIR/latest is a symlink to that version. An rsync daemon whose
module is DIR/latest then gives each connection one whole version.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addReadFlags(cmd)
	cmd.Flags().Lookup("version").Usage = "keep latest at version `N` (or $SLIPWAY_VERSION)"
	cmd.Flags().BoolVar(&o.Unpinned, "unpinned", false, "make latest a symlink, for an rsync daemon; two reads through it can get two versions")
	cmd.Flags().BoolVar(&o.AllowOther, "allow-other", os.Geteuid() == 0, "let other users, such as an rsync daemon's, read it")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if o.Latest, _, err = flags.chosen(cmd); err != nil {
			return err
		}
		if o.Session, err = flags.options(); err != nil {
			return err
		}
		o.Session.Logger = newLogger()
		o.NoListAhead = runtime.GOMAXPROCS(0) == 1 // it would only add work
		var stop func()
		if o.Lister, stop, err = startLister(); err != nil {
			return fmt.Errorf("start the process that lists ahead: %w", err)
		}
		defer stop()
		relaxTimers()
		return mount.Run(cmd.Context(), args[0], o)
	}
	return cmd
}

// startLister starts a mount's second process, which ends when its input does.
func startLister() (_ io.Writer, stop func(), err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	lister := exec.Command(self, "list-ahead")
	input, err := lister.StdinPipe()
	if err != nil {
		return nil, nil, err
	}
	return input, func() {
		_ = input.Close()
		_ = lister.Wait()
	}, lister.Start()
}

func newListAheadCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "list-ahead",
		Hidden: true,
		Args:   cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			relaxTimers()
			mount.ListAhead(cmd.InOrStdin())
		},
	}
}
