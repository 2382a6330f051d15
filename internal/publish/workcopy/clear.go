package workcopy

import (
	"context"
	"errors"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
)

// clearWay does the steps that need no download, and the removals of the rest.
func (w writer) clearWay(ctx context.Context, root *folder, steps, results *Edits) error {
	var leaves, emptying, emptied []Edit // a directory goes after what it holds
	leave := func(next string) {
		for last := len(emptying) - 1; last >= 0 && !manifest.Within(next, emptying[last].Path); last-- {
			emptied = append(emptied, emptying[last])
			emptying = emptying[:last]
		}
	}
	flush := func() error {
		removals, running := errgroup.WithContext(ctx)
		for run := range slices.Chunk(leaves, batchSize) {
			removals.Go(func() error { return w.removeAll(running, root, run) })
		}
		err := removals.Wait()
		if err == nil {
			err = w.removeAll(ctx, root, emptied)
		}
		leaves = leaves[:0]
		emptied = emptied[:0]
		return err
	}
	window := Workers() * batchSize
	for step, err := range steps.all {
		err = errors.Join(err, ctx.Err())
		if err == nil && !step.downloads() {
			err = results.add(step)
		}
		leave(step.Path)
		switch {
		case err != nil || !step.clears():
		case step.Old.Kind == manifest.Dir:
			emptying = append(emptying, step)
		default:
			leaves = append(leaves, step)
		}
		if err != nil {
			return err
		}
		if len(leaves)+len(emptied) >= window {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	leave("")
	return flush()
}

// removeAll does removals in order. Neighbours share their open directory.
func (w writer) removeAll(ctx context.Context, root *folder, steps []Edit) error {
	dir := root.retain()
	defer func() { dir.release() }()
	for _, step := range steps {
		if parent, _ := path.Split(step.Path); parent != dir.path+"/" {
			next, err := root.parentOf(step.Path)
			if err != nil {
				return err
			}
			dir.release()
			dir = next
		}
		if err := errors.Join(ctx.Err(), w.remove(ctx, dir, path.Base(step.Path), step)); err != nil {
			return err
		}
	}
	return nil
}

func (w writer) remove(ctx context.Context, dir *folder, name string, step Edit) error {
	err := w.checkUnedited(ctx, dir, name, step)
	if err != nil {
		return err
	}
	flags := 0
	if step.Old.Kind == manifest.Dir {
		flags = unix.AT_REMOVEDIR
	}
	err = w.log.take(logEntry{logRemoved, dir.identity(name), step.Path}, func() error { return unix.Unlinkat(dir.fd, name, flags) })
	stays := errors.Is(err, unix.ENOTEMPTY) && step.New.Kind == manifest.Absent // for the local files in it
	if err != nil && !stays {
		return dir.errorf(name, "cannot be removed: %v", err)
	}
	return nil
}
