package mirror

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/host"
	"github.com/harborline/slipway/internal/serve/quota"
)

// Config holds a mirror's settings. Each is also a flag of the mirror command.
type Config struct {
	Repo          string         `toml:"repo"`
	Key           string         `toml:"key"`
	Data          string         `toml:"data"`
	Advertise     URL            `toml:"advertise"`
	NoRelay       bool           `toml:"no_relay"`
	DownloadLimit units.Rate     `toml:"download_limit"`
	UploadLimit   units.Rate     `toml:"upload_limit"`
	DiskLimit     units.Bytes    `toml:"disk_limit"`
	KeepFree      units.Bytes    `toml:"keep_free"`
	MonthlyLimit  units.Bytes    `toml:"monthly_limit"`
	SyncHours     quota.Hours    `toml:"sync_hours"`
	Memory        units.Bytes    `toml:"memory"`
	Drain         units.Duration `toml:"drain"`
	Seed          string         `toml:"seed"`
	Once          bool           `toml:"once"`
	TrustOwnDisk  bool           `toml:"trust_own_disk"`
	// Source, if not empty, has the only servers that the mirror talks to.
	Source []URL `toml:"source"`
	// OnSwitch is a shell command; see [hook].
	OnSwitch string `toml:"on_switch"`
	// KeepTags lets readers of tagged versions use this mirror, and a recovery find them there. It is off since
	// tags can double the disk needed for each full rebuild. Turn it on with room to spare. See journal/tags.md.
	KeepTags bool `toml:"keep_tags"`
	host.Ports
	serve.Settings
}

// LoadConfig reads a config file.
func LoadConfig(path string) (Config, error) {
	var c Config
	if err := config.Decode(path, &c); err != nil {
		return Config{}, err
	}
	config.StartFrom(path, &c.Repo, &c.Key, &c.Data, &c.Seed)
	c.ResolvePaths(path)
	c.StartFrom(path)
	return c, nil
}

// Validate checks the settings against each other.
func (c Config) Validate() error {
	switch {
	case c.Repo == "":
		return fail.As(fail.ErrUsage, "give --repo FILE or set SLIPWAY_REPO")
	case c.Data == "":
		return fail.As(fail.ErrUsage, "give --data DIR, the folder for the mirror's copy")
	case c.DiskLimit > 0 && c.DiskLimit < 1e6:
		return fail.As(fail.ErrUsage, "a disk limit of %v holds nothing: give it a unit, as in 600GB", c.DiskLimit)
	case c.UploadLimit > 0 && c.UploadLimit < 1000:
		return fail.As(fail.ErrUsage, "an upload limit of %v serves nobody: give 1kB/s or more, as in 200Mbit", c.UploadLimit)
	case c.Memory > 0 && c.Memory < serve.DefaultMemory:
		return fail.As(fail.ErrUsage, "a mirror needs more memory than %v: give --memory 200MiB or more, as in 4GB", c.Memory)
	case len(c.Source) > 0 && c.Key != "" && !c.Once:
		return fail.As(fail.ErrUsage, "a mirror with --source stays out of the fleet: leave out --key, and unset SLIPWAY_KEY")
	case c.Seed != "" && inside(c.Seed, c.Data):
		return fail.As(fail.ErrUsage, "--data is inside --seed, which is never written to: choose a folder outside it")
	}
	return cmp.Or(quota.CheckLimits(c.MonthlyLimit, c.KeepFree), c.SyncHours.CheckZone(os.Getenv("TZ"), time.Local))
}

// storeMemory is the store's part of the memory, or 0 for its default. More than a GiB gains it nothing.
func (c Config) storeMemory() units.Bytes { return min(c.Memory/25*4, 1<<30) }

// patchMemory is the part for rebuilding xz files: one usual file's, and a quarter of any memory beyond the default.
func (c Config) patchMemory() int64 {
	return delta.UsualSlowMemory + int64(max(c.Memory, serve.DefaultMemory)-serve.DefaultMemory)/4
}

// HeapLimit is the Go runtime's soft limit, which keeps the mirror within its memory.
func (c Config) HeapLimit() int64 { return int64(cmp.Or(c.Memory, serve.DefaultMemory) / 40 * 33) }

// MostCores is how many the mirror's memory is enough for. Each keeps buffers of its own, and
// with too little room left the garbage collector costs more than they gain.
func (c Config) MostCores() int {
	return int(cmp.Or(c.Memory, serve.DefaultMemory) / (serve.DefaultMemory / 16))
}

func (c Config) loadRepo() (config.Repo, error) {
	if err := c.Validate(); err != nil {
		return config.Repo{}, err
	}
	return config.LoadRepo(c.Repo)
}

// inside reports whether path, which need not exist yet, is dir or lies beneath it.
func inside(dir, path string) bool {
	relative, err := filepath.Rel(resolve(dir), resolve(path))
	return err == nil && filepath.IsLocal(relative)
}

// resolve makes path absolute and follows the symlinks in as much of it as exists.
func resolve(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

// URL is a mirror's public address, path prefix included.
type URL string

// Set parses a URL.
func (u *URL) Set(text string) error {
	text = strings.TrimRight(text, "/")
	if err := trust.CheckMirrorURL(text); err != nil {
		return err
	}
	*u = URL(text)
	return nil
}

func (u URL) String() string { return string(u) }

// Type names the flag's argument in help.
func (URL) Type() string { return "URL" }

// UnmarshalText reads what Set does.
func (u *URL) UnmarshalText(text []byte) error { return u.Set(string(text)) }

// relays reports whether the mirror offers to feed others.
func (c Config) relays() bool { return c.Advertise != "" && !c.NoRelay }
