package bulletin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// emptyStore holds metadata and no versions.
type emptyStore struct {
	Store
	meta map[string][]byte
}

func (s emptyStore) Meta(key string) ([]byte, error)        { return s.meta[key], nil }
func (s emptyStore) SetMeta(key string, value []byte) error { s.meta[key] = value; return nil }
func (emptyStore) Newest() (trust.SignedRoot, bool)         { return trust.SignedRoot{}, false }
func (emptyStore) Acquire(uint64) (trust.SignedRoot, func(), error) {
	return trust.SignedRoot{}, nil, fail.ErrExpired
}

// origin signs documents for a Board.
type origin struct {
	rootKey, online trust.Signer
	keys            trust.KeyList
	first           *trust.Chain
	store           emptyStore
}

func newSigner() trust.Signer {
	secret, _, err := trust.GenerateKey("test")
	check(err)
	return must(trust.NewSigner(secret))
}

func newBoard() (*Board, *origin) {
	o := &origin{rootKey: newSigner(), online: newSigner(), store: emptyStore{meta: map[string][]byte{}}}
	o.keys = trust.FirstKeyList("repo", o.online.Public())
	o.first = must(must(trust.NewChain("repo", o.rootKey.Public())).Extend(must(o.rootKey.SignKeyList(o.keys))))
	return must(Open(o.store, o.first)), o
}

func (o *origin) root(version uint64) trust.SignedRoot {
	root := trust.Root{Repository: "repo", Version: version, Stamp: int64(version), Retention: time.Hour, Publisher: "ci"}
	if version > 1 {
		root.Parent = object.ID{1}
	}
	return must(o.online.SignRoot(root))
}

func (o *origin) heartbeat(version uint64, at time.Time) []byte {
	return must(o.online.SignHeartbeat(trust.Heartbeat{Repository: "repo", Version: version, KeySeq: o.keys.Seq, Time: at}))
}

func (o *origin) rotate(head uint64) []byte {
	o.online = newSigner()
	o.keys = o.keys.Rotate(o.online.Public(), head)
	return must(o.rootKey.SignKeyList(o.keys))
}

func TestOnlyNewerSignedDocumentsAreKept(t *testing.T) {
	b, o := newBoard()
	_, forger := newBoard()
	if _, err := b.PostRoot(forger.root(9).Note); !errors.Is(err, fail.ErrCorrupt) {
		t.Errorf("a forged root: %v", err)
	}
	must(b.PostRoot(o.root(5).Note))
	must(b.PostRoot(o.root(4).Note))
	if got := b.State().Newest.Version; got != 5 {
		t.Errorf("the newest is %d", got)
	}

	now := time.Now().Truncate(time.Second)
	for i, step := range []struct {
		version uint64
		at      time.Duration
		kept    bool
	}{
		{5, 0, true}, {5, -time.Hour, false}, {4, time.Hour, false},
		{5, 1000 * time.Hour, true}, {5, time.Second, true}, // the origin's clock jumps, and is put right
	} {
		note := o.heartbeat(step.version, now.Add(step.at))
		if check(b.PostHeartbeat(note)); slices.Equal(b.State().HeartbeatNote, note) != step.kept {
			t.Errorf("heartbeat %d: want kept to be %v", i, step.kept)
		}
	}
	list := func(at time.Time) []byte {
		return must(o.online.SignMirrors(trust.MirrorList{Repository: "repo", Time: at, Origins: []string{"http://origin"}}))
	}
	if check(errors.Join(b.PostMirrors(list(now)), b.PostMirrors(list(now.Add(-time.Hour))))); !b.State().Mirrors.Time.Equal(now) {
		t.Error("an older mirror list replaced a newer one")
	}
}

