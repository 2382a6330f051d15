package control

import (
	"context"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
)

const (
	// AddGrant2 is the same as [AddGrant], but no release that has it would pass over a key's limits.
	AddGrant2 Call[NewGrant, None] = "/v1/grant2"
	// ReadExpired gives a name's keys that have expired, and have not been revoked.
	ReadExpired Call[string, []string] = "/v1/grants/expired"
)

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
	// Cache says that a cache last checked in with this mirror's key, and Unlisted that it is to get no readers or followers. The origin sets them.
	Cache    bool `json:"cache,omitempty"`
	Unlisted bool `json:"unlisted,omitempty"`
}

// A NewGrant asks for one.
type NewGrant struct {
	Grant
	// Seen, if set, is a ticket's Lapses. A delayed copy of the call then revives no key that has expired and been forgotten.
	Seen *uint64 `json:"seen,omitempty"`
}

// AddGrant makes such a call.
func (c *Client) AddGrant(ctx context.Context, g Grant) error {
	call := func(ticket *Ticket) error {
		request := NewGrant{Grant: g}
		if ticket != nil {
			request.Seen = &ticket.Lapses
		}
		_, err := AddGrant2.Do(ctx, c, request)
		return err
	}
	if g.TTL == 0 { // so it is never forgotten
		return call(nil)
	}
	return c.withTicket(ctx, call)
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
