package transfer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// laggard takes a while to answer each request, and lacks one object.
type laggard struct {
	*library
	takes  time.Duration
	lacked object.ID
}

func (l laggard) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	if !delay.For(ctx, l.takes) {
		return ctx.Err()
	}
	return l.library.Objects(ctx, ids, wait, func(r object.Record) error {
		if r.ID == l.lacked {
			r = object.Record{ID: r.ID, Codec: object.Missing}
		}
		return each(r)
	})
}

// A failing disk spoils a file every 700 ms for a minute.
func TestContinualDamageHoldsUpNoRepair(t *testing.T) {
	const files, every = 86, 700 * time.Millisecond
	content := func(i int) []byte { return fmt.Appendf(noise(byte(i), 100), "file %d", i) }
	for name, source := range map[string]laggard{
		"each fetch outlasts several new faults": {takes: 5 * time.Second},
		"the first object is nowhere":            {lacked: object.Sum(content(0))},
	} {
		t.Run(name, func(t *testing.T) {
			testnet.Bubble(t, func(t *testing.T) {
				l, dir, tree := newLibrary(t), t.TempDir(), map[string][]byte{}
				for i := range files {
					tree[fmt.Sprint(i)] = content(i)
				}
				s := openStore(t, dir)
				check(t, Sync(t.Context(), s, l.pool(), l.publish(1, tree), SyncOptions{}))
				check(t, s.AddRefs(refs.Ref{Kind: refs.Entry, Name: "tree", Tree: l.head}))
				source.library = l

				ctx, stop := context.WithCancel(t.Context())
				var repairing, waiting sync.WaitGroup
				defer repairing.Wait()
				defer stop()
				repairing.Go(func() { Repair(ctx, s, poolOf(source), slog.New(slog.DiscardHandler)) })
				for i := range files {
					synctest.Wait() // so that no repair writes to the pack meanwhile
					damage(t, s, dir, content(i))
					if id := object.Sum(content(i)); id != source.lacked {
						waiting.Go(func() {
							inTime, cancel := context.WithTimeout(ctx, source.takes+damageRecheck+time.Millisecond)
							defer cancel()
							if err := s.Await(inTime, id); err != nil {
								t.Errorf("file %d: %v", i, err)
							}
						})
					}
					time.Sleep(every)
				}
				waiting.Wait()
			})
		})
	}
}
