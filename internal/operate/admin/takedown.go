package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

const compliancePoll = 250 * time.Millisecond

// TakeDown withdraws a file's bytes. Asked again about the same version or revision, it returns the same order.
func (a *Admin) TakeDown(ctx context.Context, request control.Takedown) (trust.Order, error) {
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return trust.Order{}, err
	}
	// A call whose reply is lost is made again, and by then the path may have a mended file.
	if request.Stage.Name != "" {
		stage, err := a.origin.FindStage(ctx, request.Stage.Name) // an origin without stages would look in the head instead
		if err != nil {
			return trust.Order{}, err
		}
		request.Stage.Revision = cmp.Or(request.Stage.Revision, stage.Revision)
	} else if request.Version == 0 {
		report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
		if err != nil {
			return trust.Order{}, err
		}
		request.Version = report.Head
	}
	order, err := control.TakeDown.Do(ctx, a.origin, request)
	if err == nil {
		a.noteOrders(ctx)
		err = a.countersign(ctx, checkpoint.OrderSubject(order))
	}
	if !errors.Is(err, fail.ErrUnavailable) && !errors.Is(err, fail.ErrUnknownOutcome) {
		return order, err
	}
	if request.Stage.Name != "" {
		return order, fmt.Errorf("%w; the takedown may be in force, so to try again give --stage %s", err, request.Stage)
	}
	return order, fmt.Errorf("%w; the takedown may be in force, so to try again add --version %d", err, request.Version)
}

// Lift lets an order's bytes be published again.
func (a *Admin) Lift(ctx context.Context, id uint64) error {
	if id == 0 {
		return fail.As(fail.ErrUsage, "takedowns are numbered from 1")
	}
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return err
	}
	_, err := control.LiftTakedown.Do(ctx, a.origin, id)
	if err == nil {
		a.noteOrders(ctx)
	}
	return err
}

// Compliance returns the orders and each server's state, once none that is in
// touch is still at work or wait has passed.
func (a *Admin) Compliance(ctx context.Context, wait time.Duration) (control.Compliance, error) {
	pending := func(s control.ServerCompliance) bool { return s.State == control.Pending }
	deadline := time.Now().Add(wait)
	for {
		report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
		if err != nil {
			return report, err
		}
		if !slices.ContainsFunc(report.Servers, pending) || !time.Now().Before(deadline) {
			return report, nil
		}
		delay.For(ctx, compliancePoll)
	}
}
