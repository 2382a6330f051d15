package control

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/store/refs"
)

// The calls behind a backup.
const (
	ReadInventory Call[None, Inventory] = "/v1/backup/inventory"
	// ReadRoots gives the signed roots of up to MaxRoots versions, less those that have expired.
	ReadRoots Call[[]uint64, [][]byte] = "/v1/backup/roots"
	// BackupPrefix is where the TLS port serves the public protocol to a backup.
	BackupPrefix = "/v1/backup/read"

	MaxRoots = 1024
)

// An Inventory is all that the origin has at one moment, but for its signing key.
type Inventory struct {
	KeyLists   [][]byte `json:"key_lists"`
	Checkpoint []byte   `json:"checkpoint"`
	Mirrors    []byte   `json:"mirrors"`
	Versions   []uint64 `json:"versions"` // oldest first
	// Unmirrored is the state that no checkpoint has, and Refs are the trees that it needs.
	Unmirrored json.RawMessage `json:"unmirrored"`
	Refs       []refs.Ref      `json:"refs"`
	// Fleet has the fleet's records. An auditor gets them without the contacts.
	Fleet fleet.Records `json:"fleet,omitempty"`
}

// maxInventory is several times what the most key lists and revisions that an origin may have come to.
const maxInventory = 2 << 30

// Inventory calls [ReadInventory], whose reply may be far larger than any other.
func (c *Client) Inventory(ctx context.Context) (inventory Inventory, _ error) {
	err := c.do(ctx, string(ReadInventory), fromBytes([]byte("{}")), streamedReply(func(body io.Reader) error {
		reply, err := io.ReadAll(io.LimitReader(body, maxInventory))
		if err != nil {
			return &RetryError{Reason: err.Error()}
		}
		return json.Unmarshal(reply, &inventory)
	}))
	return inventory, err
}

// BackupURLs returns where each origin node gives objects to a backup, and the transport that reaches them.
func (c *Client) BackupURLs() (urls []string, transport http.RoundTripper) {
	for _, node := range *c.origins.Load() {
		urls = append(urls, "https://"+config.ControlAddr(node)+BackupPrefix)
	}
	return urls, c.http
}
