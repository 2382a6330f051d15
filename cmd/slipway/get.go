package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/download"
)

func init() { register(newGetCommand) }

func newGetCommand() *cobra.Command {
	var dir, listFile string
	var nul bool
	cmd := &cobra.Command{
		Use:   "get -o DIR [PATH...]",
		Short: "Copy files or folders from one version",
		Long: `Copy files or folders from one version to their own paths in DIR, and print the
version. With no PATH and no list it copies the whole tree. It replaces files of
the same name and deletes nothing; to keep a copy up to date, use checkout.`,
	}
	flags := addReadFlags(cmd).orStage(cmd)
	cmd.Flags().StringVarP(&dir, "output", "o", "", "the `DIR` to write in")
	cmd.Flags().StringVar(&listFile, "paths-from", "", "also copy the paths listed in this `file`; - is standard input")
	cmd.Flags().BoolVarP(&nul, "null", "0", false, "the list is NUL-separated")
	refuseRepeats(cmd, "paths-from")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		listed := cmd.Flags().Changed("paths-from")
		if dir == "" {
			return fail.As(fail.ErrUsage, "give -o DIR, the folder to write in")
		} else if len(args) == 0 && !listed {
			args = []string{"."}
		}
		named, err := cleanArgs("PATH", args)
		if err != nil {
			return err
		}
		paths := func(yield func(string, error) bool) {
			for _, path := range named {
				if !yield(path, nil) {
					return
				}
			}
			if listed {
				pathlist.Read(cmd.Context(), listFile, cmd.InOrStdin(), nul)(yield)
			}
		}
		selection, err := session.SortPaths(paths)
		if err != nil {
			return err
		}
		defer selection.Close()
		flags.expected = selection.First
		return flags.withSession(cmd, func(ctx context.Context, s *session.Session) error {
			if err := refuseLinkAsFolder(ctx, s, args, named); err != nil {
				return err
			}
			var done atomic.Uint64
			hooks := download.Hooks{Sync: true}
			if isTerminal(cmd.ErrOrStderr()) {
				hooks.Done = func(manifest.Item, *unix.Stat_t) error { done.Add(1); return nil }
			}
			stop := progress.Show(cmd.ErrOrStderr(), func() string {
				return fmt.Sprintf("%d paths written, %s received", done.Load(), units.Bytes(s.Received()))
			})
			err := s.Download(ctx, dir, s.Select(ctx, selection), hooks)
			stop()
			if err != nil {
				return err
			}
			if flags.staged.Name != "" {
				return printResult(cmd, flags.staged, strconv.FormatUint(flags.staged.Revision, 10))
			}
			return printVersion(cmd, s, nil)
		})
	}
	return cmd
}

// refuseLinkAsFolder refuses "LINK/", which asks for a folder's files and would get only the symlink. Paths are the arguments, cleaned.
func refuseLinkAsFolder(ctx context.Context, s *session.Session, args, paths []string) error {
	for i, path := range paths {
		if path == "" || !strings.HasSuffix(strings.TrimSuffix(args[i], "."), "/") {
			continue
		}
		if e, err := s.Lstat(ctx, path); err != nil {
			return err
		} else if e.Kind == manifest.Symlink {
			return fail.As(fail.ErrUsage, "%q is a symlink to %q; give the folder's real path, or leave out the slash to copy the symlink", path, e.Target)
		}
	}
	return nil
}

func printVersion(cmd *cobra.Command, s *session.Session, urls []string) error {
	return printResult(cmd, versionResult{s.Root().Version, urls}, strconv.FormatUint(s.Root().Version, 10))
}
