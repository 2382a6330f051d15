package transfer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A lateRelay is a library that takes its time over each request.
type lateRelay struct {
	*library
	delay func(ids []object.ID) time.Duration // called for one request at a time
	turn  sync.Mutex
}

func (r *lateRelay) Objects(ctx context.Context, ids []object.ID, wait time.Duration, each func(object.Record) error) error {
	r.turn.Lock()
	delay := r.delay(ids)
	r.turn.Unlock()
	time.Sleep(delay)
	return r.library.Objects(ctx, ids, wait, each)
}

func (r *lateRelay) pool(roundTrip time.Duration) *fetch.Pool {
	p := poolOf(r)
	p.SawRoundTrip(r, roundTrip)
	return p
}

// A mirror that asks for nodes in another order than its relay is told that the relay lacks them.
func TestMirrorsBatchNodesAlikeHoweverTheyArrive(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		l := newLibrary(t)
		tree := l.publish(1, sample())
		batches := func(seed uint64) (all []string) {
			random := rand.New(rand.NewPCG(seed, 0))
			relay := &lateRelay{library: l, delay: func(ids []object.ID) time.Duration {
				all = append(all, fmt.Sprint(ids))
				return time.Duration(1+random.IntN(100)) * time.Millisecond
			}}
			from := fetcher{store: openStore(t, t.TempDir()), pool: relay.pool(50 * time.Millisecond), version: 1}
			check(t, (&prefetcher{fetcher: from}).run(t.Context(), tree))
			slices.Sort(all)
			return all
		}
		if one, other := batches(1), batches(2); len(one) < 10 || !slices.Equal(one, other) {
			t.Errorf("two mirrors made %d and %d requests, which differ", len(one), len(other))
		}
	})
}

func TestOneLateRequestDoesNotStopADistantCopyOfSmallFiles(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const before, beyond = minLead + fetch.MaxBatch, minLead * 5 / 4
		l, files := newLibrary(t), map[string][]byte{}
		for i := range before + beyond {
			files[fmt.Sprintf("%03d/%03d", i/500, i%500)] = fmt.Append(nil, i)
		}
		tree := l.publish(1, files)
		late := object.New(fmt.Append(nil, before)).ID
		began, askedSoon := time.Now(), 0
		relay := &lateRelay{library: l, delay: func(ids []object.ID) time.Duration {
			if time.Since(began) < 10*time.Second {
				askedSoon += len(ids)
			}
			if slices.Contains(ids, late) {
				return 15 * time.Second
			}
			return 50 * time.Millisecond
		}}
		check(t, Sync(t.Context(), openStore(t, t.TempDir()), relay.pool(50*time.Millisecond), tree, SyncOptions{Version: 1}))
		if askedSoon < len(l.objects) {
			t.Errorf("%d of %d objects were asked for meanwhile", askedSoon, len(l.objects))
		}
	})
}
