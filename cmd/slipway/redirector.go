package main

import (
	"cmp"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/read/redirector"
	"github.com/harborline/slipway/internal/serve/host"
)

func init() { register(newRedirectorCommand) }

func newRedirectorCommand() *cobra.Command {
	var configFile string
	var given redirector.Settings
	cmd := &cobra.Command{
		Use:   "redirector --listen ADDR",
		Short: "Serve one URL from which unchanged package managers install whole versions",
		Long: `Serve the whole tree at one URL, for apt, dnf, pacman and conda as they come, and
for download links that last. Each client's update gets its indexes from one
version. Packages and other files are redirected to a live mirror that has them.
/v/N/PATH, /v/TAG/PATH and /at/TIME/PATH are pinned.

Run three under one DNS name, each with the others as --peer, and any one may fail.
Give each a --key from "slipway grant redirector", so that takedowns report on it.

A config file holds the same settings, with _ for -. Flags override it.
SIGHUP rereads the certificate.`,
		Example: `  slipway redirector --listen :8080
  slipway redirector --listen :80 --peer http://b.example.org --peer http://c.example.org --peer-secret peers.secret`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hangups := catchHangups()
			go feedWatchdog()
			c, err := redirectorConfig(configFile, given, cmd.Flags())
			if err != nil {
				return err
			}
			h, err := host.New(host.Config{Ports: c.Ports, Peers: c.Peers, Logger: c.Logger})
			if err != nil {
				return err
			}
			debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), redirector.HeapLimit))
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(redirector.GCPercent)
			}
			r, err := redirector.Open(c)
			if err != nil {
				return err
			}
			reload := func() error { return h.Reload(c.Ports) }
			return hosted{host: h, dir: r.Dir(), serve: r.Serve, hangups: hangups, reload: reload}.run(cmd.Context())
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&given.Peers, "peer", nil, "the `URL` of another redirector under the same name; repeatable")
	flags.StringVar(&given.PeerSecret, "peer-secret", "", "a `file` of random text that all the peers have; needed unless their URLs are HTTPS or private addresses")
	flags.StringArrayVar(&given.Paths, "path", nil, "answer only for the files that match this `pattern`, in gitignore's syntax; repeatable")
	flags.StringVar(&given.Data, "data", "", "the `folder` for the cache; by default in the state folder")
	flags.Var(&given.Size, "size", "the most disk for the cache; 2GB by default")
	flags.Var(&given.KeepFree, "keep-free", "shrink the cache to leave this much of the disk to others")
	flags.StringVar(&given.GeoIP, "geoip", "", "prefer mirrors in the reader's country or continent, by this MaxMind DB `file`")
	flags.BoolVar(&given.HTTPSOnly, "https-only", false, "send readers only to HTTPS servers")
	flags.StringVar(&given.AccessLog, "access-log", "", "append a line for each request to this `file`, or - for standard output")
	flags.StringVar(&configFile, "config", "", "read settings from this TOML `file`")
	addHostFlags(flags)
	addProxyFlag(flags)
	return cmd
}

// redirectorConfig takes each setting from its flag, else from the config file, else from the environment.
func redirectorConfig(configFile string, given redirector.Settings, flags *pflag.FlagSet) (c redirector.Config, err error) {
	if configFile != "" {
		if c.Settings, err = redirector.LoadSettings(configFile); err != nil {
			return c, err
		}
	}
	applyHostFlags(flags, &c.Ports)
	override(flags, "peer", &c.Peers, given.Peers)
	override(flags, "peer-secret", &c.PeerSecret, given.PeerSecret)
	override(flags, "path", &c.Paths, given.Paths)
	override(flags, "data", &c.Data, given.Data)
	override(flags, "keep-free", &c.KeepFree, given.KeepFree)
	override(flags, "size", &c.Size, given.Size)
	override(flags, "geoip", &c.GeoIP, given.GeoIP)
	override(flags, "https-only", &c.HTTPSOnly, given.HTTPSOnly)
	override(flags, "access-log", &c.AccessLog, given.AccessLog)
	if err := parseRepeated(flags, "trusted-proxy", &c.TrustedProxies); err != nil {
		return c, err
	}
	if c.Listen+c.TLSListen == "" {
		return c, fail.As(fail.ErrUsage, "give --listen ADDR, such as :8080")
	}
	c.Key = cmp.Or(shared.key, c.Key)
	c.State, c.Logger = cmp.Or(shared.state, c.State, stateDir()), newLogger()
	if c.Repo == "" || shared.repo != "" {
		if c.Repo, err = repoPath(); err != nil {
			return c, err
		}
	}
	c.Repository, err = config.LoadRepo(c.Repo)
	return c, err
}
