package commit

import (
	"fmt"
	"testing"
)

func TestAnExcludedPathIsNamedAnywhereInALargePrefix(t *testing.T) {
	m, searches := newMemory(t), NewSearches()
	run := func(head Head, pattern, want string) (loads int) {
		t.Helper()
		request := m.request(head, "near/new=", "base exclude="+pattern)
		request.Intent.Exclusions.Unremembered = true
		c, before := New(m, request), m.loads
		c.FindExcluded(t.Context(), searches, head.Tree)
		result, err := c.Apply(t.Context(), head, head.Stamp+1)
		if m.check(err); fmt.Sprint(result.Notes.StillPublic.Paths, result.Notes.Unsearched) != want {
			t.Errorf("%s: the notes are %+v, want %s", pattern, result.Notes, want)
		}
		return m.loads - before
	}
	head := m.force(Head{}, wide(quickSearch/100, "p")+"near/passwords.db= far/passwords.db=")
	first := run(head, "*.db", "[far/passwords.db near/passwords.db] false")
	head = m.force(head, "-far/passwords.db other/keys.db/a= near/passwords.db=2")
	if next := run(head, "*.db", "[near/passwords.db other/keys.db] false"); next > first/2 {
		t.Errorf("the second search loaded %d nodes, and the first %d", next, first)
	}
	searches.isBusy.Store(true)
	run(head, "*.db", "[near/passwords.db other/keys.db] false")
	run(head, "*.key", "[] true")
}
