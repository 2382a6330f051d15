package main

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/mirror"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/serve/host"
)

func init() { register(newMirrorCommand) }

func newMirrorCommand() *cobra.Command {
	var configFile string
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "mirror --data DIR --listen ADDR",
		Short: "Keep a copy of the repository up to date, and serve it",
		Long: `Keep a copy of the repository up to date, and serve it over HTTP.

Anyone may run a mirror. With a mirror's --key and --advertise it also joins
the fleet: clients are sent to it, and so are other mirrors unless --no-relay
is given.

A config file holds the same settings, with _ for -, as in
  download_limit = "50Mbit"
Flags override it. SIGHUP rereads its limits and the certificate.`,
		Example: `  slipway mirror --repo repo.toml --data /srv/slipway --listen :8080
  slipway mirror --config /etc/slipway/mirror.toml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			hangups := catchHangups()
			settings, err := mirrorSettings(configFile, cmd.Flags())
			if err != nil {
				return err
			}
			if settings.Listen+settings.TLSListen == "" && !settings.Once && !dryRun {
				return fail.As(fail.ErrUsage, "give --listen ADDR, such as :8080, or --once to sync without serving")
			}
			if dryRun {
				return printDiskNeeded(cmd, settings)
			}
			debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), settings.HeapLimit()))
			if runtime.GOMAXPROCS(0) > settings.MostCores() {
				runtime.GOMAXPROCS(settings.MostCores())
			}
			if !settings.Once {
				return serveMirror(cmd, settings, configFile, hangups)
			}
			m, err := mirror.Open(settings, newLogger())
			if err != nil {
				return err
			}
			return errors.Join(syncOnce(cmd, m), m.Close())
		},
	}
	addMirrorFlags(cmd.Flags(), new(mirror.Config))
	addHostFlags(cmd.Flags())
	addServingFlags(cmd.Flags())
	cmd.Flags().StringArray("source", nil, "fetch only from the server at this `URL`, and never talk to the origin (repeatable)")
	cmd.Flags().StringVar(&configFile, "config", "", "read settings from this TOML `file`")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "say how much disk a copy needs, and change nothing")
	return cmd
}

// addMirrorFlags binds the flags to c, whose values become their defaults.
func addMirrorFlags(flags *pflag.FlagSet, c *mirror.Config) {
	flags.StringVar(&c.Data, "data", c.Data, "the `folder` for the mirror's copy")
	flags.Var(&c.Advertise, "advertise", "the mirror's public address, path prefix included")
	flags.BoolVar(&c.NoRelay, "no-relay", c.NoRelay, "serve clients, but don't have other mirrors sent here")
	flags.Var(&c.DownloadLimit, "download-limit", "the most to download, such as 50Mbit")
	flags.Var(&c.UploadLimit, "upload-limit", "the most to upload, to clients and mirrors together")
	flags.Var(&c.DiskLimit, "disk-limit", "stop syncing, and keep serving, at this size, such as 600GB")
	addQuotaFlags(flags, &c.MonthlyLimit, &c.KeepFree)
	flags.Var(&c.SyncHours, "sync-hours", "fetch new versions only in these local hours, such as 22:00-06:00; takedowns never wait")
	flags.Var(&c.Memory, "memory", "the memory to use, such as 4GB; the default, 200MiB, holds 2,000 downloads")
	flags.Var(&c.Drain, "drain", "how long downloads may go on after SIGTERM; 5s by default")
	flags.StringVar(&c.Seed, "seed", c.Seed, "an existing copy of the tree, in this `folder`, to take the first version's files from")
	flags.BoolVar(&c.TrustOwnDisk, "trust-own-disk", c.TrustOwnDisk, "after a reboot, give /latest and unpinned URLs without asking anyone; on a restored disk they then go back")
	flags.BoolVar(&c.KeepTags, "keep-tags", c.KeepTags, "hold the tagged versions too, which takes more disk")
	flags.StringVar(&c.OnSwitch, "on-switch", c.OnSwitch, "run this shell `command` after each new version or takedown, with $SLIPWAY_VERSION set")
	flags.BoolVar(&c.Once, "once", c.Once, "sync, print the version and exit, without serving")
}

// mirrorSettings takes each setting from its flag, else from the config file,
// else from the environment.
func mirrorSettings(configFile string, given *pflag.FlagSet) (c mirror.Config, err error) {
	if configFile != "" {
		if c, err = mirror.LoadConfig(configFile); err != nil {
			return c, err
		}
	}
	overrides := pflag.NewFlagSet("", pflag.ContinueOnError)
	addMirrorFlags(overrides, &c)
	given.Visit(func(flag *pflag.Flag) {
		if overrides.Lookup(flag.Name) != nil {
			err = errors.Join(err, overrides.Set(flag.Name, exactValue(flag.Value)))
		}
	})
	applyHostFlags(given, &c.Ports)
	c.Repo = cmp.Or(shared.repo, c.Repo, os.Getenv("SLIPWAY_REPO"))
	c.Key = cmp.Or(shared.key, c.Key)
	if c.Key == "" {
		c.Key = mirrorKeyInEnvironment(c.Advertise)
	}
	return c, errors.Join(err, parseRepeated(given, "source", &c.Source), applyServingFlags(given, &c.Settings))
}

// mirrorKeyInEnvironment passes over an admin's or a publisher's key, which is there for other commands.
func mirrorKeyInEnvironment(advertise mirror.URL) string {
	path := os.Getenv("SLIPWAY_KEY")
	key, err := credential.Load(path)
	if err != nil || key.Role == credential.Mirror { // the mirror reports a fault, if it needs a key
		return path
	}
	if advertise != "" {
		newLogger().Warn("SLIPWAY_KEY is not a mirror's key, so this server stays out of the fleet; give --key one from slipway grant mirror", "role", key.Role)
	}
	return ""
}

func serveMirror(cmd *cobra.Command, settings mirror.Config, configFile string, hangups <-chan os.Signal) error {
	h, err := host.New(host.Config{Ports: settings.Ports, Advertise: string(settings.Advertise), Logger: newLogger()})
	if err != nil {
		return err
	}
	m, err := mirror.Open(settings, newLogger())
	if err != nil {
		return err
	}
	reload := func() error {
		next, err := mirrorSettings(configFile, cmd.Flags())
		if err := cmp.Or(err, next.Validate()); err != nil {
			return err
		}
		if err := h.Reload(next.Ports); err != nil {
			return err
		}
		m.Reload(cmd.Context(), next)
		return nil
	}
	relaxTimers()
	err = hosted{host: h, dir: settings.Data, serve: m.Serve, hangups: hangups, reload: reload}.run(cmd.Context())
	return errors.Join(err, m.Close())
}

// exactValue spells out a flag's value, where String may round it.
func exactValue(value pflag.Value) string {
	if exact, ok := value.(encoding.TextMarshaler); ok {
		text, _ := exact.MarshalText() // never fails for a size or a rate
		return string(text)
	}
	return value.String()
}

func syncOnce(cmd *cobra.Command, m *mirror.Mirror) error {
	stop := progress.Show(cmd.ErrOrStderr(), func() string {
		p := m.Progress()
		if p == nil {
			return "asking for the newest version"
		}
		return fmt.Sprintf("version %d: %v left, at %v", p.Target, units.Bytes(p.BytesLeft), units.Rate(p.BytesPerSecond))
	})
	synced, err := m.SyncOnce(cmd.Context(), timeout())
	stop()
	if err != nil {
		return err
	}
	return printResult(cmd, synced, strconv.FormatUint(synced.Version, 10))
}

func printDiskNeeded(cmd *cobra.Command, settings mirror.Config) error {
	// The keys that verify the head need a store, so use one that is thrown away.
	scratch, err := os.MkdirTemp("", "slipway-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	m, err := mirror.Open(mirror.Config{Repo: settings.Repo, Source: settings.Source, Data: scratch}, newLogger())
	if err != nil {
		return err
	}
	defer m.Close()
	empty := fail.As(fail.ErrUnavailable, "nothing is published yet, so there is no copy to measure; run this again after the first publish")
	if m.NothingPublished(cmd.Context()) {
		return empty
	}
	head, err := m.Head(cmd.Context(), timeout())
	if err != nil {
		if m.NothingPublished(cmd.Context()) { // its first answer may have been late
			return empty
		}
		return err
	}
	needed := mirror.DiskNeeded(head.Root)
	if limit := settings.DiskLimit; limit > 0 && limit < needed {
		least := m.LeastDiskNeeded(cmd.Context(), head.Root)
		if limit < least {
			return fail.As(fail.ErrUsage, "a disk limit of %v is too small, since a mirror of version %d needs at least %v: raise --disk-limit, or disk_limit in the config file",
				limit, head.Version, least)
		}
		known := fmt.Sprintf("It needs at least %v.", least)
		if least == 0 {
			known = "Nothing tells how well this tree compresses; disk_bytes in another mirror's /status would."
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "slipway: a disk limit of %v may do, but is below the most that a copy can take. %s\n", limit, known)
	}
	return printResult(cmd,
		map[string]uint64{"version": head.Version, "size": head.Size, "entries": head.Count, "disk_needed": uint64(needed)},
		fmt.Sprintf("Version %d holds %v in %d entries. A copy needs at most %v of disk, plus whatever changes in %v.",
			head.Version, units.Bytes(head.Size), head.Count, needed, units.Duration(head.Retention)))
}
