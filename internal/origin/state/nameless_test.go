package state

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/manifest"
)

func TestRecoveriesRememberEveryChangeThatTheyTake(t *testing.T) {
	const each = MaxRequests + 1
	deletion := func(i int) manifest.Change { return manifest.Change{Path: fmt.Sprint("pkg-", i)} }
	var s State
	for recovery := range 2 {
		var digests []uint64
		for i := range each {
			digests = append(digests, ChangeDigest("ci", deletion(recovery*each+i)))
		}
		s.Nameless = s.Nameless.with(digests)
	}
	for i := range 3 * each {
		if got := s.MadeNamelessly("ci", deletion(i)); got != (i < 2*each) {
			t.Fatalf("change %d: %v", i, got)
		}
	}
}
