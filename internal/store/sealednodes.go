package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// sortedBatch is how many entries are put in the order of their places at once: 8 MB.
const sortedBatch = 1 << 17

// eachSealed calls visit for the sealed nodes, in the order in which they lie on the disk. It may
// leave out those that it has read and found to be of no interest.
func (rd *objectReader) eachSealed(ctx context.Context, interesting func(*manifest.Node) bool, visit func(index.Item) error) error {
	scanned := map[uint32]int64{} // how far
	for _, p := range rd.entries.packs.all() {
		rd.entries.mu.Lock()
		state := p.packState
		rd.entries.mu.Unlock()
		if state.Unsorted || state.Nodes <= state.Objects*9/10 {
			continue
		}
		intact, err := rd.scanNodes(ctx, p, interesting, visit)
		if err != nil {
			return err
		}
		if intact {
			scanned[p.Number] = state.Size
		}
	}
	var batch []index.Item
	flush := func() error {
		slices.SortFunc(batch, func(a, b index.Item) int { return cmp.Or(cmp.Compare(a.Pack, b.Pack), cmp.Compare(a.Offset, b.Offset)) })
		for _, item := range batch {
			if err := visit(item); err != nil {
				return err
			}
		}
		batch = batch[:0]
		return nil
	}
	err := rd.index.Each(func(item index.Item) error {
		if item.Sealed && (item.Damaged || int64(item.Offset) >= scanned[item.Pack]) {
			batch = append(batch, item)
		}
		if len(batch) == sortedBatch {
			return flush()
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return flush()
}

// scanNodes is eachSealed for one pack. Failed reads only leave it not intact.
func (rd *objectReader) scanNodes(
	ctx context.Context, p *packFile, interesting func(*manifest.Node) bool, visit func(index.Item) error,
) (intact bool, failed error) {
	buf := object.BorrowBuffer()
	defer buf.Return()
	intact, _ = rd.scan(p, func(frame pack.Item) error {
		o, err := frame.VerifyInto(buf[:])
		if err != nil {
			return err
		}
		if node, err := manifest.Decode(o.Plain); err != nil || !interesting(node) {
			return ctx.Err()
		}
		var item index.Item
		if item, failed = rd.index.Locate(o.ID); item.Sealed {
			failed = visit(item)
		}
		return failed
	})
	return intact, cmp.Or(failed, ctx.Err())
}
