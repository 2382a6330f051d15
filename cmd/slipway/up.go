package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/localcluster"
)

func init() { register(newUpCommand) }

func newUpCommand() *cobra.Command {
	var o localcluster.Options
	retention := units.Duration(admin.DefaultRetention)
	cmd := &cobra.Command{
		Use:   "up [TREE]",
		Short: "Run a whole cluster on this machine, to try Slipway",
		Long: `Run an origin, its mirrors and a redirector on loopback, a process a node, and
publish TREE or a small sample. It runs until interrupted. Run again, it resumes.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if len(args) > 0 {
				o.Tree = args[0]
			}
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			o.Retention = time.Duration(retention)
			o.Timeout = timeout()
			o.Notices = cmd.ErrOrStderr()
			return localcluster.Run(cmd.Context(), o, func(c localcluster.Cluster) error { return printResult(cmd, c, c.Welcome()) })
		},
	}
	cmd.Flags().StringVar(&o.Dir, "data", "", "the `folder` for keys, data and logs (default: slipway/up in the user's cache folder)")
	cmd.Flags().IntVar(&o.Origins, "origins", 0, "how many origin nodes (default 3)")
	cmd.Flags().IntVar(&o.Mirrors, "mirrors", 3, "how many mirrors")
	cmd.Flags().IntVar(&o.Port, "port", 0, "the first `port` of those to use (default 8600)")
	cmd.Flags().Var(&retention, "retention", "how long a new cluster keeps a superseded version")
	return cmd
}
