package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A node takes a version only once it is whole. But if a committed version has lost an object everywhere, no node could
// then join, or replace its disk. So it takes what there is, and goes on as if it had lost that object itself: it keeps
// the version without offering it, and keeps asking for the rest. It can't build on such a head, so that must be whole.
// The audit log and stages are taken in the same way.

const (
	// lostAfter is how long a version must have been beyond fetching. One that has merely expired gives way to a snapshot sooner.
	lostAfter = 10 * time.Second
	// excusedKey is set in the store's metadata from when a version is taken so until the head is whole.
	excusedKey = "excused"
	// forgoneKey lists, there too, up to maxForgone objects that an earlier start had leave to go without.
	forgoneKey = "forgone"
	maxForgone = 1024
)

// lostObjects remembers since when every member in touch has refused an object. The zero value is ready.
type lostObjects struct {
	mu      sync.Mutex
	refused map[object.ID]refusals
}

type refusals struct{ first, last time.Time }

// note takes objects that have just been refused, and reports whether one has been so for lostAfter.
func (l *lostObjects) note(ids []object.ID) (lost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refused == nil {
		l.refused = map[object.ID]refusals{}
	}
	now := time.Now()
	maps.DeleteFunc(l.refused, func(_ object.ID, r refusals) bool { return now.Sub(r.last) > time.Hour })
	for _, id := range ids {
		first := cmp.Or(l.refused[id].first, now)
		l.refused[id] = refusals{first, now}
		lost = lost || now.Sub(first) >= lostAfter
	}
	return lost
}

// fetchNamed fetches a tree that the log names.
func (r *replica) fetchNamed(ctx context.Context, tree object.ID, committed bool) error {
	err := r.fetcher.Tree(ctx, tree, r.peers.Pool)
	if replication.Refusals(err) > 0 && committed {
		return r.fetchCommitted(ctx, tree)
	}
	return err
}

// fetchCommitted is fetchTree for a tree that is known to be committed.
func (r *replica) fetchCommitted(ctx context.Context, tree object.ID) error {
	err := r.fetchTree(ctx, tree, r.peers.Pool)
	incomplete, ok := errors.AsType[*fetch.IncompleteError](err)
	if !ok || incomplete.Refusals < max(1, r.peers.InTouch()) || !r.lost.note(incomplete.IDs) {
		return err
	}
	r.store.Excuse(tree)
	return r.store.SetMeta(excusedKey, []byte("1"))
}

// listExcused has the store list what such versions lack, so that the rest of them is fetched like any damage.
func (r *replica) listExcused(ctx context.Context) error {
	if !r.hasExcused() {
		return nil
	}
	return r.store.Recheck(ctx)
}

// checkHeadNotExcused keeps a node from counting that could store no later version.
func (r *replica) checkHeadNotExcused() error {
	if !r.hasExcused() {
		return nil
	}
	if head := r.head().Version; slices.Contains(r.store.Incomplete(), head) {
		return fmt.Errorf("no server has all of version %d, the newest: publish again, or delete, the files that slipway verify finds", head)
	}
	_ = r.store.SetMeta(excusedKey, nil) // or the next start does
	return nil
}

func (r *replica) hasExcused() bool {
	flag, _ := r.store.Meta(excusedKey) // the store is open
	return len(flag) > 0
}

// noteForgone saves what the store still lacks after a check that has passed.
func (r *replica) noteForgone() {
	if lacking, _ := r.store.Damaged(); len(lacking) > 0 {
		data, _ := json.Marshal(lacking[:min(len(lacking), maxForgone)]) // IDs can't fail
		_ = r.store.SetMeta(forgoneKey, data)                            // or the next start asks every peer again
	}
}

// mustAwait is [mayYetCome], unless the store lacks only what an earlier start went without. The peers
// said then that they lack it too, so one that is down now must not keep this node from counting.
func (r *replica) mustAwait(err error, peers int) bool {
	incomplete, ok := errors.AsType[*fetch.IncompleteError](err)
	if !ok || !mayYetCome(err, peers) {
		return mayYetCome(err, peers)
	}
	var forgone []object.ID
	data, _ := r.store.Meta(forgoneKey) // the store is open
	_ = json.Unmarshal(data, &forgone)  // there is seldom a list
	lacking, _ := r.store.Damaged()
	return slices.ContainsFunc(slices.Concat(lacking, incomplete.IDs), func(id object.ID) bool { return !slices.Contains(forgone, id) })
}
