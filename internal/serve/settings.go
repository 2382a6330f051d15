package serve

import (
	"fmt"
	"net/netip"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/text/language"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/fleet"
)

// Settings are what an operator may choose about the public port of a mirror or
// an origin node.
type Settings struct {
	// Unpinned keeps machines working whose URLs name no version. It is off by
	// default because their reads can mix versions and go back. Turn it on where a
	// plain mirror is being replaced. See journal/unpinned.md.
	Unpinned []Alias `toml:"unpinned,omitempty"`
	// RedirectByHash makes an unchanged package a hit in a CDN that goes by URL. It is off by default because
	// it adds a request for each file. Turn it on behind such a CDN. See journal/cdn.md.
	RedirectByHash bool `toml:"redirect_by_hash,omitempty"`
	// TrustedProxies are believed about a client's address, as loopback always is.
	TrustedProxies []Network `toml:"trusted_proxy,omitempty"`
	// AccessLog is a file that gets a line for each request, or "-" for standard
	// output. It is off by default because it stores clients' addresses and grows
	// without limit. Turn it on for download counts. See journal/fair-shares.md.
	AccessLog string `toml:"access_log,omitempty"`
	// Name, Sponsor and Contact are shown on the status page, as text. A server with a key tells the origin the last two, and Country.
	Country Country `toml:"country,omitempty"`
	Name    string  `toml:"name,omitempty"`
	Sponsor string  `toml:"sponsor,omitempty"`
	Contact string  `toml:"contact,omitempty"`
}

// ResolvePaths makes relative paths start from a config file's folder.
func (s *Settings) ResolvePaths(configFile string) {
	if s.AccessLog != "" && s.AccessLog != "-" && !filepath.IsAbs(s.AccessLog) {
		s.AccessLog = filepath.Join(filepath.Dir(configFile), s.AccessLog)
	}
}

// Profile returns what a check-in says of the server.
func (s Settings) Profile() fleet.Profile {
	return fleet.Profile{Sponsor: s.Sponsor, Country: string(s.Country), Contact: s.Contact}
}

// Country is a code of ISO 3166, such as NO.
type Country string

// UnmarshalText reads a code, in either case.
func (c *Country) UnmarshalText(text []byte) error {
	region, err := language.ParseRegion(string(text))
	if len(text) > 0 && (err != nil || len(text) != 2 || !region.IsCountry()) {
		return fmt.Errorf("%q is not a country: write its two-letter code, such as NO or BR", text)
	}
	*c = ""
	if len(text) > 0 {
		*c = Country(region.Canonicalize().String())
	}
	return nil
}

// Alias gives a folder of the tree a URL with no version. It is written
// URLPATH=TREEPATH.
type Alias struct {
	urlPath  string // has a slash at each end
	treePath string // has none, and is empty for the top folder
}

// UnmarshalText reads an alias.
func (a *Alias) UnmarshalText(text []byte) error {
	urlPath, treePath, ok := strings.Cut(string(text), "=")
	if !ok || !strings.HasPrefix(urlPath, "/") {
		return fmt.Errorf("%q is not URLPATH=TREEPATH: write it like /debian=apt, or /debian=/ for the whole tree", text)
	}
	urlPath = strings.TrimSuffix(path.Clean(urlPath), "/") + "/"
	if rt, _ := findRoute(handlers{}.routes(), urlPath+"file"); rt != &noRoute {
		return fmt.Errorf("%s is part of the HTTP API: choose another URL path", rt.path)
	}
	treePath = strings.Trim(treePath, "/")
	if treePath != "" {
		if err := manifest.CheckPath(treePath); err != nil {
			return fmt.Errorf("%q: %w", text, err)
		}
	}
	*a = Alias{urlPath, treePath}
	return nil
}

// MarshalText writes what UnmarshalText reads.
func (a Alias) MarshalText() ([]byte, error) { return []byte(a.urlPath + "=" + a.treePath), nil }

// Network is one IP address or a range of them, written like 10.0.0.0/8.
type Network struct{ netip.Prefix }

// UnmarshalText reads a network.
func (n *Network) UnmarshalText(text []byte) error {
	if address, err := netip.ParseAddr(string(text)); err == nil {
		n.Prefix = netip.PrefixFrom(address, address.BitLen())
		return nil
	}
	prefix, err := netip.ParsePrefix(string(text))
	if err != nil {
		return fmt.Errorf("%q is not an IP address or a range: write it like 192.0.2.7 or 10.0.0.0/8", text)
	}
	n.Prefix = prefix
	return nil
}
