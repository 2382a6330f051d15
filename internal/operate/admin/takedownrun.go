package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// RunTakedown gives an order, and then calls report. A run that doesn't get to the end leaves its version or
// revision in a state folder, if there is one. The same command then takes down the same file, or refuses if the path has another.
func (a *Admin) RunTakedown(ctx context.Context, stateDir string, asked control.Takedown, report func(trust.Order) error) error {
	receipt := a.receiptOf(stateDir, asked)
	request, err := a.Resolve(ctx, asked)
	if err != nil {
		return err
	}
	request, resumed, err := receipt.resume(request)
	if err != nil {
		return err
	}
	receipt.save(request)
	order, err := a.TakeDown(ctx, request)
	if err == nil {
		err = report(order)
	}
	refused := order.ID == 0 && ctx.Err() == nil && !errors.Is(err, fail.ErrUnavailable) && !errors.Is(err, fail.ErrUnknownOutcome)
	switch {
	case err == nil, refused && !resumed:
		receipt.remove()
		return err
	case refused && errors.Is(err, fail.ErrConflict):
		return err
	case refused:
		return fmt.Errorf("%w; an unfinished run of this command chose %s, so check what the path has now, and name its version or revision", err, request.Flag())
	}
	return fmt.Errorf("%w; the takedown may be in force, so to try again give %s", err, request.Flag())
}

// A takedownReceipt is the file that has an unfinished command's request, or "" for none.
type takedownReceipt string

func (a *Admin) receiptOf(stateDir string, asked control.Takedown) takedownReceipt {
	if stateDir == "" {
		return ""
	}
	command := object.Sum(fmt.Appendf(nil, "%q %q %q %q", a.repo.RootKey, asked.Path, asked.Stage.Name, asked.Reason))
	return takedownReceipt(filepath.Join(stateDir, "unfinished-takedowns", command.String()+".json"))
}

// resume returns the saved request in place of one for which the admin named no version or revision.
func (file takedownReceipt) resume(asked control.Takedown) (_ control.Takedown, resumed bool, _ error) {
	if file == "" || !asked.Newest {
		return asked, false, nil
	}
	var saved control.Takedown
	switch err := durable.ReadJSON(string(file), &saved); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		return asked, false, nil
	case err != nil:
		return asked, false, fail.As(fail.ErrUsage, "an unfinished run of this command may have chosen another file, so name the version or revision: %w", err)
	}
	saved.StillIn = max(asked.Version, asked.Stage.Revision)
	return saved, true, nil
}

// save only warns of a failure, since a full disk must not keep a bad file in force.
func (file takedownReceipt) save(request control.Takedown) {
	if file == "" {
		return
	}
	err := durable.MkdirAll(filepath.Dir(string(file)), 0o700)
	if err == nil {
		err = durable.WriteJSON(string(file), request)
	}
	if err != nil {
		slog.Warn("the state folder can't be written, so if this is interrupted, run it again with "+request.Flag(), "error", err)
	}
}

func (file takedownReceipt) remove() {
	if file != "" {
		_ = os.Remove(string(file)) // or the next run says that it repeats this one
	}
}
