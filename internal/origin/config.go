package origin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// ConfigFormat is the version of the config file.
	ConfigFormat = 1
	// MinRetention is the shortest retention, which only tests will want.
	MinRetention = time.Second
)

// Config is the content of one node's origin-N.toml. It holds secrets.
type Config struct {
	Format      int            `toml:"format"`
	ID          uint64         `toml:"id" comment:"Which of the members this node is."`
	Cluster     string         `toml:"cluster" comment:"Nodes ignore peers and disks of other clusters. Recovery starts a new one."`
	Retention   units.Duration `toml:"retention" comment:"How long new versions stay readable once superseded. Keep it equal on all nodes."`
	UploadLimit units.Rate     `toml:"upload_limit,omitempty" comment:"The most to send to readers and mirrors. The rest of the link is left to the other nodes."`
	// TrustOwnDisk spares a one-node origin the wait for its mirrors or a vouch after a reboot. It is off because
	// a node on a snapshot then gives out numbers again. It suits trials, such as "up": see journal/old-disks.md.
	TrustOwnDisk bool   `toml:"trust_own_disk,omitempty" comment:"A one-node origin goes on unchecked after a reboot. On an old snapshot it then loses publishes."`
	Advertise    string `toml:"advertise,omitempty" comment:"The URL that readers use for this node, if it is behind a proxy or a CDN."`
	serve.Settings
	OnlineKey  string           `toml:"online_key,omitempty" comment:"Secret. The first online key, read only when the cluster is founded."`
	Credential string           `toml:"credential,multiline" comment:"Secret. What this node shows on its TLS port."`
	Members    []control.Member `toml:"member" comment:"The nodes to contact when the disk is empty. Otherwise the log says who they are."`
	Repo       config.Repo      `toml:"repo"`
}

// LoadConfig reads and checks a node's config file.
func LoadConfig(path string) (Config, error) {
	var c Config
	if err := config.Decode(path, &c); err != nil {
		return Config{}, err
	}
	if err := c.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	c.ResolvePaths(path)
	return c, nil
}

// Save writes the config durably, for its owner's eyes only.
func (c Config) Save(path string) error {
	text, err := toml.Marshal(c)
	if err := errors.Join(err, config.CheckIsFile(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// Validate refuses a config that no node could run with.
func (c Config) Validate() error {
	switch {
	case c.Format != ConfigFormat:
		return fail.As(fail.ErrUsage, "format is %d; this program reads an origin node's config of format %d", c.Format, ConfigFormat)
	case time.Duration(c.Retention) < MinRetention:
		return fail.As(fail.ErrUsage, "retention must be at least %v", MinRetention)
	case c.Cluster == "" || c.Address() == "":
		return fail.As(fail.ErrUsage, "cluster must be set, and one member must have the id %d", c.ID)
	}
	for i, m := range c.Members {
		if err := checkMember(m, c.Members[:i]); err != nil {
			return err
		}
	}
	return c.Repo.Validate()
}

// checkMember refuses a member that could not run beside the others.
func checkMember(m control.Member, others []control.Member) error {
	if err := config.CheckAddr(m.Address); err != nil {
		return err
	}
	for _, other := range others {
		if other.ID == m.ID || other.Address == m.Address {
			return fail.As(fail.ErrUsage, "%s is a member already", other.Address)
		}
		if config.ControlAddr(other.Address) == m.Address || other.Address == config.ControlAddr(m.Address) {
			return fail.As(fail.ErrUsage, "%s and %s overlap: each node uses its port and the next", other.Address, m.Address)
		}
	}
	return nil
}

// Address returns this node's public HOST:PORT.
func (c Config) Address() string {
	if i := slices.IndexFunc(c.Members, func(m control.Member) bool { return m.ID == c.ID }); i >= 0 {
		return c.Members[i].Address
	}
	return ""
}

// NodeName is the name on the credential of the member with this id.
func NodeName(id uint64) string { return strconv.FormatUint(id, 10) }
