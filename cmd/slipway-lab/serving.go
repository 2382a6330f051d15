package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/serving"
)

func init() { register(newServingCommand) }

func newServingCommand() *cobra.Command {
	o := serving.Options{Size: 2e9, CrowdRate: 10e9 / 8}
	cmd := &cobra.Command{
		Use:   "serving [LOAD[/tls|/proxy]...]",
		Short: "Time a mirror's downloads beside nginx's, checking every byte",
		Long:  "Time a mirror's downloads beside nginx's, checking every byte.\n\n" + serving.Description,
	}
	flags := cmd.Flags()
	addBinaryFlag(cmd, &o.Binary)
	flags.StringVar(&o.Dir, "dir", os.TempDir(), "a `folder` with room for three times --size")
	flags.Var(&o.Size, "size", "of the packages and the ISO together")
	flags.StringVar(&o.Memory, "memory", "", "the mirror's --memory")
	flags.IntVar(&o.Crowd, "crowd", 2000, "how many downloads the crowd has at once")
	flags.Var(&o.CrowdRate, "crowd-rate", "what they ask for together")
	flags.DurationVar(&o.For, "for", 3*time.Second, "how long to time each run")
	flags.IntVar(&o.Runs, "runs", 3, "how many runs each server gets, in turn")
	cmd.RunE = func(cmd *cobra.Command, rows []string) error {
		return serving.Run(cmd.Context(), o, rows, cmd.OutOrStdout())
	}
	return cmd
}
