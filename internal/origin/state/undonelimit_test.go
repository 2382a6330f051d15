package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testbug"
)

func TestKnownARecoveryRemembersEveryChangeThatItTakes(t *testing.T) {
	deletion := func(i int) manifest.Change { return manifest.Change{Path: fmt.Sprint("pkg-", i)} }
	var digests []string
	for i := range MaxRequests + 1 {
		digests = append(digests, ChangeDigest(deletion(i)))
	}
	var s State
	s.noteUndone(digests)
	if !s.WasUndone(deletion(1)) {
		t.Fatal("a change within the limit is forgotten")
	}
	var fault error
	if !s.WasUndone(deletion(0)) {
		fault = errors.New("the job that made the oldest change could land again")
	}
	testbug.Known(t, "new-id-relands-after-later-revert", fault)
}
