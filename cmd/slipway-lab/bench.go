package main

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/bench"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/internal/base/units"
)

func init() { register(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	o := bench.Options{FarRate: 125_000_000}
	memory := units.Bytes(112 << 30)
	cmd := &cobra.Command{
		Use:   "bench ROW...",
		Short: "Time one origin and one mirror beside other tools (as root)",
		Long:  "Bench times the rows that you name, and checks every answer.\n\n" + bench.Describe(),
		Example: `  slipway-lab bench import copy update --files 200000 --tools slipway,rsync,ostree,casync
  slipway-lab bench publish update free --stream --files 20000000 --bytes 2GB --index 1kB`,
		ValidArgs: bench.Rows(),
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
	}
	scale := addScaleFlags(cmd, 2_000_000, 32e6)
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "./slipway", "the slipway `program` to measure")
	flags.StringSliceVar(&o.Tools, "tools", []string{"slipway"}, "what to time, in turn: slipway, rsync, rsync-shards, ostree, casync, nginx")
	flags.IntVar(&o.Repeat, "repeat", 9, "how often to time each small change, restart and fetch")
	flags.BoolVar(&o.Stream, "stream", false, "publish tar streams, with no loose files (slipway only)")
	flags.Var(&o.FarRate, "far-rate", "the link's rate for far-copy")
	flags.Var(&memory, "tmpfs", "the most to keep in memory")
	disk := flags.String("disk", "", "keep the servers' data under this `folder` instead of in a tmpfs")
	cmd.RunE = func(cmd *cobra.Command, rows []string) (err error) {
		o.Rows, o.Tree, o.Out = rows, scale(), cmd.OutOrStdout()
		if o.Binary, err = filepath.Abs(o.Binary); err != nil {
			return err
		}
		if err := o.Check(); err != nil {
			return err
		}
		return network.Isolate(cmd.Context(), memory, func(hub *network.Hub, scratch string) (err error) {
			o.Scratch = scratch
			o.Data = scratch
			o.OnDisk = *disk != ""
			if o.OnDisk {
				if o.Data, err = os.MkdirTemp(*disk, "slipway-lab-"); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, os.RemoveAll(o.Data)) }()
			}
			return bench.Run(cmd.Context(), hub, o)
		})
	}
	return cmd
}
