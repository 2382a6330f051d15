package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
)

func init() { register(newChangeCommand) }

func newChangeCommand() *cobra.Command {
	var dir, serial string
	cmd := &cobra.Command{
		Use:   "change small|routine|large",
		Short: "Generate a stand-in tree's next change",
		Example: `  slipway-lab change small --dir tree | slipway publish tree --paths-from -
  slipway-lab change routine --serial state | slipway publish --tar - --base 1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var kind standin.Kind
			if err := kind.Set(args[0]); err != nil {
				return err
			}
			if dir != "" {
				serial = filepath.Join(dir, standin.SerialPath)
			}
			state, err := standin.ReadState(serial)
			if err != nil {
				return err
			}
			change := state.Next(kind)
			files := change.Files()
			if err := writeFiles(cmd.Context(), dir, slices.Values(files)); err != nil {
				return err
			}
			if dir == "" {
				return os.WriteFile(serial, []byte(change.After.String()), 0o644)
			}
			for _, f := range files {
				fmt.Fprintln(cmd.OutOrStdout(), f.Path)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "change the tree in this `folder`, and print the changed paths")
	cmd.Flags().StringVar(&serial, "serial", "", "write a tar stream of the change after the state in this `file`, and update the file")
	cmd.MarkFlagsOneRequired("dir", "serial")
	cmd.MarkFlagsMutuallyExclusive("dir", "serial")
	return cmd
}
