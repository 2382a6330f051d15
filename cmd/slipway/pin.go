package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/pinlist"
	"github.com/harborline/slipway/internal/session"
)

func init() { register(newPinCommand) }

type pinOptions struct {
	*readFlags
	origin, renew    bool
	tool, dir, write string
}

func newPinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pin",
		Short: "Print the newest version on offer",
		Long: `Print the newest version on offer, never one below what this client has seen.
With --for, print a tool's list of URLs for that version instead.`,
		Example: `  export SLIPWAY_VERSION=$(slipway pin)
  slipway pin --for apt --path debian --write /var/lib/slipway/apt.list`,
		Args: cobra.NoArgs,
	}
	o := pinOptions{readFlags: addReadFlags(cmd)}
	cmd.Flags().Lookup("version").Usage = "pin version `N` instead; $SLIPWAY_VERSION is ignored"
	cmd.Flags().BoolVar(&o.origin, "origin", false, "ask the origin for its head")
	cmd.Flags().StringVar(&o.tool, "for", "", "list pinned URLs for a `tool`: apt, dnf, pacman or urls")
	cmd.Flags().StringVar(&o.dir, "path", "", "the `folder` in the tree that the URLs name")
	cmd.Flags().StringVar(&o.write, "write", "", "replace this `file` with the list, atomically, and print the version")
	cmd.Flags().BoolVar(&o.httpsOnly, "https-only", false, "list only HTTPS servers")
	cmd.Flags().BoolVar(&o.renew, "renew", false, "leave the --write file alone unless its servers no longer have its version")
	cmd.MarkFlagsMutuallyExclusive("origin", "version")
	cmd.MarkFlagsMutuallyExclusive("renew", "version")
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
	o.expected = []string{tool.FixedPart(o.dir)}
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
	return o.withReader(func(r *session.Reader) error {
		if o.renew {
			return o.renewList(cmd, r, tool)
		}
		return o.pin(cmd, r, tool)
	})
}

// pin starts again if another pin gets in its way before the list is written.
func (o *pinOptions) pin(cmd *cobra.Command, r *session.Reader, tool pinlist.Tool) error {
	for {
		s, err := o.open(cmd, r)
		if err != nil {
			return err
		}
		if tool == "" {
			s.SaveTop(cmd.Context())
			err = printVersion(cmd, s, nil)
		} else {
			err = o.list(cmd, s, tool, s.CheckHighest)
		}
		_ = s.Close()
		if !errors.Is(err, session.ErrOvertaken) && !errors.Is(err, pinlist.ErrSuperseded) {
			return err
		}
	}
}

// renewList is for a tool that is about to install from an index that it fetched
// long ago. If no server in the list has that version, the list moves to others that
// do. If it has expired, the list moves to the newest. The tool checks each package
// against the hash in its index, so it can still install those that haven't changed,
// and fails on the others.
func (o *pinOptions) renewList(cmd *cobra.Command, r *session.Reader, tool pinlist.Tool) error {
	listed, servers, err := pinlist.Read(o.write)
	if err != nil {
		return err
	}
	if listed == 0 {
		return o.pin(cmd, r, tool)
	}
	// A package manager is waiting, so the two searches share the timeout.
	checking, cancel := context.WithTimeout(cmd.Context(), timeout()/2)
	defer cancel()
	finding, cancel := context.WithTimeout(cmd.Context(), timeout())
	defer cancel()
	lack := r.CheckHeld(checking, listed, servers)
	if lack == nil {
		return printResult(cmd, versionResult{Version: listed}, fmt.Sprint(listed))
	}
	s, err := r.At(finding, listed)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fail.As(fail.ErrUnavailable, "no server gave version %d in time: %w", listed, err)
	}
	if err == nil {
		err = o.list(cmd, s, tool, func() error { return nil })
		_ = s.Close()
	}
	expired := errors.Is(errors.Join(lack, err), fail.ErrExpired)
	if !expired && errors.Is(err, fail.ErrUnavailable) && r.SeemsYoung(listed) { // as on a machine that is offline
		return printResult(cmd, versionResult{Version: listed}, fmt.Sprint(listed))
	}
	if err == nil || !expired {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "slipway: the package index is from version %d, which has expired. If a package is not found, run: %s\n", listed, tool.UpdateCommand())
	return o.pin(cmd, r, tool)
}

func (o *pinOptions) open(cmd *cobra.Command, r *session.Reader) (*session.Session, error) {
	switch {
	case o.origin:
		return r.PinOrigin(cmd.Context())
	case !cmd.Flags().Changed("version"):
		return r.Pin(cmd.Context(), o.expected...)
	}
	version, _, err := o.chosen(cmd)
	if err != nil {
		return nil, err
	}
	return r.At(cmd.Context(), version, o.expected...)
}

func (o *pinOptions) list(cmd *cobra.Command, s *session.Session, tool pinlist.Tool, lastCheck func() error) error {
	if err := checkFolder(cmd.Context(), s, tool.FixedPart(o.dir)); err != nil {
		return err
	}
	version := s.Root().Version
	servers := s.Holders(cmd.Context())
	if len(o.mirrors) == 0 {
		servers = slices.DeleteFunc(servers, pinlist.NamesVersion)
	}
	if len(servers) == 0 && o.httpsOnly {
		return fail.As(fail.ErrUnavailable, "no HTTPS server holds version %d; origin_urls in repo.toml gives the origin HTTPS addresses", version)
	}
	if len(servers) == 0 {
		return fail.As(fail.ErrUnavailable, "no server that can be reached holds version %d", version)
	}
	urls := tool.URLs(servers, version, o.dir)
	text := tool.Format(urls)
	var err error
	switch {
	case o.write == "":
		return printResult(cmd, versionResult{version, urls}, strings.TrimSuffix(text, "\n"))
	case cmd.Flags().Changed("version"):
		err = durable.WriteFile(o.write, []byte(text), 0o644)
	default:
		err = pinlist.Raise(o.write, text, version, lastCheck)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", o.write, err)
	}
	return printVersion(cmd, s, urls)
}

func checkFolder(ctx context.Context, s *session.Session, path string) error {
	item, err := s.Resolve(ctx, path)
	if err == nil && item.Kind != manifest.Dir {
		err = fail.As(fail.ErrUsage, "--path: %q is not a folder", path)
	}
	return err
}
