package commit

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownAnExcludedPathIsNamedAnywhereInALargePrefix(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, wide(nearbyNames/100, "p")+"near/passwords.db= far/passwords.db=")
	request := m.request(head, "near/new=", "base exclude=*.db")
	request.Intent.Exclusions.Unremembered = true
	result, err := New(m, request).Apply(t.Context(), head, 2)
	m.check(err)
	var fault error
	switch named := result.Notes.StillPublic; named.Total {
	case 0:
		t.Fatal("not even the one beside the change is named")
	case 1:
		fault = errors.New("only the one beside the change is named")
	}
	testbug.Known(t, "excluded-path-stays-public-in-silence", fault)
}
