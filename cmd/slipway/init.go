package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
)

func init() { register(newInitCommand) }

func newInitCommand() *cobra.Command {
	var name string
	var origins []string
	retention := units.Duration(admin.DefaultRetention)
	cmd := &cobra.Command{
		Use:   "init DIR --origin HOST:PORT...",
		Short: "Make a new repository's keys and config files",
		Long: `Make a new repository's keys and config files in DIR:

  repo.toml       public: where the origin is, and what to trust
  origin-N.toml   secret: one for each origin node
  admin.key       secret: grants keys, and may do all but rotate and recover
  root.key        secret: keep it offline; only rotate and recover need it
  founding.token  has the first command with admin.key found the origin

Give one, three or five origin nodes. Each uses its PORT and PORT+1.`,
		Example: "  slipway init harborline --origin a.example:7000 --origin b.example:7000 --origin c.example:7000",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if n := len(origins); n != 1 && n != 3 && n != 5 {
				return fail.As(fail.ErrUsage, "give --origin one, three or five times, not %d; to have another number of nodes, use slipway member add", n)
			}
			if err := admin.Init(args[0], name, origins, time.Duration(retention)); err != nil {
				return err
			}
			files := []string{admin.RepoFile, admin.AdminKeyFile, admin.RootKeyFile, admin.RootListsFile, control.FoundingTokenFile}
			for i := range origins {
				files = append(files, admin.NodeFile(i))
			}
			for i, file := range files {
				files[i] = filepath.Join(args[0], file)
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Move %s and %s offline. Start each node with: slipway origin --config origin-N.toml --data DIR\n"+
				"Your first grant or publish with %s then founds the origin.\n", admin.RootKeyFile, admin.RootListsFile, admin.AdminKeyFile)
			return printResult(cmd, map[string][]string{"files": files}, strings.Join(files, "\n"))
		},
	}
	cmd.Flags().StringArrayVar(&origins, "origin", nil, "an origin node's public `HOST:PORT` (repeatable)")
	cmd.Flags().Var(&retention, "retention", "how long a version stays readable once superseded")
	cmd.Flags().StringVar(&name, "name", "slipway", "the repository's `name`")
	_ = cmd.MarkFlagRequired("origin")
	return cmd
}
