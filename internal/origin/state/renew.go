package state

import (
	"maps"

	"github.com/harborline/slipway/internal/protocol/credential"
)

const (
	// renewAfter is how many decisions overtake a request before it is worth renewing.
	renewAfter = MaxRequests / 4
	// maxRenewed bounds the renewals that are kept, at about 40 bytes each in a snapshot.
	maxRenewed = MaxRequests
)

// openAt returns the latest count of decided requests at which an id is known to have had no decision.
func (q *requests) openAt(publisher, id string) (uint64, error) {
	issued, err := issuedAt(id)
	return max(issued, q.Renewed[digest(publisher, "id", id)]), err
}

// NeedsRenewal reports whether a request is undecided, and on its way to being forgotten.
func (s *State) NeedsRenewal(by credential.Identity, id string) bool {
	if _, known := s.decision(by, id, ""); known || s.ClusterVersion() < Version6 {
		return false
	}
	since, _ := s.Requests.openAt(by.Name, id) // decision has checked it
	return since+renewAfter <= s.Requests.count()
}

// renew notes that a request is undecided as of now. A decision on it comes later
// than that, so by the time that one is forgotten the renewal has lapsed.
func (s *State) renew(by credential.Identity, id string) {
	q := &s.Requests
	maps.DeleteFunc(q.Renewed, func(_ string, at uint64) bool { return at < q.Forgotten })
	key := digest(by.Name, "id", id)
	if !s.NeedsRenewal(by, id) || (q.Renewed[key] == 0 && len(q.Renewed) >= maxRenewed) {
		return
	}
	if q.Renewed == nil {
		q.Renewed = map[string]uint64{}
	}
	q.Renewed[key] = q.count()
}
