package export

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// listenEvery is how often a server is asked for orders during long work.
const listenEvery = 5 * time.Second

var errNewOrders = errors.New("there are new takedown orders")

// obeyed is what an export has done about takedown orders.
type obeyed struct {
	Serial uint64 `json:"serial"`
	// Withheld has the files that no tree holds, though the log lists them, each with its order's stamp.
	Withheld map[object.ID]int64 `json:"withheld,omitempty"`
	// Recheck means that the log has gained one of them since, which may be because of a lift.
	Recheck bool `json:"recheck,omitempty"`
	// Restore has those that were withheld and no longer are, until the log lists them again.
	Restore []object.ID `json:"restore,omitempty"`
	// Swept is the serial of the orders that the adopted folder has been searched for.
	Swept uint64 `json:"swept,omitempty"`
}

func (o obeyed) withholds(entry manifest.Entry) bool {
	_, withheld := o.Withheld[entry.Sum]
	return withheld && entry.Kind == manifest.File
}

func (o obeyed) publishesAnew(entry manifest.Entry) bool {
	return o.withholds(entry) && entry.Stamp > o.Withheld[entry.Sum]
}

// comply removes from every tree each file that the orders withdraw. As on a server,
// that goes for a lifted order too, until the bytes are published anew.
func (e *Export) comply(ctx context.Context, orders trust.Takedowns) error {
	if err := e.emptyTrash(); err != nil {
		return err
	}
	last := e.state.Orders
	if orders.Serial < last.Serial || (orders.Serial == last.Serial && !last.Recheck) {
		return nil
	}
	latest := map[object.ID]trust.Order{}
	next := obeyed{Serial: orders.Serial, Withheld: map[object.ID]int64{}, Swept: last.Swept}
	for _, order := range orders.Orders {
		latest[order.File] = order
		next.Withheld[order.File] = order.Stamp
		if _, withheld := last.Withheld[order.File]; order.Restored() && (e.restored[order.ID] || (!withheld && last.Serial > 0)) {
			delete(next.Withheld, order.File)
		}
	}
	var suspects []*tenure
	open := map[string]*tenure{}
	err := e.log.scan(0, e.state.Head.Seq, func(l logged) error {
		if earlier := open[l.Path]; earlier != nil {
			earlier.until = l.seq
			delete(open, l.Path)
		}
		if order, named := latest[l.Sum]; named && l.Kind == manifest.File {
			open[l.Path] = &tenure{logged: l}
			suspects = append(suspects, open[l.Path])
			if order.Lifted && l.Stamp > order.Stamp {
				delete(next.Withheld, l.Sum)
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	suspects = slices.DeleteFunc(suspects, func(file *tenure) bool { return !next.withholds(file.Entry) })
	p := purge{withheld: next.Withheld, sums: map[inode]object.ID{}}
	for _, t := range slices.Backward(e.trees) {
		err = errors.Join(err, p.fromTree(ctx, t, e.pathOf(t), suspects))
	}
	e.report(p)
	if err != nil {
		return err
	}
	next.Restore = slices.DeleteFunc(slices.AppendSeq(slices.Clone(last.Restore), maps.Keys(last.Withheld)), func(sum object.ID) bool {
		_, still := next.Withheld[sum]
		return still
	})
	err = e.change(func(s *state) { s.Orders = next })
	e.state.Orders = next // for the sweep, even on a full disk
	return err
}

// findRestored notes the withheld files that the servers give again, for the next comply.
func (e *Export) findRestored(ctx context.Context, s *session.Session, orders trust.Takedowns) {
	ctx, cancel := context.WithTimeout(ctx, listenEvery)
	defer cancel()
	e.restored = map[uint64]bool{}
	for _, order := range orders.Orders {
		if _, withheld := e.state.Orders.Withheld[order.File]; !withheld || !order.Restored() || orders.Check(order.File) != nil {
			continue
		}
		if s.Fetch(ctx, fetch.Unsized(order.Objects...), func(object.Object) error { return nil }) == nil {
			e.restored[order.ID] = true
			e.state.Orders.Recheck = true
		}
	}
}

func (e *Export) report(p purge) {
	if p.removed.count > 0 {
		e.logger.Warn("removed files that have been taken down", "links", p.removed.count, "first", slices.Compact(p.removed.first))
	}
}

// A tenure is a file's time at a path, until the log's next entry for that path. until is 0 if there is none.
type tenure struct {
	logged
	until uint64
}

// covers reports whether the log proves that a tree has no other file at the path.
func (f *tenure) covers(t tree) bool {
	return f.seq <= t.seq && (f.until == 0 || (t.role != work && t.seq < f.until))
}

// A purge removes withheld files. It goes by the log, since a copy may be damaged, and by their bytes where that can't tell.
type purge struct {
	withheld map[object.ID]int64
	sums     map[inode]object.ID // of the files with several links that it has read
	removed  examples
}

func (p *purge) fromTree(ctx context.Context, t tree, dir string, suspects []*tenure) (failures error) {
	tree, err := openCursor(dir)
	if err != nil {
		return err
	}
	defer tree.close()
	for _, file := range suspects {
		here, err := tree.at(file.Path)
		if err == nil && here.isFile() && file.covers(t) {
			err = p.remove(here)
		} else if err == nil && here.hasSize(file.Entry) && !here.isClosed() {
			err = p.check(ctx, here)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// isClosed reports whether the scrub has made a file unreadable, to readers and to an export that isn't root's.
func (p *place) isClosed() bool { return p.stat.Mode&0o777 == 0 }

// check removes a file durably, if it is withheld.
func (p *purge) check(ctx context.Context, file *place) (err error) {
	sum, known := p.sums[file.inode()]
	if !known {
		if sum, err = file.sum(ctx); err != nil {
			return err
		}
	}
	if file.stat.Nlink > 1 {
		p.sums[file.inode()] = sum
	}
	if _, withheld := p.withheld[sum]; !withheld {
		return nil
	}
	return p.remove(file)
}

func (p *purge) remove(file *place) error {
	if err := file.clear(); err != nil {
		return err
	}
	p.removed.add(file.path)
	return file.failure("sync the folder of", unix.Fsync(file.dirfd))
}

// untilNewOrders runs long work, and ends it with errNewOrders if there are orders after a serial.
func (e *Export) untilNewOrders(ctx context.Context, serial uint64, work func(context.Context) error) error {
	working, stop := context.WithCancel(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		for delay.For(working, listenEvery) {
			if e.reader.AskForTakedowns(working).Serial > serial {
				stop()
			}
		}
	})
	err := work(working)
	stop()
	listening.Wait()
	if e.reader.Takedowns(ctx).Serial > serial { // even after a failure, whose retry may be minutes away
		return errNewOrders
	}
	return err
}
