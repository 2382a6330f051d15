package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/units"
)

func init() { register(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	var data string
	cmd := &cobra.Command{
		Use:   "verify --data DIR",
		Short: "Check every retained version in a stopped node's store",
		Long: `Verify hashes every object in a stopped mirror's or origin node's store, and
checks that each retained version has all that it needs. It prints a line for
each problem and then exits with 7. The node fetches those objects again when it
next runs. A damaged index is rebuilt on the spot.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runVerify(cmd, data) },
	}
	cmd.Flags().StringVar(&data, "data", "", "the node's data `folder`")
	cobra.CheckErr(cmd.MarkFlagRequired("data"))
	return cmd
}

func runVerify(cmd *cobra.Command, data string) (err error) {
	dir := filepath.Join(data, store.DirName)
	if !store.Exists(dir) {
		return fail.As(fail.ErrUsage, "%q is not a node's data folder: it has no store", data)
	}
	s, err := store.Open(dir, store.Options{Logger: newLogger(), MemoryBudget: 128 << 20})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	var printErr error
	err = s.Verify(cmd.Context(), func(p store.Problem) {
		printErr = printResult(cmd, p, fmt.Sprintf("version %d: object %s: %s", p.Version, p.Object, p.Fault))
	})
	if err = errors.Join(err, printErr); err != nil {
		return err
	}
	stats := s.Stats()
	return printResult(cmd,
		map[string]int64{"versions": int64(stats.Versions), "objects": stats.Objects, "bytes": stats.LiveBytes},
		fmt.Sprintf("all whole: %d versions, %d objects, %v", stats.Versions, stats.Objects, units.Bytes(stats.LiveBytes)))
}
