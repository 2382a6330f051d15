package state

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestAFullListOfDigestsPushesOutNoNewerJob(t *testing.T) {
	f := newFixture(t)
	var saved []SavedDigest
	for version := range uint64(MaxRequests) {
		saved = append(saved, SavedDigest{Version: version + 1, Digest: fmt.Sprint(version)})
	}
	job := SavedDigest{Version: MaxRequests + 1, Digest: "asked", Job: "job", Reverted: []control.Path{""}}
	logged := f.Requests.count()
	f.Requests.add(&decision{ID: "restored", Name: "from the checkpoint", Version: job.Version, Made: true, Digest: job.Digest})
	f.restoreDigests(append(saved, job), logged, func(version uint64) uint64 { return version })
	if found := f.FindReverted(job.Digest); !found.IsUndone() {
		t.Errorf("the newest job is forgotten: %+v", found)
	}
	if found := f.FindReverted("0"); found.Version != 0 {
		t.Error("the oldest request is kept in its place")
	}
}