func TestABoardCatchesUpOnKeysAndSurvivesARestart(t *testing.T) {
	b, o := newBoard()
	check(b.PostHeartbeat(o.heartbeat(1, time.Now())))
	lists := map[uint64][]byte{2: o.rotate(1), 3: o.rotate(2)}
	if _, err := b.PostRoot(o.root(3).Note); !errors.Is(err, trust.ErrUnknownKey) {
		t.Errorf("before the key lists: %v", err)
	}
	if b.FetchKeyLists(t.Context(), 3, func(context.Context, uint64) ([]byte, error) { return o.first.Note(1), nil }) == nil {
		t.Error("a server that replays an old list was believed")
	}
	check(b.FetchKeyLists(t.Context(), 3, func(_ context.Context, seq uint64) ([]byte, error) { return lists[seq], nil }))
	if b.State().HeartbeatNote != nil {
		t.Error("a retired key's heartbeat is still on offer")
	}
	must(b.PostRoot(o.root(3).Note))
	check(b.PostHeartbeat(o.heartbeat(3, time.Now())))
	check(b.Save())
	if s := must(Open(o.store, o.first)).State(); s.Chain.Seq() != 3 || s.Newest.Version != 3 || s.Heartbeat.Version != 3 || s.Whole != 0 {
		t.Errorf("after a restart: %+v", s)
	}
}

func TestWatchersWakeForWhatTheyAskedAndNothingElse(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		b.PostWhole(o.root(1))
		start := time.Now()
		var watchers sync.WaitGroup
		for w, want := range map[wire.Watch]time.Duration{
			{After: 1}:            time.Second,
			{After: 2, Whole: 2}:  2 * time.Second,
			{After: 2, KeySeq: 1}: 3 * time.Second,
			{After: 2}:            wire.MaxWait,
		} {
			watchers.Go(func() {
				w.Wait = wire.MaxWait
				if a, _ := b.Watch(t.Context(), w); time.Since(start) != want || a.Root == nil {
					t.Errorf("%+v woke after %v, want %v", w, time.Since(start), want)
				}
			})
		}
		time.Sleep(time.Second)
		root := must(b.PostRoot(o.root(2).Note))
		time.Sleep(time.Second)
		if behind := time.Since(b.State().BehindSince); behind != time.Second {
			t.Errorf("behind for %v", behind)
		}
		b.PostWhole(root)
		time.Sleep(time.Second)
		check(b.PostKeyList(o.rotate(2)))
		watchers.Wait()
	})
}

func TestAVersionsPatchIsAnnouncedThoughTheNextIsDecidedFirst(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		b.PostWhole(o.root(1))
		decided := b.Deciding(2)
		b.PostWhole(o.root(2))
		b.Deciding(3)()
		b.PostWhole(o.root(3))
		pending := trust.PendingPatch(1<<20, time.Second, time.Second)
		pending.Repository, pending.Version = "repo", 2
		time.AfterFunc(decisionWait/2, func() {
			must(b.PostPatch(must(o.online.SignPatch(pending))))
			decided()
		})
		began := time.Now()
		if b.Watch(t.Context(), wire.Watch{After: 2, Wait: wire.MaxWait}); time.Since(began) > 0 {
			t.Error("a watcher waited for the patch of a version that it has")
		}
		if a, _ := b.Watch(t.Context(), wire.Watch{After: 1, Wait: wire.MaxWait}); a.PatchNote == nil {
			t.Error("the watcher was told of no patch")
		}
	})
}

func TestALongDecisionHoldsAWatcherUpOnlyOnce(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		defer b.Deciding(2)()
		b.PostWhole(o.root(2))
		began := time.Now()
		for range 2 {
			b.Watch(t.Context(), wire.Watch{After: 1, Wait: wire.MaxWait})
		}
		if waited := time.Since(began); waited != decisionWait {
			t.Errorf("it waited %v", waited)
		}
	})
}

func TestNodesAreWorkedOutOnceUnlessIncomplete(t *testing.T) {
	var d nodeSetCache
	var calls atomic.Int32
	compute := func(final bool) func() (nodeSet, bool) {
		return func() (nodeSet, bool) { calls.Add(1); return nodeSet{}, final }
	}
	d.get(span{1, 2}, compute(false))
	var watchers sync.WaitGroup
	for range 50 {
		watchers.Go(func() { d.get(span{1, 2}, compute(true)) })
	}
	if watchers.Wait(); calls.Load() != 2 {
		t.Errorf("worked out %d times", calls.Load())
	}
}
