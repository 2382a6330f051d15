package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/pack"
)

func TestAFileWithAChunkListsBytesKeepsNoChunk(t *testing.T) {
	t.Parallel()
	bad := noise(7, 300_000)
	order := orderAgainst(t, bad)
	list := build(t, files{"bad": bad}).byID[order.Objects[0]]
	s := open(t, roomy(vfs.NewMem()))
	defer kill(s)
	publish(t, s, 1, build(t, files{"bad": bad, "notes": list.Plain}))
	check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
	wantComplied(t, s, bad)
	wantReadable(t, s, &tree{objects: []object.Object{list}})
	audit(t, s)
}

func TestAChunkListThatNoOrderNamesIsErasedToo(t *testing.T) {
	t.Parallel()
	bad := noise(7, 300_000)
	order := orderAgainst(t, bad)
	order.Objects = []object.ID{order.File}
	s := open(t, roomy(vfs.NewMem()))
	defer kill(s)
	check(t, s.Lease("a transfer"))
	publish(t, s, 1, build(t, files{"bad": bad, "other": noise(1, 100)}))
	check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
	wantComplied(t, s, bad)
	audit(t, s)
}

func TestAStoreThatHasLostAChunkListDoesNotClaimToHaveComplied(t *testing.T) {
	t.Parallel()
	bad := noise(7, 300_000)
	for name, orderFirst := range map[string]bool{"lost before the order": false, "lost by a publish that the order overtook": true} {
		fs, tr, order := vfs.NewMem(), build(t, files{"bad": bad}), orderAgainst(t, bad)
		s := open(t, usual(fs))
		for _, o := range tr.objects {
			if !slices.Contains(tr.nodes(), o.ID) {
				check(t, s.Put(o))
			}
		}
		check(t, s.Close())
		s = open(t, usual(fs))
		check(t, errors.Join(putAll(s, tr), s.AddRefs(entryRef("e", tr.id))))
		if orderFirst {
			order.Stamp = 0
			check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
		}
		list, err := s.index.Get(order.Objects[0])
		check(t, errors.Join(err, s.Close(), fs.Remove("/data/store/packs/"+pack.Name(list.Pack))))
		s = open(t, usual(fs))
		check(t, errors.Join(s.Withdraw([]trust.Order{order}), s.Erase(ctx)))
		if s.Complied() && packsHold(t, s, bad[len(bad)-64:]) {
			t.Errorf("%s: it says that it has complied, and a pack holds the file", name)
		}
		check(t, errors.Join(s.RemoveRef(entryRef("e", tr.id)), s.Collect(ctx), s.Collect(ctx), s.Erase(ctx)))
		wantComplied(t, s, bad)
		kill(s)
	}
}
