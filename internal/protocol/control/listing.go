package control

import (
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/origin/fleet"
)

// The actions of a [Listing], in the record.
const (
	Unlisted Action = "unlist"
	Relisted Action = "relist"
)

// A Listing takes mirrors and caches off the signed lists and out of the plans, or lets them back.
type Listing struct {
	Names    []string `json:"names"`
	Unlisted bool     `json:"unlisted,omitempty"`
}

const (
	// SetListing is for the admin and registrars.
	SetListing Call[Listing, None] = "/v1/listing"
	// ReadRecords gives them the fleet's records, contacts included.
	ReadRecords Call[None, fleet.Records] = "/v1/fleet/records"
)

// CheckInCache is [CheckIn] for a cache. It has a path of its own, so that release 0.7.0 can't take one for a mirror.
const CheckInCache Call[fleet.Report, fleet.Advice] = "/v1/cache/check-in"

// FollowList has calls go to the origin's nodes that a mirror list has as URLs, and then to any others in repo.toml.
func (c *Client) FollowList(listed, inRepoFile []string) {
	var addresses []string
	for _, url := range listed {
		addresses = append(addresses, strings.TrimPrefix(url, "http://"))
	}
	for _, address := range inRepoFile {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	c.SetOrigins(addresses)
}
