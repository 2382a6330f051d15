package commit

import (
	"context"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// A readCounter counts the reads of files' content.
type readCounter struct {
	*memory
	reads int
}

func (c *readCounter) Files() Files { return c }

func (c *readCounter) Get(ctx context.Context, id object.ID) (object.Object, error) {
	c.reads++
	return c.memory.Get(ctx, id)
}

func TestARevertReadsItsTextsOnceHoweverOftenItIsOvertaken(t *testing.T) {
	m := newMemory(t)
	const restore = "catalog=pool/named"
	restored := m.force(Head{}, restore+" pool/named=0 pool/first=1 pool/second=2 pool/third=3")
	head := m.force(restored, "catalog=newer -pool/first")
	store := &readCounter{memory: m}
	revert := New(store, m.request(head, restore, "overwrite"))
	revert.RestoredTree = &restored.Tree
	result, err := revert.Apply(t.Context(), head, 10)
	m.check(err)
	if store.reads == 0 {
		t.Fatal("the text wasn't read")
	}

	store.reads = 0
	head = m.force(head, "-pool/second")
	_, err = revert.Rebase(t.Context(), result, head, 10)
	m.check(err)
	head = m.force(head, "-pool/third")
	result, err = revert.Apply(t.Context(), head, 10)
	m.check(err)
	if store.reads != 0 {
		t.Errorf("it was read %d more times", store.reads)
	}

	head = m.force(head, "-pool/named")
	if _, err := revert.Rebase(t.Context(), result, head, 10); err == nil {
		t.Error("it was carried over the deletion of a file that it names")
	}
	_, err = revert.Apply(t.Context(), head, 10)
	wantRefusal(t, err, fail.ErrConflict, "pool/named")
}
