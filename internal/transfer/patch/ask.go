package patch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// hedgeAfter is how long a source may take over a query before another is asked too.
	hedgeAfter = 250 * time.Millisecond
	// maxAsked bounds the sources that one attempt asks.
	maxAsked = 4
	// The origin makes a patch at between these rates, in bytes replaced a millisecond.
	fastestMaking = 500_000
	slowestMaking = 5000
)

// patience is how long to wait for a patch's outcome. It is zero unless the patch should
// be made and applied by the time that the whole objects would have come.
func patience(link delta.Receiver, p trust.Patch) time.Duration {
	whole := link.TimeFor(p.Replaces) + delta.Slack
	if p.Pending {
		making, applying := p.Forecast()
		whole -= applying / time.Duration(link.Workers)
		if max(making, time.Duration(p.Replaces/fastestMaking)*time.Millisecond) > whole {
			return 0
		}
	}
	return min(whole, longestMaking(link, p.Replaces))
}

// longestMaking gives a busy origin longer, the more its patch would save the link.
func longestMaking(link delta.Receiver, replaces uint64) time.Duration {
	return max(3*time.Second+time.Duration(replaces/slowestMaking)*time.Millisecond, link.TimeFor(replaces)/4)
}

// askForChain returns the patches that exist for an attempt, oldest first. If the
// last is pending it waits for it, and has the attempt give up in good time.
func (f *Follower) askForChain(ctx context.Context, a *attempt) bulletin.PatchNotes {
	known := func() bulletin.PatchNotes { return f.board.State().Patches.Between(a.after, a.through) }
	last := known().Last()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer f.limit(a, func(link delta.Receiver) time.Duration { return patience(link, last.Patch) + f.pool.RoundTrip() }, a.giveUp)()
	defer f.limit(a, func(link delta.Receiver) time.Duration { return longestMaking(link, last.Replaces) }, cancel)()

	query := wire.PatchQuery{After: a.after, Through: a.through, Objects: true, Wait: wire.MaxWait}
	for asked := time.Now(); ; asked = time.Now() {
		source, withObjects := f.askInTurn(ctx, query)
		if source != nil && !withObjects {
			f.ask(ctx, source, query)
		}
		if source != nil || ctx.Err() != nil || time.Since(asked) < query.Wait { // or the polls have run out on a patch that is still pending
			break
		}
	}
	return slices.DeleteFunc(known(), func(p trust.SignedPatch) bool { return p.Tree.IsZero() })
}

// askInTurn returns the first source to answer a query, or nil. It asks another
// whenever one fails or is slow. Only one at a time is asked for objects, so that
// they come only once, and withObjects says whether that was the one.
func (f *Follower) askInTurn(ctx context.Context, query wire.PatchQuery) (_ *wire.Client, withObjects bool) {
	type answer struct {
		source      *wire.Client
		withObjects bool
		ok          bool
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The announcer heard before this mirror did, so no ring of mirrors can wait for each other.
	sources := f.sourcesToAsk(f.announcer.Load())
	answers := make(chan answer, len(sources))
	for open := 0; open > 0 || len(sources) > 0; {
		var hedge <-chan time.Time
		if len(sources) > 0 {
			source := sources[0]
			sources = sources[1:]
			q := query
			asking.Go(func() { answers <- answer{source, q.Objects, f.ask(ctx, source, q)} })
			query.Objects = false
			open++
			hedge = time.After(hedgeAfter + f.pool.RoundTrip())
		}
		select {
		case a := <-answers:
			if a.ok {
				return a.source, a.withObjects
			}
			query.Objects = query.Objects || a.withObjects
			open--
		case <-hedge:
		}
	}
	return nil, false
}

// sourcesToAsk begins with first, unless that is nil.
func (f *Follower) sourcesToAsk(first *wire.Client) []*wire.Client {
	sources := f.sources()
	if first != nil {
		sources = slices.DeleteFunc(sources, func(s *wire.Client) bool { return s.String() == first.String() })
		sources = slices.Insert(sources, 0, first)
	}
	return sources[:min(len(sources), maxAsked)]
}

// ask takes in one source's reply, and reports whether it settled the query.
func (f *Follower) ask(ctx context.Context, source *wire.Client, query wire.PatchQuery) bool {
	reply, err := source.Patches(ctx, query)
	if err != nil || len(reply.Notes) == 0 {
		return false
	}
	last, err := f.board.Chain().OpenPatch(reply.Notes[len(reply.Notes)-1])
	if err != nil {
		return false
	}
	// The objects go first, since the note wakes the mirrors that wait for them.
	if err := f.putTree(last.Tree, reply.Objects); err != nil {
		return false
	}
	for _, note := range reply.Notes {
		if _, err := f.board.PostPatch(note); err != nil {
			return false
		}
	}
	return !f.board.State().Patches.Between(query.After, query.Through).Last().Pending
}

// putTree stores those records, given parents first, that a tree leads to.
// It stores the root last, since that wakes the replies that wait for the patch.
func (f *Follower) putTree(tree object.ID, records []object.Record) error {
	wanted := map[object.ID]manifest.Ref{tree: {Node: true}}
	var objects []object.Object
	for _, record := range records {
		ref, ok := wanted[record.ID]
		if !ok {
			continue
		}
		o, err := record.VerifyToStore(nil)
		if err != nil {
			return err
		}
		objects = append(objects, o)
		delete(wanted, record.ID)
		if !ref.Node {
			continue
		}
		node, err := manifest.Decode(o.Plain)
		if err != nil {
			return err
		}
		for child := range node.Refs() {
			wanted[child.ID] = child
		}
	}
	for _, o := range slices.Backward(objects) {
		if err := f.store.Put(o); err != nil {
			return err
		}
	}
	return nil
}
