package recovery

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
)

func (r *run) recordFile(other plan.OtherRecord) string {
	return filepath.Join(r.DataDir, fmt.Sprintf("dropped-%d-%.8s.acts", other.Head.Number, other.Head.Root))
}

func writeRecord(ctx context.Context, trees *salvage, acts state.Record, name string) error {
	var text bytes.Buffer
	if err := record.WriteAll(ctx, &text, trees.store, acts); err != nil {
		return err
	}
	return durable.WriteFile(name, text.Bytes(), 0o600)
}
