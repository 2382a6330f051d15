package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// This file finds the file that a takedown names.

func (s *adminService) findNamed(ctx context.Context, request control.Takedown) (path string, file manifest.Entry, err error) {
	path = string(request.Path)
	if request.Stage.Name == "" {
		return s.findFile(ctx, path, request.Version)
	}
	file, err = s.publishes.findStagedFile(ctx, request.Stage, path)
	return path, file, err
}

// findFile returns the file that a path leads to in a version, or in the newest, and its real path.
func (s *adminService) findFile(ctx context.Context, path string, version uint64) (resolved string, file manifest.Entry, err error) {
	head := s.replica.head().Version
	version = cmp.Or(version, head)
	if version == 0 || version > head {
		return "", file, fail.As(fail.ErrNotFound, "there is no version %d: the newest is %d", version, head)
	}
	root, release, err := s.replica.store.Acquire(version)
	if _, retained := s.replica.root(version); retained && errors.Is(err, store.ErrNotHeld) {
		err = &control.RetryError{Reason: fmt.Sprint("the leader is still storing version ", version)}
	}
	if err != nil {
		return "", file, err
	}
	defer release()
	resolved, file, err = manifest.Tree{Nodes: commit.Retained(s.replica.store.Nodes()), Root: root.Tree}.Resolve(ctx, path)
	switch {
	case err != nil:
		err = fmt.Errorf("version %d: %w", version, err)
	case file.Kind != manifest.File:
		err = fail.As(fail.ErrUsage, "%q is a folder: take its files down one at a time", path)
	case file.Size == 0:
		err = fail.As(fail.ErrUsage, "%q is empty, so it has no bytes to withdraw: publish its deletion", path)
	}
	return resolved, file, err
}

// refuseChanged refuses to guess whether a command finishes an earlier run, or means the path's new file.
func (s *adminService) refuseChanged(ctx context.Context, request control.Takedown, file manifest.Entry) error {
	newest := request.At(request.StillIn)
	_, now, err := s.findNamed(ctx, newest)
	if errors.Is(err, fail.ErrNotFound) || now.Sum == file.Sum { // with no new file there is only the old one to mean
		return nil
	}
	return cmp.Or(err, fail.As(fail.ErrConflict, "conflict: nothing was taken down, because %q has changed since an unfinished run of this command; "+
		"give %s to finish that, or %s to take down what it has now", request.Path, request.Flag(), newest.Flag()))
}

// findKept finishes a run whose version has expired, if the audit log shows that the path still has its file. Or else it returns expired.
func (s *adminService) findKept(ctx context.Context, request control.Takedown, expired error) (resolved string, file manifest.Entry, err error) {
	resolved, file, err = s.findFile(ctx, string(request.Path), request.StillIn)
	if errors.Is(err, fail.ErrNotFound) || (err == nil && resolved != string(request.Path)) { // the log can't tell where symlinks have led
		err = expired
	}
	if err != nil || s.replica.takedowns().Check(file.Sum) != nil { // to give an order again erases nothing more
		return resolved, file, err
	}
	current := s.replica.record()
	release, err := s.replica.recordRefs.Keep(current.Tree)
	defer release()
	if err != nil {
		return "", file, err
	}
	isOnTheWay := func(changed string) bool { return manifest.Within(resolved, changed) }
	for act, err := range record.BackwardWithPaths(ctx, s.replica.store, current, isOnTheWay) {
		switch {
		case err != nil:
			return "", file, err
		case act.Version != 0 && act.Version <= request.Version:
			return resolved, file, nil
		case act.Action == control.ActsLost, act.Action == control.Recovered, act.PathsUnknown:
			return "", file, expired
		case act.Version == 0:
			continue
		}
		for matters, err := range act.AllPaths {
			if matters || err != nil {
				return "", file, expired
			}
		}
	}
	return "", file, expired
}

// refuseMended refuses a bare path whose file has replaced one that is taken down. Erasing can't be undone,
// and that is just what a command finds when it is run again after the file was mended.
func (s *adminService) refuseMended(ctx context.Context, request control.Takedown, resolved string, file manifest.Entry) error {
	orders := s.replica.takedowns()
	if orders.Check(file.Sum) != nil {
		return nil
	}
	inForce := map[object.ID]uint64{}
	var lastStamp int64
	for _, order := range orders.Orders {
		if !order.Lifted {
			inForce[order.File], lastStamp = order.ID, max(lastStamp, order.Stamp)
		}
	}
	if len(inForce) == 0 {
		return nil
	}
	refuseAny := func(earlier object.ID) error {
		if inForce[earlier] == 0 {
			return ctx.Err()
		}
		return fail.As(fail.ErrConflict, "conflict: nothing was taken down, because takedown %d is in force against what %q had earlier, "+
			"and it may have a mended file now; to take that down too, give %s", inForce[earlier], request.Path, request.Flag())
	}
	_ = s.gateway.findOrderedPaths(ctx) // a damaged audit log must hold up no takedown
	given := view(s.replica, func(current *state.State) object.ID {
		order, found := current.OrderFor(control.Path(resolved))
		if !found { // the admin's notes have a path as it was named
			order, _ = current.OrderFor(request.Path)
		}
		return order.File
	})
	if err := refuseAny(given); err != nil || request.Stage.Name != "" {
		return err
	}
	// These are for a symlink that has been moved, and for the orders whose paths are lost.
	for _, root := range slices.Backward(view(s.replica, (*state.State).Roots)) {
		if root.Stamp > lastStamp {
			continue
		}
		// A version that lacks the path, or has just expired, has no file there.
		_, earlier, _ := manifest.Tree{Nodes: s.replica.store.Nodes(), Root: root.Tree}.Resolve(ctx, string(request.Path))
		if err := refuseAny(earlier.Sum); err != nil {
			return err
		}
	}
	return nil
}
