package control

import (
	"errors"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
)

const (
	// AddLimitedGrant is [AddGrant] for one that [Grant.IsLimited]. Release 0.5.0 would pass over the limits, and lacks this call.
	AddLimitedGrant Call[Grant, None] = "/v1/grant2"
	// ReadExpired gives a name's keys that have expired, and have not been revoked.
	ReadExpired Call[string, []string] = "/v1/grants/expired"
)

// ErrLimitsTooEarly refuses a grant that [Grant.IsLimited].
var ErrLimitsTooEarly = errors.New("--ttl, --add-only, registrars and auditors need every origin node to run release 0.6.0 or later")

// A Grant lets one key act in a role.
type Grant struct {
	Name     string          `json:"name"`
	Role     credential.Role `json:"role"`
	Key      string          `json:"key"`
	Prefixes []Path          `json:"prefixes,omitempty"` // none: the whole tree
	AddOnly  bool            `json:"add_only,omitempty"`
	// TTL is how many seconds the key lasts, or 0 for ever. The origin works out Expires from it.
	TTL     uint32    `json:"ttl_seconds,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	// Maker is the key of the publisher that granted a job's key. The origin sets it.
	Maker string `json:"maker,omitempty"`
}

// IsLimited reports whether a grant has a limit or a role that release 0.5.0 doesn't know.
func (g Grant) IsLimited() bool {
	return g.AddOnly || g.TTL != 0 || (g.Role != credential.Publisher && g.Role != credential.Mirror)
}

// Lifetime is TTL as a duration.
func (g Grant) Lifetime() time.Duration { return time.Duration(g.TTL) * time.Second }

// IsDue reports whether a clock shows that the key should have expired.
func (g Grant) IsDue(now time.Time) bool { return g.TTL != 0 && !now.Before(g.Expires) }

// Limits describes those besides its prefixes, or is empty.
func (g Grant) Limits() string {
	var limits []string
	if g.AddOnly {
		limits = append(limits, "add-only")
	}
	if g.TTL != 0 {
		limits = append(limits, "until "+g.Expires.UTC().Format(time.RFC3339))
	}
	return strings.Join(limits, ", ")
}
