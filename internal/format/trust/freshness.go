package trust

import (
	"errors"
	"fmt"
	"hash/fnv"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// Heartbeat says that at Time a quorum of the origin agreed that Version was
// the newest. Roots never go stale; heartbeats do.
type Heartbeat struct {
	Repository string
	Version    uint64 // 0 before the first publish
	KeySeq     uint64 // the newest key list
	Time       time.Time
}

// Validate reports why the heartbeat could not be signed.
func (h Heartbeat) Validate() error {
	return checkLength("the repository's name", h.Repository, MaxName)
}

func (*Heartbeat) kind() kind { return kind{"heartbeat", MaxHeartbeatNote} }

func (h *Heartbeat) fields(c *codec) {
	c.line("repository", &h.Repository)
	c.line("version", &h.Version)
	c.line("keys", &h.KeySeq)
	c.line("time", &h.Time)
}

// MirrorList names the servers that the origin offers to readers.
type MirrorList struct {
	Repository string
	// Time orders a key's lists. Each is dated after the last, even if that is ahead of the clock.
	Time    time.Time
	Origins []string // URLs
	Mirrors []Mirror
}

// OriginsSum tells two sets of origin nodes apart in a few bytes. It is never 0.
func (l MirrorList) OriginsSum() uint64 {
	sum := fnv.New32a()
	fmt.Fprint(sum, slices.Sorted(slices.Values(l.Origins)))
	return uint64(sum.Sum32()) + 1
}

// Mirror is one entry of a [MirrorList].
type Mirror struct {
	Name   string
	URL    string
	Uplink units.Rate // zero when not yet measured
	Relay  bool       // it feeds other mirrors
	Fresh  bool       // it was keeping up when the list was made
}

// Validate reports why the list could not be signed.
func (l MirrorList) Validate() error {
	for _, origin := range l.Origins {
		if err := CheckURL(origin); err != nil {
			return err
		}
	}
	for _, m := range l.Mirrors {
		if err := errors.Join(checkLength("a mirror's name", m.Name, MaxName), CheckURL(m.URL)); err != nil {
			return err
		}
	}
	return checkLength("the repository's name", l.Repository, MaxName)
}

func (*MirrorList) kind() kind { return kind{"mirrors", MaxMirrorsNote} }

func (l *MirrorList) fields(c *codec) {
	c.line("repository", &l.Repository)
	c.line("time", &l.Time)
	lines(c, "origin", &l.Origins, func(u *string) []any { return []any{u} })
	lines(c, "mirror", &l.Mirrors, func(m *Mirror) []any {
		return []any{&m.Name, &m.URL, (*uint64)(&m.Uplink), &m.Relay, &m.Fresh}
	})
}

// CheckURL reports whether a server's address may stand in a [MirrorList].
// Such addresses end up in package managers' config files, so they hold only
// characters that mean nothing there.
func CheckURL(address string) error {
	if err := checkLength("a server's URL", address, MaxURL); err != nil {
		return err
	}
	if strings.ContainsAny(address, "@?") { // so it isn't quoted, since it may hold a secret
		return errors.New("one with a user or a query is not a plain URL like https://HOST[:PORT][/PATH]")
	}
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~:/[]%+"
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" || strings.Trim(address, allowed) != "" {
		return fmt.Errorf("%q is not a plain URL like https://HOST[:PORT][/PATH]", address)
	}
	return nil
}

var versionInURL = regexp.MustCompile(`/v/[0-9]+(/|$)`)

// CheckMirrorURL is [CheckURL] for an address that is yet to be listed. Release 0.4.0
// takes a /v/N in it for the version to which a package manager's list is pinned.
func CheckMirrorURL(address string) error {
	if versionInURL.MatchString(address) {
		return fmt.Errorf("%q has /v/N in its path, where clients expect a version", address)
	}
	return CheckURL(address)
}

// InFuture reports whether a note's time is ahead by more than sound clocks differ.
func InFuture(signed time.Time) bool { return time.Until(signed) > time.Minute }

// Supersedes reports whether a heartbeat signed at one time should replace one
// signed at held. One from the future gives way to any other, or an origin
// whose clock once jumped ahead would look frozen until that day came.
func Supersedes(signed, held time.Time) bool {
	if InFuture(held) {
		return !signed.Equal(held)
	}
	return signed.After(held)
}
