package bulletin

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestAMirrorListIsSavedAtOnceAndOutlastsItsKey(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _ = b.Run(ctx) }()
		synctest.Wait()
		origins := []string{"http://moved"}
		check(b.PostMirrors(must(o.online.SignMirrors(trust.MirrorList{Repository: "repo", Time: time.Now(), Origins: origins}))))
		synctest.Wait()
		check(b.PostKeyList(o.rotate(0)))
		synctest.Wait()

		crashed := must(Open(o.store, o.first)).State()
		if !slices.Equal(crashed.Mirrors.Origins, origins) || crashed.MirrorsNote != nil {
			t.Errorf("after a crash the origins are %q, and the note to pass on is %q", crashed.Mirrors.Origins, crashed.MirrorsNote)
		}
	})
}

// readOnlyStore refuses to save anything.
type readOnlyStore struct{ emptyStore }

func (readOnlyStore) SetMeta(string, []byte) error { return syscall.EROFS }

func TestAKeyListThatCannotBeSavedTakesEffectAndIsSavedLater(t *testing.T) {
	b, o := newBoard()
	b.store = readOnlyStore{o.store}
	fetch := func(context.Context, uint64) ([]byte, error) { return o.rotate(0), nil }
	if err := b.FetchKeyLists(t.Context(), 2, fetch); !errors.Is(err, syscall.EROFS) {
		t.Errorf("the error is %v", err)
	}
	if _, err := b.Chain().OpenRoot(o.root(1).Note); err != nil {
		t.Errorf("what the new key signed: %v", err)
	}
	b.store = o.store
	check(b.Save())
	if seq := must(Open(o.store, o.first)).Chain().Seq(); seq != 2 {
		t.Errorf("after a restart the last key list is %d", seq)
	}
}

// A hungStore saves nothing until it is resumed.
type hungStore struct {
	emptyStore
	resumed chan struct{}
}

func (s hungStore) SetMeta(key string, value []byte) error {
	<-s.resumed
	return s.emptyStore.SetMeta(key, value)
}

func TestAKeyListTakesEffectWhileTheDiskHangs(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		resumed := make(chan struct{})
		defer close(resumed)
		b.store = hungStore{o.store, resumed}
		go func() {
			check(b.FetchKeyLists(t.Context(), 2, func(context.Context, uint64) ([]byte, error) { return o.rotate(0), nil }))
		}()
		time.Sleep(5 * time.Second)
		if b.Chain().Seq() != 2 {
			t.Error("the new key's orders would be refused")
		}
	})
}
