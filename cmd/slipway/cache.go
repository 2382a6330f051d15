package main

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/host"
)

func init() { register(newCacheCommand) }

// missTimeout is below what apt and dnf wait, so that they hear the 503 and try their next server.
const missTimeout = 10 * time.Second

// cacheSettings are what a cache's config file holds.
type cacheSettings struct {
	Repo         string      `toml:"repo"`
	Key          string      `toml:"key"`
	Data         string      `toml:"data"`
	Size         units.Bytes `toml:"size"`
	Sources      []string    `toml:"source"`
	Advertise    mirror.URL  `toml:"advertise"`
	UploadLimit  units.Rate  `toml:"upload_limit"`
	MonthlyLimit units.Bytes `toml:"monthly_limit"`
	KeepFree     units.Bytes `toml:"keep_free"`
	host.Ports
	serve.Settings
}

func newCacheCommand() *cobra.Command {
	var configFile string
	var given cacheSettings
	cmd := &cobra.Command{
		Use:   "cache --data DIR --listen ADDR --size SIZE",
		Short: "Serve the repository from a small disk, fetching what is asked for",
		Long: `Serve what a mirror serves, from a disk that is smaller than the tree. Files are
fetched and verified when they are first asked for, and those used most are kept.

Anyone may run a cache, and name it to clients with --mirror. With a mirror's
--key and --advertise it is listed, and redirectors send it readers of popular files.

What it can't get within --timeout, by default 10s, is answered with 503.

A config file holds the same settings, with _ for -. Flags override it.`,
		Example: `  slipway cache --data /var/cache/slipway --listen :8080 --size 50GB`,
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&given.Data, "data", "", "the `folder` for the cache")
	flags.Var(&given.Size, "size", "the most disk to use, such as 50GB")
	flags.StringArrayVar(&given.Sources, "source", nil, "fetch only from the server at this `URL`; repeat it for more, in order")
	addHostFlags(flags)
	flags.Var(&given.Advertise, "advertise", "the cache's public address, path prefix included")
	flags.Var(&given.UploadLimit, "upload-limit", "the most to upload, such as 200Mbit")
	flags.StringVar(&configFile, "config", "", "read settings from this TOML `file`")
	addQuotaFlags(flags, &given.MonthlyLimit, &given.KeepFree)
	addPortFlags(flags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		hangups := catchHangups()
		c, ports, err := cacheConfig(configFile, given, flags)
		if err != nil {
			return err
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

// cacheConfig takes each setting from its flag, else from the config file, else from the environment.
func cacheConfig(configFile string, given cacheSettings, flags *pflag.FlagSet) (c cache.Config, _ host.Ports, err error) {
	var s cacheSettings
	if configFile != "" {
		if err := config.Decode(configFile, &s); err != nil {
			return c, s.Ports, err
		}
		config.StartFrom(configFile, &s.Repo, &s.Key, &s.Data)
		s.ResolvePaths(configFile)
		s.StartFrom(configFile)
	}
	applyHostFlags(flags, &s.Ports)
	override(flags, "data", &s.Data, given.Data)
	override(flags, "size", &s.Size, given.Size)
	override(flags, "source", &s.Sources, given.Sources)
	override(flags, "advertise", &s.Advertise, given.Advertise)
	override(flags, "upload-limit", &s.UploadLimit, given.UploadLimit)
	override(flags, "monthly-limit", &s.MonthlyLimit, given.MonthlyLimit)
	override(flags, "keep-free", &s.KeepFree, given.KeepFree)
	switch {
	case s.Data == "" || s.Listen+s.TLSListen == "":
		return c, s.Ports, fail.As(fail.ErrUsage, "give --data DIR, --listen ADDR and --size, such as 50GB")
	case len(s.Unpinned) > 0 || s.RedirectByHash:
		return c, s.Ports, fail.As(fail.ErrUsage, "%s: a cache has no unpinned or redirect_by_hash setting", configFile)
	}
	if err := applyServingFlags(flags, &s.Settings); err != nil {
		return c, s.Ports, err
	}
	if s.Repo == "" || shared.repo != "" {
		if s.Repo, err = repoPath(); err != nil {
			return c, s.Ports, err
		}
	}
	c = cache.Config{
		Data: s.Data, Size: s.Size, Sources: s.Sources, Key: cmp.Or(shared.key, s.Key), Advertise: string(s.Advertise),
		UploadLimit: s.UploadLimit, MonthlyLimit: s.MonthlyLimit, KeepFree: s.KeepFree, Settings: s.Settings,
	}
	if c.Key == "" && s.Advertise != "" {
		c.Key = mirrorKeyInEnvironment(s.Advertise)
	}
	c.Repo, err = config.LoadRepo(s.Repo)
	return c, s.Ports, err
}
