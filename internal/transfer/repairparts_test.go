package transfer

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// divider is a library that gives parts.
type divider struct{ *library }

func (d divider) Parts(_ context.Context, id object.ID, span object.Span, each func(object.Part) error) error {
	for i := span.From; i < span.To; i++ {
		part := object.Part{Record: d.objects[id].Record, Index: i}
		part.Data = slices.Clone(object.Span{From: i, To: i + 1, Of: span.Of}.Cut(part.Data))
		if err := each(part); err != nil {
			return err
		}
	}
	return nil
}

// Asked for whole and unsized, it would be asked for again and again on a slow link.
func TestALargeObjectIsRepairedInParts(t *testing.T) {
	for _, harm := range []string{"flipped", "deleted"} {
		t.Run(harm, func(t *testing.T) {
			l, dir := newLibrary(t), t.TempDir()
			s := openStore(t, dir)
			check(t, Sync(t.Context(), s, l.pool(), l.publish(1, map[string][]byte{"large": noise(1, 2<<20)}), SyncOptions{}))
			check(t, s.AddRefs(refs.Ref{Kind: refs.Entry, Name: "tree", Tree: l.head}))
			var chunks []object.ID
			for id, o := range l.objects {
				if len(o.Data) > 100_000 {
					chunks = append(chunks, id)
				}
			}
			if harm == "flipped" {
				for _, id := range chunks {
					damage(t, s, dir, l.objects[id].Plain)
				}
			} else {
				check(t, s.Close())
				packs, err := filepath.Glob(filepath.Join(dir, "packs", "*"))
				check(t, err)
				for _, pack := range packs {
					check(t, os.Remove(pack))
				}
				s = openStore(t, dir)
				_ = s.Verify(t.Context(), func(store.Problem) {}) // which finds the loss
			}
			l.asked()

			check(t, RepairAll(t.Context(), s, poolOf(divider{l}), slog.New(slog.DiscardHandler)))
			l.checkCopy(s)
			if len(chunks) == 0 || slices.ContainsFunc(l.asked(), func(id object.ID) bool { return slices.Contains(chunks, id) }) {
				t.Errorf("one of %d large chunks was asked for whole", len(chunks))
			}
		})
	}
}
