package admin

import (
	"context"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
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
	if _, err := control.DeclareImmutable.Do(ctx, a.origin, patterns); err != nil {
		return err
	}
	var subjects []object.ID
	for _, pattern := range patterns {
		subjects = append(subjects, checkpoint.PatternSubject(pattern))
	}
	return a.countersign(ctx, subjects...)
}
