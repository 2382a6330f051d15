package admin

import (
	"context"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/writeonce"
)

// DeclareImmutable adds patterns of the paths that never get other bytes.
func (a *Admin) DeclareImmutable(ctx context.Context, patterns []string) error {
	if _, err := writeonce.Compile(patterns); err != nil {
		return err
	}
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return err
	}
	_, err := control.DeclareImmutable.Do(ctx, a.origin, patterns)
	return err
}
