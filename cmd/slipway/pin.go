package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/pinlist"
	"github.com/harborline/slipway/internal/session"
)

func init() { register(newPinCommand) }

type pinOptions struct {
	*readFlags
	origin           bool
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
	cmd.MarkFlagsMutuallyExclusive("origin", "version")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return o.run(cmd) }
	return cmd
}

func (o *pinOptions) run(cmd *cobra.Command) error {
	var tool pinlist.Tool
	paths, err := cleanArgs("--path", []string{cmp.Or(o.dir, ".")})
	if err != nil {
		return err
	}
	if o.dir = paths[0]; cmd.Flags().Changed("for") {
		if tool, err = pinlist.ParseTool(o.tool); err != nil {
			return err
		}
	} else if cmd.Flags().Changed("path") || cmd.Flags().Changed("write") {
		return fail.As(fail.ErrUsage, "--path and --write need --for")
	}
	return o.withReader(func(r *session.Reader) error {
		for {
			s, err := o.open(cmd, r)
			if err != nil {
				return err
			}
			if tool == "" {
				err = printVersion(cmd, s, nil)
			} else {
				err = o.list(cmd, s, tool)
			}
			if _ = s.Close(); !errors.Is(err, session.ErrOvertaken) {
				return err
			}
		}
	})
}

func (o *pinOptions) open(cmd *cobra.Command, r *session.Reader) (*session.Session, error) {
	switch {
	case o.origin:
		return r.PinOrigin(cmd.Context())
	case !cmd.Flags().Changed("version"):
		return r.Pin(cmd.Context())
	}
	version, _, err := o.chosen(cmd)
	if err != nil {
		return nil, err
	}
	return r.At(cmd.Context(), version)
}

func (o *pinOptions) list(cmd *cobra.Command, s *session.Session, tool pinlist.Tool) error {
	if err := checkFolder(cmd.Context(), s, tool.FixedPart(o.dir)); err != nil {
		return err
	}
	servers := s.Holders(cmd.Context())
	if len(servers) == 0 {
		return fail.As(fail.ErrUnavailable, "none of the named servers holds version %d", s.Root().Version)
	}
	urls := pinlist.URLs(servers, s.Root().Version, o.dir)
	text := tool.Format(urls)
	if o.write == "" {
		return printResult(cmd, versionResult{s.Root().Version, urls}, strings.TrimSuffix(text, "\n"))
	}
	write := func() error { return durable.WriteFile(o.write, []byte(text), 0o644) }
	var err error
	if cmd.Flags().Changed("version") {
		err = write()
	} else {
		err = s.WhileHighest(write) // so that of two pins at once, the lower never writes last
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
