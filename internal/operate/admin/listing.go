package admin

import (
	"context"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
)

// SetListing unlists or relists mirrors and caches.
func (a *Admin) SetListing(ctx context.Context, listing control.Listing) error {
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return err
	}
	_, err := control.SetListing.Do(ctx, a.origin, listing)
	return err
}

// Records returns what the origin remembers of each mirror and cache, contacts included.
func (a *Admin) Records(ctx context.Context) (fleet.Records, error) {
	return control.ReadRecords.Do(ctx, a.origin, control.None{})
}
