package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A sweep is a search of the adopted folder for withheld files. An order gives
// no size by which to skip files, so it can take hours, and runs beside the updates.
type sweep struct {
	serial uint64 // of the orders
	cancel context.CancelFunc
	done   chan error
}

// startSweep begins a sweep for the orders that the trees have obeyed, if one is due.
func (e *Export) startSweep() {
	orders := e.state.Orders
	if e.sweep != nil && e.sweep.serial == orders.Serial {
		return
	}
	e.stopSweep()
	if !e.needsSweep() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	e.sweep = &sweep{orders.Serial, cancel, done}
	go func() { done <- e.sweepAdopted(ctx, orders.Withheld) }()
}

func (e *Export) needsSweep() bool {
	orders := e.state.Orders
	info, _ := os.Lstat(e.path(adoptedName))
	return info != nil && info.IsDir() && orders.Swept != orders.Serial && len(orders.Withheld) > 0
}

func (e *Export) stopSweep() {
	if e.sweep != nil {
		e.sweep.cancel()
		<-e.sweep.done //nolint:errcheck // an unrecorded sweep is made again
		e.sweep = nil
	}
}

// finishSweep records the outcome of the sweep. Unless told to wait, it leaves one that is still running.
func (e *Export) finishSweep(ctx context.Context, wait bool) error {
	running := e.sweep
	if running == nil || (!wait && len(running.done) == 0) {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-running.done:
		running.cancel()
		e.sweep = nil
		if err != nil {
			return err
		}
		return e.change(func(s *state) { s.Orders.Swept = running.serial })
	}
}

// sweepAdopted removes withheld files from the adopted folder. The log doesn't
// describe that, so it reads each file that isn't one with the current tree's.
func (e *Export) sweepAdopted(ctx context.Context, withheld map[object.ID]int64) error {
	adopted := e.path(adoptedName)
	old, err := openCursor(adopted)
	if err != nil {
		return err
	}
	defer old.close()
	current, err := openCursor(e.path(currentName))
	if errors.Is(err, fs.ErrNotExist) {
		current, err = openCursor(e.log.dir) // which shares no file with it
	}
	if err != nil {
		return err
	}
	defer current.close()
	p := purge{withheld: withheld, sums: map[inode]object.ID{}}
	check := func(path string) error {
		file, err := old.at(path)
		if err != nil {
			return err
		}
		if !file.isFile() {
			return nil
		}
		kept, err := current.at(path)
		if err != nil {
			return err
		}
		if kept.inode() == file.inode() {
			return nil
		}
		return p.check(ctx, file)
	}
	var failure error
	for item, err := range walk(adopted) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err == nil && item.Kind == manifest.File {
			err = check(item.Path)
		}
		if err != nil && failure == nil {
			failure = fmt.Errorf("a taken-down file may be left in %s; mend this, or delete that folder: %w", adopted, err)
		}
	}
	e.report(p)
	return failure
}
