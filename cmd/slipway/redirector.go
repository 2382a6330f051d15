package main

import (
	"net"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/read/redirector"
)

func init() { register(newRedirectorCommand) }

func newRedirectorCommand() *cobra.Command {
	var c redirector.Config
	var reading readFlags
	var listen mirror.Address
	cmd := &cobra.Command{
		Use:   "redirector --listen ADDR --path PATTERN",
		Short: "Give lone files, such as ISOs, a download link that lasts",
		Long: `For each file that matches a pattern, answer GET /PATH with a redirect to its
pinned URL on a mirror that holds the newest version. /PATH?metalink gives
several mirrors, and the file's hash.

Two requests may get two versions, so never point a package manager here.`,
		Example: `  slipway redirector --listen :8080 --path '*.iso' --geoip GeoLite2-Country.mmdb`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Var(&listen, "listen", "where to serve, such as :8080")
	flags.StringArrayVar(&c.Paths, "path", nil, "redirect the files that match this `pattern`, in gitignore's syntax; repeatable")
	flags.StringVar(&c.GeoIP, "geoip", "", "prefer mirrors in the reader's country or continent, by this MaxMind DB `file`")
	flags.BoolVar(&reading.httpsOnly, "https-only", false, "send readers only to HTTPS servers")
	addProxyFlag(flags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if listen == "" {
			return fail.As(fail.ErrUsage, "give --listen ADDR, such as :8080")
		}
		if err := applyServingFlags(flags, &c.Proxies); err != nil {
			return err
		}
		if c.Session, err = reading.options(); err != nil {
			return err
		}
		c.Logger = newLogger()
		r, err := redirector.Open(c)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", string(listen))
		if err != nil {
			return err
		}
		return r.Serve(cmd.Context(), listener)
	}
	return cmd
}
