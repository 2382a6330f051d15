package redirector

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/host"
)

// DefaultSize is that of the cache.
const DefaultSize units.Bytes = 2_000_000_000

const (
	shortestSecret, longestSecret, mostSecrets = 16, 4096, 2
	// noSecret stands in the file for that of a peer which has none yet.
	noSecret = "none"
)

// Settings are what an operator chooses, in flags or in a config file. docs/redirector.md explains them.
type Settings struct {
	Repo  string `toml:"repo"`
	State string `toml:"state"`
	// Key, if set, has it check in, so that a takedown's report counts it.
	Key string `toml:"key"`
	host.Ports
	// Paths, if any, are patterns in gitignore's syntax of the only files that it answers for.
	Paths []string `toml:"path"`
	Peers []string `toml:"peer"`
	// PeerSecret is a file that all the peers have.
	PeerSecret string `toml:"peer_secret"`
	// Data and Size place the cache.
	Data string      `toml:"data"`
	Size units.Bytes `toml:"size"`
	// KeepFree is how much of Data's file system to leave to others.
	KeepFree units.Bytes `toml:"keep_free"`
	// GeoIP is a database of countries in MaxMind's format.
	GeoIP     string `toml:"geoip"`
	HTTPSOnly bool   `toml:"https_only"`

	TrustedProxies []serve.Network `toml:"trusted_proxy"`
	AccessLog      string          `toml:"access_log"`
}

// Config describes a redirector. Repository and Listen are required.
type Config struct {
	Settings
	Repository config.Repo
	// HTTPClient reaches the repository's servers, and PeerClient the other redirectors.
	HTTPClient, PeerClient *http.Client
	Logger                 *slog.Logger
}

// LoadSettings reads a config file. Its relative paths start from its folder.
func LoadSettings(file string) (s Settings, _ error) {
	if err := config.Decode(file, &s); err != nil {
		return s, err
	}
	for _, path := range []*string{&s.Repo, &s.State, &s.Data, &s.GeoIP, &s.PeerSecret, &s.AccessLog} {
		if *path != "" && *path != "-" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(file), *path)
		}
	}
	s.StartFrom(file)
	return s, nil
}

// peerSecrets checks the peers' URLs, and reads any secrets. With several, the peers can change to another one at a time.
func (s Settings) peerSecrets() (secrets [][]byte, _ error) {
	const makeOne = "make a file with \"openssl rand -hex 32\", and give every redirector a copy"
	for _, peer := range s.Peers {
		if err := trust.CheckURL(peer); err != nil {
			return nil, fail.As(fail.ErrUsage, "--peer: %w", err)
		}
		if s.PeerSecret == "" && serverset.IsPlain(peer) && !isPrivate(peer) {
			return nil, fail.As(fail.ErrUsage, "--peer %s: anyone on the way could answer for it. Use https://, or --peer-secret FILE: %s. "+
				"While any peer runs without one, add the line %q to it", peer, makeOne, noSecret)
		}
	}
	if s.PeerSecret == "" {
		return nil, nil
	}
	file, err := os.Open(s.PeerSecret)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "--peer-secret: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, longestSecret+1))
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "--peer-secret: %w", err)
	}
	secrets = bytes.Fields(bytes.TrimPrefix(text, []byte("\uFEFF")))
	sound := len(secrets) > 0 && len(secrets) <= mostSecrets && len(text) <= longestSecret
	for i, secret := range secrets {
		if string(secret) == noSecret {
			secrets[i] = nil
		} else if len(secret) < shortestSecret {
			sound = false
		}
	}
	if !sound {
		return nil, fail.As(fail.ErrUsage, "--peer-secret %s must have one or two lines, each a word of %d characters or more: %s", s.PeerSecret, shortestSecret, makeOne)
	}
	return secrets, nil
}

// isPrivate reports whether a URL has an address that no other network routes, and no name that DNS could be made to lie about.
func isPrivate(peer string) bool {
	u, _ := url.Parse(peer) // it has been checked
	address, _ := netip.ParseAddr(u.Hostname())
	return address.IsLoopback() || address.IsPrivate() || u.Hostname() == "localhost"
}

// pathRules returns nil if there are no Paths.
func (s Settings) pathRules() (*pathlist.Rules, error) {
	if len(s.Paths) == 0 {
		return nil, nil
	}
	rules, err := pathlist.NewRules(s.Paths)
	if err != nil {
		return nil, fail.As(fail.ErrUsage, "%s", strings.Replace(err.Error(), "--exclude", "--path", 1))
	}
	return rules.CommandLine(), nil
}
