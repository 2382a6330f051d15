package main

import (
	"encoding/json"
	"os"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/read/session"
)

// newDnf4HookCommand takes the flags of "slipway pin" that a repository's slipway_flags may have.
func newDnf4HookCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "dnf4 CACHE", Short: "Print a version and its Metalink, for dnf 4's plugin", Args: cobra.ExactArgs(1)}
	o := pinOptions{readFlags: addReadFlags(cmd)}
	cmd.Flags().StringVar(&o.dir, "path", ".", "the `folder` that holds repodata")
	cmd.Flags().BoolVar(&o.httpsOnly, "https-only", false, "list only HTTPS servers")
	cmd.Flags().BoolVar(&o.origin, "origin", false, "ask the origin for its head")
	cmd.Flags().StringVar(&o.at, "at", "", "pin the version that was the head at this `time`")
	var downloads pin.DnfDownloads
	cmd.Flags().IntVar(&downloads.Parallel, "downloads", 0, "dnf's max_parallel_downloads")
	cmd.Flags().IntVar(&downloads.PerEntry, "downloads-per-mirror", 0, "dnf's max_downloads_per_mirror")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		// These have a line each, and are of all the repositories that this command will load from the same version.
		beside := strings.FieldsFunc(os.Getenv("SLIPWAY_DNF_FOLDERS"), func(c rune) bool { return c == '\n' })
		dirs, err := cleanArgs("--path", append([]string{o.dir}, beside...))
		if err != nil {
			return err
		}
		choice, err := o.choice(cmd)
		if err != nil {
			return err
		}
		options, err := o.options()
		if err != nil {
			return err
		}
		options.HTTPClient = pin.ConfiguredProxy(os.Getenv("SLIPWAY_TOOL_PROXY")).Client()
		folder, err := pin.Open(options, pinlist.Plain, dirs[0])
		if err != nil {
			return err
		}
		defer folder.Close()
		if choice == nil {
			var needs session.Needs
			for _, dir := range dirs {
				needs.Paths = append(needs.Paths, path.Join(dir, pinlist.DnfIndex))
			}
			choice = folder.Newest(needs)
		}
		list, err := folder.List(cmd.Context(), choice)
		if err != nil {
			return err
		}
		metalink, err := folder.PinDnf(cmd.Context(), list, pin.DnfCache(args[0]), downloads)
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{"version": list.Version, "metalink": metalink})
	}
	return cmd
}
