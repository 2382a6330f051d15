package state

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A SavedDigest is what tells a request's rerun from a new request once its version is reverted. No checkpoint has room for that.
type SavedDigest struct {
	// These are as in a decision. Version is the one that first had its changes.
	Version  uint64         `json:"v"`
	Digest   string         `json:"digest"`
	Job      string         `json:"job,omitempty"`
	Reverted []control.Path `json:"reverted_in,omitempty"`
}

// savedDigests returns those of the latest requests, oldest first.
func (q *requests) savedDigests() (saved []SavedDigest) {
	for _, r := range q.Decisions {
		if r.Digest != "" && r.madeVersion() != 0 && !r.isIdle() && r.Refusal == nil {
			saved = append(saved, SavedDigest{r.madeVersion(), r.Digest, r.Job, r.Reverted})
		}
	}
	return saved
}

// UnloggedReverts returns those from before the last recovery that are later than any log or backup that it had,
// and of which the version before is retained.
func (s *State) UnloggedReverts() []checkpoint.Reverted {
	if s.Requests.UnloggedBefore == 0 {
		return nil
	}
	var logged uint64
	for _, r := range s.Requests.Decisions {
		if r.Name == "" && r.Digest != "" && trust.Epoch(r.madeVersion()) < s.Requests.UnloggedBefore { // which no checkpoint has
			logged = max(logged, r.madeVersion())
		}
	}
	return slices.DeleteFunc(s.checkpoint.Reverted(), func(r checkpoint.Reverted) bool {
		_, retained := s.Root(r.Version - 1)
		return !retained || r.Version <= logged || trust.Epoch(r.Version) >= s.Requests.UnloggedBefore
	})
}

// restoreDigests takes in a backup's, whose versions have kept their numbers unless numberOf gives others.
func (q *requests) restoreDigests(saved []SavedDigest, numberOf func(uint64) uint64) {
	type request struct {
		version uint64
		digest  string
	}
	known := map[request][]*decision{}
	for _, r := range q.Decisions {
		at := request{r.madeVersion(), r.Digest}
		known[at] = append(known[at], r)
	}
	for _, d := range saved {
		at := request{numberOf(d.Version), d.Digest}
		if len(known[at]) == 0 {
			known[at] = []*decision{{ID: digest("", "restored", fmt.Sprint(at)), Version: at.version, Made: true, Digest: d.Digest}}
			q.add(known[at][0])
		}
		for _, r := range known[at] {
			if d.Job != "" {
				r.Job = d.Job
			}
			if len(d.Reverted) > 0 {
				r.Reverted = d.Reverted
			}
		}
	}
}
