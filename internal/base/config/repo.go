package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
)

const repoFormat = 1

// Repo is the content of repo.toml, the public file that says where a
// repository's origin is and what to trust.
type Repo struct {
	Name       string   `toml:"name"`
	Origins    []string `toml:"origins" comment:"Public reads are on each HOST:PORT; publishers and admins use PORT+1."`
	PublicURLs []string `toml:"origin_urls,omitempty" comment:"Where readers reach the origin's nodes, in place of http://HOST:PORT."`
	Mirrors    []string `toml:"mirrors,multiline,omitempty" comment:"Where a new client starts, also while the origin is down. Update it with: slipway repo refresh"`
	RootKey    string   `toml:"root_key" comment:"The public half of the offline key, from which all trust in content follows."`
	KeyList    string   `toml:"key_list,multiline" comment:"The first list of online keys. Later ones are fetched."`
	Authority  string   `toml:"authority,multiline" comment:"The certificate that origin nodes' and users' credentials are issued under."`
}

type repoFile struct {
	Format int `toml:"format"`
	Repo
}

// LoadRepo reads and checks a repo.toml.
func LoadRepo(path string) (Repo, error) {
	var file repoFile
	err := Decode(path, &file)
	if file.Format > repoFormat { // explains any unknown setting
		return Repo{}, fail.As(fail.ErrUsage, "%s has format %d; this program reads format %d", path, file.Format, repoFormat)
	}
	if err != nil {
		return Repo{}, err
	}
	if file.Format != repoFormat {
		return Repo{}, fail.As(fail.ErrUsage, `%s is not a repo.toml: it lacks the line "format = %d"`, path, repoFormat)
	}
	if err := file.Validate(); err != nil {
		return Repo{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Repo, nil
}

// Marshal returns the text of the repo.toml.
func (r Repo) Marshal() ([]byte, error) {
	if err := r.Validate(); err != nil {
		return nil, err
	}
	return toml.Marshal(repoFile{repoFormat, r})
}

// Save writes the repo.toml durably.
func (r Repo) Save(path string) error {
	text, err := r.Marshal()
	if err := errors.Join(err, CheckIsFile(path)); err != nil {
		return err
	}
	return durable.WriteFile(LinkTarget(path), text, 0o644)
}

// LinkTarget returns the file to write in order to change what path holds: a
// symlink's target, since replacing the link would leave that as it was.
func LinkTarget(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	}
	return path // it is new
}

// Validate checks the addresses, and that the root key signed the key list.
func (r Repo) Validate() error {
	if r.Name == "" || len(r.Origins) == 0 || r.RootKey == "" || r.KeyList == "" {
		return fail.As(fail.ErrUsage, "name, origins, root_key and key_list must all be set")
	}
	for _, origin := range r.Origins {
		if err := CheckAddr(origin); err != nil {
			return fmt.Errorf("origins: %w", err)
		}
	}
	for _, url := range r.PublicURLs {
		if err := trust.CheckURL(url); err != nil {
			return fail.As(fail.ErrUsage, "origin_urls: %w", err)
		}
	}
	for _, url := range r.Mirrors {
		if err := trust.CheckURL(url); err != nil {
			return fail.As(fail.ErrUsage, "mirrors: %w", err)
		}
	}
	_, err := r.Chain()
	return err
}

// Chain returns the repository's chain of keys, as far as the first list.
func (r Repo) Chain() (*trust.Chain, error) {
	chain, err := trust.NewChain(r.Name, r.RootKey)
	if err != nil {
		return nil, err
	}
	return chain.Extend([]byte(r.KeyList))
}

// OriginURLs returns the base URL of each origin node's public reader.
func (r Repo) OriginURLs() []string {
	var urls []string
	if len(r.PublicURLs) > 0 {
		for _, url := range r.PublicURLs {
			urls = append(urls, strings.TrimRight(url, "/"))
		}
		return urls
	}
	for _, origin := range r.Origins {
		urls = append(urls, "http://"+origin)
	}
	return urls
}

// CheckAddr reports whether hostport can be an origin node's address.
func CheckAddr(hostport string) error {
	host, port, err := net.SplitHostPort(hostport)
	if err != nil || host == "" || strings.Contains(hostport, "/") || trust.CheckURL("http://"+hostport) != nil {
		return fail.As(fail.ErrUsage, "%q is not an address like HOST:PORT", hostport)
	}
	if n, err := strconv.Atoi(port); err != nil || n < 1 || n >= math.MaxUint16 {
		return fail.As(fail.ErrUsage, "%q needs a port from 1 to 65534: a node uses the next one too", hostport)
	}
	return nil
}

// ControlAddr returns the address of a node's TLS port, the one after its
// public port. An address with no numeric port comes back as it is, for the
// dialler or listener to refuse.
func ControlAddr(hostport string) string {
	host, port, _ := net.SplitHostPort(hostport)
	n, err := strconv.Atoi(port)
	if err != nil {
		return hostport
	}
	return net.JoinHostPort(host, strconv.Itoa(n+1))
}
