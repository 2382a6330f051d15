package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newPinCommand) }

type pinOptions struct {
	*readFlags
	origin, renew    bool
	tool, dir, write string
	at               string
}

func newPinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pin",
		Short: "Print the newest version on offer",
		Long: `Print the newest version on offer, never one below what this client has seen.
With --for, print a tool's list of URLs instead. While the mirrors are less
than ten minutes behind, that is for their version.`,
		Example: `  export SLIPWAY_VERSION=$(slipway pin)
  slipway pin --for apt --path debian --write /var/lib/slipway/apt.list`,
		Args: cobra.NoArgs,
	}
	o := pinOptions{readFlags: addReadFlags(cmd)}
	cmd.Flags().Lookup("version").Usage = "pin this `version` or tag instead; $SLIPWAY_VERSION is ignored"
	cmd.Flags().BoolVar(&o.origin, "origin", false, "ask the origin for its head")
	cmd.Flags().StringVar(&o.tool, "for", "", "list pinned URLs for a `tool`: apt, dnf, pacman or urls")
	cmd.Flags().StringVar(&o.dir, "path", "", "the `folder` in the tree that the URLs name")
	cmd.Flags().StringVar(&o.write, "write", "", "replace this `file` with the list, atomically, and print the version")
	cmd.Flags().BoolVar(&o.httpsOnly, "https-only", false, "list only HTTPS servers")
	cmd.Flags().BoolVar(&o.renew, "renew", false, "leave the --write file alone unless its servers no longer have its version")
	cmd.Flags().StringVar(&o.at, "at", "", "pin the version that was the head at this `time`, such as 2027-01-08T09:30:00Z or @1799400600")
	cmd.MarkFlagsMutuallyExclusive("origin", "version", "at")
	cmd.MarkFlagsMutuallyExclusive("renew", "version", "at")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return o.run(cmd) }
	return cmd
}

func (o *pinOptions) run(cmd *cobra.Command) error {
	flags := cmd.Flags()
	if !flags.Changed("path") {
		o.dir = "."
	}
	paths, err := cleanArgs("--path", []string{o.dir})
	if err != nil {
		return err
	}
	o.dir = paths[0]
	var tool pinlist.Tool
	switch {
	case flags.Changed("write") && o.write == "":
		return fail.As(fail.ErrUsage, "--write is empty")
	case o.renew && o.write == "":
		return fail.As(fail.ErrUsage, "--renew needs --write")
	case flags.Changed("for"):
		if tool, err = pinlist.ParseTool(o.tool); err != nil {
			return err
		}
	case flags.Changed("path") || flags.Changed("write"):
		return fail.As(fail.ErrUsage, "--path and --write need --for")
	}
	if tool == pinlist.Apt {
		if err := setup.CheckAptRecipe(cmd.Context(), o.write); err != nil {
			return err
		}
	}
	if o.write != "" {
		o.write = config.LinkTarget(o.write)
		if info, err := os.Lstat(o.write); err == nil && !info.Mode().IsRegular() {
			return fail.As(fail.ErrUsage, "--write would replace %s, which is not a plain file", o.write)
		}
		// Before the state folder is made, which may be the same one.
		if err := pinlist.MakeFolder(o.write); err != nil {
			return fmt.Errorf("write %s: %w", o.write, err)
		}
	}
	choice, err := o.choice(cmd)
	if err != nil {
		return err
	}
	if tool == "" {
		return o.withReader(func(r *session.Reader) error { return o.pinVersion(cmd, r, choice) })
	}
	list, err := o.list(cmd, tool, choice)
	if err != nil {
		return err
	}
	text := fmt.Sprint(list.Version)
	if o.write == "" {
		text = strings.TrimSuffix(tool.Format(list.URLs), "\n")
	}
	return printResult(cmd, versionResult{list.Version, list.URLs}, text)
}

// choice returns nil if the flags name no version.
func (o *pinOptions) choice(cmd *cobra.Command) (pin.Choice, error) {
	switch {
	case o.origin:
		return pin.OriginsHead, nil
	case cmd.Flags().Changed("at"):
		at, err := parseTime(o.at)
		return func(ctx context.Context, r *session.Reader, expected string) (*session.Session, error) {
			version, err := r.HeadAt(ctx, at)
			if err != nil {
				return nil, err
			}
			return r.At(ctx, version, expected)
		}, err
	case !cmd.Flags().Changed("version"):
		return nil, nil
	}
	version, _, err := o.chosen(cmd)
	return pin.At(version), err
}

func parseTime(text string) (time.Time, error) {
	at, err := units.ParseTime(text)
	switch {
	case err != nil:
		return at, fmt.Errorf("--at: %w", err)
	case time.Until(at) > time.Minute:
		return at, fail.As(fail.ErrUsage, "--at: %s is still to come", text)
	}
	return at, nil
}

func (o *pinOptions) pinVersion(cmd *cobra.Command, r *session.Reader, choose pin.Choice) error {
	if choose == nil {
		choose = func(ctx context.Context, r *session.Reader, expected string) (*session.Session, error) {
			return r.Pin(ctx, expected)
		}
	}
	s, err := choose(cmd.Context(), r, "")
	if o.origin && errors.Is(err, session.ErrNothingPublished) { // 0 is the first publish's base
		fmt.Fprintln(cmd.ErrOrStderr(), err)
		return printResult(cmd, versionResult{}, "0")
	}
	if err != nil {
		return err
	}
	defer s.Close()
	s.SaveTop(cmd.Context())
	return printVersion(cmd, s, nil)
}

// list makes the tool's list, and writes it if that was asked for.
func (o *pinOptions) list(cmd *cobra.Command, tool pinlist.Tool, choice pin.Choice) (pin.List, error) {
	options, err := o.options()
	if err != nil {
		return pin.List{}, err
	}
	// A variable, since anyone could read a password in a flag.
	options.HTTPClient = pin.ConfiguredProxy(os.Getenv("SLIPWAY_TOOL_PROXY")).Client()
	folder, err := pin.Open(options, tool, o.dir)
	if err != nil {
		return pin.List{}, err
	}
	defer folder.Close()
	folder.EndLive = tool == pinlist.Apt
	if choice == nil {
		// A list that was written with another state folder may be ahead of the mirrors, and can't be lowered.
		listed, _, _ := pinlist.Read(o.write) // any fault shows when it is replaced
		choice = folder.Newest(session.Needs{AtLeast: listed})
	}
	switch {
	case o.write == "":
		return folder.List(cmd.Context(), choice)
	case o.renew:
		return folder.Renew(cmd.Context(), o.write, choice, cmd.ErrOrStderr())
	case !cmd.Flags().Changed("version") && o.at == "":
		return folder.Raise(cmd.Context(), o.write, choice)
	}
	list, err := folder.List(cmd.Context(), choice)
	if err != nil {
		return pin.List{}, err
	}
	if err := durable.WriteFile(o.write, []byte(tool.Format(list.URLs)), 0o644); err != nil { // a named version may be lower
		return pin.List{}, fmt.Errorf("write %s: %w", o.write, err)
	}
	return list, nil
}
