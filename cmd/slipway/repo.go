package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newRepoCommand) }

// startingMirrors is how many mirrors repo.toml names. Copies of that file are in
// use for years, and a new client needs one of these to be up.
const startingMirrors = 32

func newRepoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repo refresh",
		Short: "Keep repo.toml up to date",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return fail.As(fail.ErrUsage, `say "repo refresh"`) },
	}
	cmd.AddCommand(&cobra.Command{
		Use:   "refresh",
		Short: "Write some of today's mirrors into repo.toml",
		Long: `Write up to 32 mirrors from the origin's signed list into repo.toml, in place of
those that it names. A new client starts from them, so it can read while the
origin is down. Run this before you hand out or package repo.toml.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return new(readFlags).withReader(func(r *session.Reader) error { return refreshRepo(cmd, r) })
		},
	})
	return cmd
}

func refreshRepo(cmd *cobra.Command, r *session.Reader) error {
	path, err := repoPath()
	if err != nil {
		return err
	}
	list, err := r.OriginsList(cmd.Context())
	if err != nil {
		return err
	}
	if len(list.Mirrors) == 0 {
		return fail.As(fail.ErrUnavailable, "the origin lists no mirror yet, so %s is unchanged", path)
	}
	repo, err := config.LoadRepo(path)
	if err != nil {
		return err
	}
	repo.Mirrors = trust.Draw(list.Mirrors, startingMirrors, rand.ExpFloat64)
	slices.Sort(repo.Mirrors)
	if err := repo.Save(path); err != nil {
		return err
	}
	return printResult(cmd, map[string][]string{"mirrors": repo.Mirrors}, fmt.Sprintf("%s names %d of %d mirrors", path, len(repo.Mirrors), len(list.Mirrors)))
}
