package admin

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

const compliancePoll = 250 * time.Millisecond

// TakeDown withdraws a file's bytes. Asked again about the same version or revision, it returns the same order.
func (a *Admin) TakeDown(ctx context.Context, request control.Takedown) (trust.Order, error) {
	request, err := a.Resolve(ctx, request)
	if err != nil {
		return trust.Order{}, err
	}
	order, err := control.TakeDown.Do(ctx, a.origin, request)
	if err != nil {
		return order, err
	}
	a.noteOrders(ctx, state.OrderedPath{Path: request.Path, File: order.File})
	return order, a.countersign(ctx, checkpoint.OrderSubject(order))
}

// Resolve gives a request the newest version or revision, unless it has one. A call whose
// reply is lost is made again, and by then the path may have a mended file.
func (a *Admin) Resolve(ctx context.Context, request control.Takedown) (control.Takedown, error) {
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return request, err
	}
	switch {
	case request.Confirm != 0, request.Version != 0, request.Stage.Revision != 0:
		return request, nil
	case request.Stage.Name != "":
		stage, err := a.origin.FindStage(ctx, request.Stage.Name)
		request.Stage.Revision, request.Newest = stage.Revision, true
		return request, err
	}
	report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
	request.Version, request.Newest = report.Head, true
	return request, err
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
// touch is still at work or wait has passed. It signs any order that has no warrant.
func (a *Admin) Compliance(ctx context.Context, wait time.Duration) (control.Compliance, error) {
	pending := func(s control.ServerCompliance) bool { return s.State == control.Pending }
	deadline := time.Now().Add(wait)
	for signed := false; ; {
		report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
		if err != nil {
			return report, err
		}
		if !signed {
			if err := a.signOrders(ctx, report); err != nil {
				return report, err
			}
			signed = true
		}
		if !slices.ContainsFunc(report.Servers, pending) || !time.Now().Before(deadline) {
			return report, nil
		}
		delay.For(ctx, compliancePoll)
	}
}
