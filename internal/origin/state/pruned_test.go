package state

import "testing"

func TestARecoveryThatLeftFilesOutDoesNotSayThatItChangedNothing(t *testing.T) {
	var entry Entry
	Recover{Pruned: true}.describe(&entry, 0)
	if !entry.PathsUnknown {
		t.Error("its paths count as known")
	}
}
