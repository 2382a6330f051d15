package admin

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// countersign gives the origin this key's warrants, so that no rotation or recovery can undo what they are for.
func (a *Admin) countersign(ctx context.Context, subjects ...object.ID) error {
	for some := range slices.Chunk(subjects, control.MaxWarrants) {
		var warrants []checkpoint.Warrant
		for _, subject := range some {
			warrants = append(warrants, checkpoint.NewWarrant(subject, a.key.Sign))
		}
		switch _, err := control.Countersign.Do(ctx, a.origin, warrants); {
		case errors.Is(err, control.ErrNoSuchCall): // a release before 0.8.0
			return nil
		case errors.Is(err, fail.ErrUsage): // a full checkpoint must not keep a leaked key in force
			slog.Warn("the origin can't keep this key's signature, so make a backup afterwards", "error", err)
		case err != nil:
			return err
		}
	}
	return nil
}

func (a *Admin) signOrders(ctx context.Context, report control.Compliance) error {
	var subjects []object.ID
	for _, order := range report.Orders {
		if _, unsigned := slices.BinarySearch(report.Unsigned, order.ID); unsigned {
			subjects = append(subjects, checkpoint.OrderSubject(order))
		}
	}
	return a.countersign(ctx, subjects...)
}

func revocationsOf(keys []string) (subjects []object.ID) {
	for _, key := range keys {
		subjects = append(subjects, checkpoint.RevocationSubject(checkpoint.HashKey(key)))
	}
	return subjects
}
