package consensus

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/store/disk"
)

// host does a replica's slow work, each piece on a goroutine of its own, so
// that none of it delays a heartbeat.
type host struct {
	node    *Node
	machine StateMachine
}

func (h host) run(work func() error, done func(error)) {
	h.node.workers.Go(func() {
		err := work()
		h.node.do(func(*replica.Replica) { done(err) })
	})
}

func (h host) Send(to Member, e replica.Envelope) { h.node.send(to, e) }

func (h host) Save(w replica.Write, done func(error)) {
	h.run(func() error {
		err := h.save(w)
		if disk.IsFull(err) {
			return fail.As(replica.ErrFull, "%w", err)
		}
		return err
	}, done)
}

func (h host) save(w replica.Write) error {
	if !w.Marked {
		return h.node.log.write(w)
	}
	h.node.log.adoptFolder(h.node.mark.place)
	if err := h.node.mark.set(w.MarkBefore()); err != nil {
		return err
	}
	if err := h.node.log.write(w); err != nil {
		return err
	}
	return h.node.mark.set(w.MarkAfter())
}

func (h host) VoidMark(lineage replica.Lineage) {
	h.node.workers.Go(func() {
		err := h.node.mark.void(lineage)
		h.node.logger.Warn("this node has missed over a minute, as one that is resumed from a snapshot does; catching up before voting or answering")
		if err != nil {
			h.node.logger.Warn("can't erase the mark", "error", err)
		}
	})
}

func (h host) Apply(index uint64, data []byte, done func(any, error)) {
	var result any
	h.run(func() (err error) {
		result, err = h.machine.Apply(index, data)
		return err
	}, func(err error) { done(result, err) })
}

func (h host) Snapshot(done func([]byte, error)) {
	var state []byte
	h.run(func() (err error) {
		state, err = h.machine.Snapshot()
		return err
	}, func(err error) { done(state, err) })
}

func (h host) Restore(index uint64, state []byte, done func(error)) {
	h.run(func() error { return h.machine.Restore(index, state) }, done)
}

func (h host) Fetch(f replica.Fetch, done func(error)) func() {
	ctx, cancel := context.WithCancel(h.node.ctx)
	h.run(func() error {
		defer cancel()
		if f.Kind == replica.FetchRetained {
			return h.machine.FetchRetained(ctx, f.From)
		}
		if f.Kind == replica.FetchLogged {
			return h.machine.FetchLogged(ctx, f.From, f.Data)
		}
		h.node.fetching <- struct{}{} // until the one that this replaces has ended
		defer func() { <-h.node.fetching }()
		if f.Kind == replica.FetchSnapshot {
			return h.machine.FetchSnapshot(ctx, f.From[0], f.Index, f.Data)
		}
		return h.machine.FetchEntries(ctx, f.From[0], f.Entries)
	}, done)
	return cancel
}
