package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/serve/host"
)

func init() { register(newCacheCommand) }

// missTimeout is below what apt and dnf wait, so that they hear the 503 and try their next server.
const missTimeout = 10 * time.Second

func newCacheCommand() *cobra.Command {
	var c cache.Config
	var advertise mirror.URL
	cmd := &cobra.Command{
		Use:   "cache --data DIR --listen ADDR --size SIZE",
		Short: "Serve the repository from a small disk, fetching what is asked for",
		Long: `Serve what a mirror serves, from a disk that is smaller than the tree. Files are
fetched and verified when they are first asked for, and those used most are kept.

Anyone may run a cache, and name it to clients with --mirror. With a mirror's
--key and --advertise it is listed, and redirectors send it readers of popular files.

What it can't get within --timeout, by default 10s, is answered with 503.`,
		Example: `  slipway cache --data /var/cache/slipway --listen :8080 --size 50GB`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&c.Data, "data", "", "the `folder` for the cache")
	flags.Var(&c.Size, "size", "the most disk to use, such as 50GB")
	flags.StringArrayVar(&c.Sources, "source", nil, "fetch only from the server at this `URL`; repeat it for more, in order")
	addHostFlags(flags)
	flags.Var(&advertise, "advertise", "the cache's public address, path prefix included")
	flags.Var(&c.UploadLimit, "upload-limit", "the most to upload, such as 200Mbit")
	addQuotaFlags(flags, &c.MonthlyLimit, &c.KeepFree)
	addPortFlags(flags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		hangups := catchHangups()
		var ports host.Ports
		applyHostFlags(flags, &ports)
		if c.Data == "" || ports.Listen+ports.TLSListen == "" {
			return fail.As(fail.ErrUsage, "give --data DIR, --listen ADDR and --size, such as 50GB")
		}
		if err := applyServingFlags(flags, &c.Settings); err != nil {
			return err
		}
		path, err := repoPath()
		if err != nil {
			return err
		}
		if c.Repo, err = config.LoadRepo(path); err != nil {
			return err
		}
		c.Key, c.Advertise = shared.key, string(advertise)
		if c.Key == "" && advertise != "" {
			c.Key = mirrorKeyInEnvironment(advertise)
		}
		c.Logger = newLogger()
		c.Timeout = missTimeout
		if cmd.Flags().Changed("timeout") {
			c.Timeout = timeout()
		}
		h, err := host.New(host.Config{Advertise: c.Advertise, Ports: ports, Logger: c.Logger})
		if err != nil {
			return err
		}
		c.HTTPS = ports.HasTLS()
		opened, err := cache.Open(c)
		if err != nil {
			return err
		}
		relaxTimers()
		reload := func() error { return h.Reload(ports) }
		err = hosted{host: h, dir: c.Data, serve: opened.Serve, hangups: hangups, reload: reload}.run(cmd.Context())
		return errors.Join(err, opened.Close())
	}
	return cmd
}
