package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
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

func TestRelease040CannotReadASnapshotWithNamelessChanges(t *testing.T) {
	s := &State{chain: &trust.Chain{}}
	s.Nameless = s.Nameless.with([]uint64{1})
	data, err := s.Snapshot()
	var snap snapshot
	if err = errors.Join(err, json.Unmarshal(data, &snap)); err != nil || snap.Format < Version5 {
		t.Errorf("format %d, %v", snap.Format, err)
	}
}
