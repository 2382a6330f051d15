package main

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

func init() { register(newTreeCommand) }

// addScaleFlags adds the flags that choose a stand-in tree, and returns a
// function that gives the choice once they are parsed.
func addScaleFlags(cmd *cobra.Command, files int, index units.Bytes) func() standin.State {
	var seed uint64
	var bytes units.Bytes
	cmd.Flags().Uint64Var(&seed, "seed", 0, "what all data follows from (default: random)")
	cmd.Flags().IntVar(&files, "files", files, "files in the tree")
	cmd.Flags().Var(&bytes, "bytes", "size of the packages (default: 10 kB a file)")
	cmd.Flags().Lookup("bytes").DefValue = "" // or help adds "0 B"
	cmd.Flags().Var(&index, "index", "size of the index")
	return func() standin.State {
		seed = cmp.Or(seed, rand.Uint64N(1e9)+1)
		files = max(files, 0)
		return standin.State{Seed: seed, Files: files, Bytes: cmp.Or(uint64(bytes), uint64(files)*10_000), IndexSize: uint64(index)}
	}
}

func newTreeCommand() *cobra.Command {
	var dir, serial string
	cmd := &cobra.Command{
		Use:   "tree",
		Short: "Generate a stand-in tree, as files or as a tar stream on standard output",
		Example: `  slipway-lab tree --files 200000 --dir tree
  slipway-lab tree --serial state | slipway publish --tar -
  slipway-lab tree --files 20000000 --bytes 2GB > tiny.tar`,
		Args: cobra.NoArgs,
	}
	scale := addScaleFlags(cmd, 2_000_000, 32e6)
	cmd.Flags().StringVar(&dir, "dir", "", "write loose files into this new `folder`")
	cmd.Flags().StringVar(&serial, "serial", "", "also write the tree's state to this `file`, for the change command")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if entries, _ := os.ReadDir(dir); len(entries) > 0 {
			return errors.New(dir + " is not empty")
		}
		state := scale()
		if serial != "" {
			if err := os.WriteFile(serial, []byte(state.String()), 0o644); err != nil {
				return err
			}
		}
		return writeFiles(cmd.Context(), dir, state.Tree().All())
	}
	return cmd
}

// writeFiles writes into dir, or without one, a tar stream to standard output.
func writeFiles(ctx context.Context, dir string, files iter.Seq[standin.File]) error {
	if dir != "" {
		return standin.WriteDir(ctx, dir, files)
	}
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("give --dir, or send the tar stream to a pipe or a file")
	}
	_, _ = unix.FcntlInt(os.Stdout.Fd(), unix.F_SETPIPE_SZ, 1<<20) // fails harmlessly on a file
	return standin.WriteTar(ctx, os.Stdout, files)
}
