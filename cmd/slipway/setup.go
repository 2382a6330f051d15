package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/packaging/dnf"
)

func init() { register(newSetupCommand) }

type setupOptions struct {
	setup.Request
	root            string
	remove, service bool
}

func newSetupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "setup apt|dnf|pacman NAME --path DIR",
		Short: "Set a package manager up for this repository",
		Long: `Add a folder of this repository to a package manager, as the source NAME. The tool's
ordinary commands then read whole versions. Run it again to change a source, or
with another NAME to add one. The tool gives up on the source after 3 s with no
progress, or after --timeout if that is given.`,
		Example: `  slipway setup apt harborline --repo repo.toml --path debian --signing-key archive.asc
  slipway setup dnf harborline --repo repo.toml --path 'fedora/$releasever' --signing-key-in-tree keys/rpm.asc
  slipway setup apt harborline --remove`,
		Args: cobra.ExactArgs(2),
	}
	var o setupOptions
	flags := cmd.Flags()
	flags.StringVar(&o.Path, "path", "", "the `folder` in the tree that the tool reads; it may hold dnf's or pacman's variables")
	flags.StringVar(&o.KeyFile, "signing-key", "", "a `file` with the OpenPGP public keys of the collection (default: the keys that the tool has)")
	flags.StringVar(&o.KeyInTree, "signing-key-in-tree", "", "take those keys from this `path` in the repository")
	flags.BoolVar(&o.Unsigned, "unsigned", false, "have the tool check no OpenPGP signature; Slipway's own still covers the index")
	flags.BoolVar(&o.UnsignedIndex, "unsigned-index", false, "have dnf or pacman need signatures only on packages (default: if the index has none)")
	flags.StringArrayVar(&o.Suites, "suite", nil, "apt's `suite`; repeatable (default: the only one)")
	flags.StringArrayVar(&o.Components, "component", nil, "apt's `component`; repeatable (default: all)")
	flags.BoolVar(&o.SourcePackages, "deb-src", false, "give apt the source packages too")
	flags.BoolVar(&o.service, "service", false, "serve programs that use libalpm from a socket on loopback (default: where systemd runs)")
	flags.StringArrayVar(&o.Mirrors, "mirror", nil, "use only the server at this `URL`; repeat it for more, in order")
	flags.BoolVar(&o.HTTPSOnly, "https-only", false, "use only HTTPS servers")
	flags.BoolVar(&o.Offline, "offline", false, "ask no server now, and so check nothing against the repository")
	flags.StringVar(&o.root, "root", "/", "write beneath this `folder`, as for a package or an image")
	flags.BoolVar(&o.remove, "remove", false, "undo the setup of NAME")
	cmd.MarkFlagsOneRequired("path", "remove")
	cmd.MarkFlagsMutuallyExclusive("signing-key", "signing-key-in-tree", "unsigned")
	cmd.MarkFlagsMutuallyExclusive("signing-key-in-tree", "offline")
	refuseRepeats(cmd, "path", "signing-key", "signing-key-in-tree")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o.Name = args[1]
		result, err := o.run(cmd, args[0])
		if err != nil {
			return err
		}
		return printResult(cmd, result, describeSetup(result))
	}
	return cmd
}

func (o *setupOptions) run(cmd *cobra.Command, tool string) (setup.Result, error) {
	system, err := setup.NewSystem(tool, o.root)
	if err != nil {
		return setup.Result{}, err
	}
	if o.remove {
		return system.Remove(cmd.Context(), o.Name)
	}
	if cmd.Flags().Changed("signing-key") && o.KeyFile == "" {
		return setup.Result{}, fail.As(fail.ErrUsage, "--signing-key is empty")
	}
	for flag, path := range map[string]*string{"path": &o.Path, "signing-key-in-tree": &o.KeyInTree} {
		if !cmd.Flags().Changed(flag) {
			continue
		}
		clean, err := cleanArgs("--"+flag, []string{*path})
		if err != nil {
			return setup.Result{}, err
		}
		*path = clean[0]
	}
	if cmd.Flags().Changed("signing-key-in-tree") && o.KeyInTree == "" {
		return setup.Result{}, fail.As(fail.ErrUsage, "--signing-key-in-tree names no file")
	}
	path, err := repoPath()
	if err != nil {
		return setup.Result{}, err
	}
	if o.Repo, err = config.LoadRepo(path); err != nil {
		return setup.Result{}, err
	}
	o.Timeout, o.DnfPlugin, o.Logger = timeout(), dnf.Plugin, newCommandLogger()
	if cmd.Flags().Changed("timeout") {
		o.PinTimeout = shared.timeout
	}
	if cmd.Flags().Changed("service") {
		o.Service = &o.service
	}
	return system.Install(cmd.Context(), o.Request)
}

func describeSetup(result setup.Result) string {
	var lines []string
	for _, path := range result.Removed {
		lines = append(lines, "removed "+path)
	}
	for _, path := range result.Written {
		lines = append(lines, "wrote "+path)
	}
	return strings.Join(append(lines, result.Notes...), "\n")
}
