package origin

import (
	"context"
	"encoding/json"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
)

const saveTablesEvery = 5 * time.Second

// A savedTable is a part of the leader's register that every node keeps a copy of,
// since it may lead next. One that is old or missing is never wrong.
type savedTable[T interface{ Sum() uint64 }] struct {
	// call gets the leader's table, or nil if that has the given checksum.
	call control.Call[uint64, *T]
	key  string // where a node saves it, as JSON
	of   func(*fleet.Register) T
}

// saver returns a task that keeps this node's copy current.
func (t savedTable[T]) saver(r *registrar) func(context.Context) {
	return func(ctx context.Context) {
		savedSum := t.load(r).Sum()
		delay.Every(ctx, saveTablesEvery, func() {
			table, err := t.server(r)(ctx, control.Caller{}, savedSum)
			if leader, remote := r.members.RemoteLeader(); remote {
				table, err = t.call.Do(ctx, r.peers.Control(leader), savedSum)
			}
			if err != nil || table == nil {
				return
			}
			encoded, _ := json.Marshal(table) // it has only strings and numbers
			if err := r.replica.store.SetMeta(t.key, encoded); err == nil {
				savedSum = (*table).Sum()
			}
		})
	}
}

// server returns what answers the table's call.
func (t savedTable[T]) server(r *registrar) func(context.Context, control.Caller, uint64) (*T, error) {
	return func(_ context.Context, _ control.Caller, sum uint64) (*T, error) {
		leader := r.gateway.leader.Load()
		if leader == nil {
			return nil, errNotLeader
		}
		if table := t.of(leader.register); table.Sum() != sum {
			return &table, nil
		}
		return nil, nil
	}
}

func (t savedTable[T]) load(r *registrar) (table T) {
	encoded, _ := r.replica.store.Meta(t.key)
	_ = json.Unmarshal(encoded, &table) // none is saved at first
	return table
}
