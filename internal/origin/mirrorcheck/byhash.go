package mirrorcheck

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// readByHash asks for an object in both ways that Slipway's own client does, whole and in parts.
// A proxy can pass a stock client's requests and still refuse or garble these.
func readByHash(ctx context.Context, mirror *wire.Client, id object.ID) error {
	verify := func(record object.Record) error {
		if record.Codec == object.Missing {
			return fmt.Errorf("%s doesn't give object %s", mirror, id)
		}
		_, err := record.Verify()
		return err
	}
	if err := mirror.Objects(ctx, []object.ID{id}, 0, verify); err != nil {
		return err
	}

	const halves = 2 // a cache that ignores the query gives the same for both
	var joined object.Record
	for half := range halves {
		err := mirror.Parts(ctx, id, object.Span{From: half, To: half + 1, Of: halves}, func(part object.Part) error {
			part.Data = append(joined.Data, part.Data...)
			joined = part.Record
			return nil
		})
		if errors.Is(err, fail.ErrNotFound) {
			return nil // clients then ask for whole objects
		}
		if err != nil {
			return err
		}
	}
	if err := verify(joined); err != nil {
		return fmt.Errorf("%s%s: %w", mirror, wire.PathParts, err)
	}
	return nil
}
