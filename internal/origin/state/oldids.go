package state

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// From [Version8] on, a named request's outcome is kept for good. Once it is no longer among the latest decisions it
// waits here, until the leader has put it in the index that the record's tree has. The state can't read that index. So
// the leader looks there for a name that [requests.Spent] may have, and its verdict says how far the record had come.

// maxUnindexed bounds each of the two queues, for when no segment can be written. A landing may settle every revision at once.
const maxUnindexed = MaxRevisions + spareRevisions + 2*MaxRequests

// oldIDs are the named requests that are older than the latest decisions.
type oldIDs struct {
	// Staged may still land or be dropped. The outcomes in Settled are final. Both are oldest first.
	Staged  []*decision `json:"staged,omitempty"`
	Settled []*decision `json:"settled,omitempty"`
	// Removed is how many have ever left Settled.
	Removed uint64 `json:"removed,omitempty"`
	// Lost has the names that the index may lack: an earlier release or a recovery lost their outcomes.
	Lost checkpoint.Filter `json:"lost,omitempty"`
	// Doubted are the versions of a log that a recovery didn't find in the head's history.
	Doubted []versionRange `json:"doubted,omitempty"`
}

type versionRange struct{ First, Last uint64 }

// An OldID is one entry of the index.
type OldID struct {
	Key     string // the digest of a publisher's name for a request, in hex
	Outcome string // for [State.OldDecision]
}

// beginOldIDs follows a change of the cluster version.
func (s *State) beginOldIDs() {
	if q := &s.Requests; s.AtVersion8() && q.Old == nil {
		q.Old = &oldIDs{Lost: slices.Clone(q.Spent)}
	}
}

// lost returns the names that may have been used, and whose outcomes nothing has.
func (q *requests) lost() checkpoint.Filter {
	if q.Old == nil {
		return q.Spent
	}
	return q.Old.Lost
}

// all returns every decision that is in memory.
func (q *requests) all() []*decision {
	if q.Old == nil {
		return q.Decisions
	}
	return slices.Concat(q.Old.Settled, q.Old.Staged, q.Decisions)
}

// retire takes a named request that has left the latest decisions.
func (q *requests) retire(r *decision) {
	q.Spent.Add(r.Name, r.Refusal != nil)
	if q.Old == nil {
		delete(q.byDigest, r.Name)
		return
	}
	r.ID, r.Job, r.Reverted = "", "", nil
	q.enqueue(r)
}

func (q *requests) enqueue(r *decision) {
	queue := &q.Old.Settled
	if r.awaitsLanding() {
		queue = &q.Old.Staged
	}
	if *queue = append(*queue, r); len(*queue) <= maxUnindexed {
		return
	}
	oldest := (*queue)[0]
	*queue = (*queue)[1:]
	if queue == &q.Old.Settled {
		q.Old.Removed++
	}
	if oldest.Name != "" {
		delete(q.byDigest, oldest.Name)
		q.Old.Lost.Add(oldest.Name, oldest.Refusal != nil)
	}
}

// settleOld follows a change to the fate of staged requests. One that was dropped has lost its name.
func (q *requests) settleOld() {
	if q.Old == nil {
		return
	}
	staged := q.Old.Staged
	q.Old.Staged = nil
	for _, r := range staged {
		if r.Name != "" {
			q.enqueue(r)
		}
	}
}

// CountUnindexedIDs returns how many outcomes are ready for the index.
func (s *State) CountUnindexedIDs() int {
	if s.Requests.Old == nil {
		return 0
	}
	return len(s.Requests.Old.Settled)
}

// UnindexedIDs returns up to limit of those, and the [Archive.IDs] that says that the index has them.
func (s *State) UnindexedIDs(limit int) (ids []OldID, through uint64) {
	count := min(limit, s.CountUnindexedIDs())
	if count == 0 {
		return nil, 0
	}
	for _, r := range s.Requests.Old.Settled[:count] {
		if r.Name != "" {
			outcome := *r
			outcome.Name = ""
			encoded, _ := json.Marshal(outcome) // it has no value that can fail
			ids = append(ids, OldID{indexKey(r.Name), string(encoded)})
		}
	}
	return ids, s.Requests.Old.Removed + uint64(count)
}

func indexKey(name string) string {
	sum, _ := base64.RawStdEncoding.DecodeString(name) // digest made it
	return hex.EncodeToString(sum)
}

// noteIndexed lets go of the outcomes that an [Archive] has put in the index.
func (q *requests) noteIndexed(through uint64) {
	if q.Old == nil || through <= q.Old.Removed {
		return
	}
	count := min(through-q.Old.Removed, uint64(len(q.Old.Settled)))
	for _, r := range q.Old.Settled[:count] {
		delete(q.byDigest, r.Name)
	}
	q.Old.Settled = slices.Clone(q.Old.Settled[count:])
	q.Old.Removed += count
}

// OldIDKeys returns the keys under which the index may have a request's outcome. There are none if [State.Decision] is enough.
func (s *State) OldIDKeys(by credential.Identity, id, name string, shared ...string) (keys []string) {
	q := &s.Requests
	if q.Old == nil || name == "" || q.byDigest[digest(by.Name, "id", id)] != nil {
		return nil
	}
	for _, key := range nameKeys(by, name, shared) {
		if known := q.byDigest[key]; known != nil && s.holdsName(known) {
			return keys
		} else if known == nil && q.Spent.Has(key, false) {
			keys = append(keys, indexKey(key))
		}
	}
	return keys
}

// missedOldID reports whether the index may have gained a name since the record had so many segments.
func (s *State) missedOldID(by credential.Identity, id, name, shared string, segments uint64) bool {
	return segments != s.Record.Segments && len(s.OldIDKeys(by, id, name, shared)) > 0
}

// OldDecision is the answer to a request whose name the index has.
func (s *State) OldDecision(outcome string) Result {
	var r decision
	if err := json.Unmarshal([]byte(outcome), &r); err != nil {
		return Result{Err: fmt.Errorf("the index of ids: %w", err)}
	}
	version := max(r.Version, r.LandedIn)
	doubted := slices.ContainsFunc(s.Requests.Old.Doubted, func(d versionRange) bool { return d.First <= version && version <= d.Last })
	if r.Refusal == nil && (doubted || !s.SurvivedRecoveries(version)) {
		r.Refusal = doubtOf(version)
	}
	return s.resultOf(&r, true)
}

// restoreOldIDs follows a recovery, whose log had reached version logHead, with that record.
func (s *State) restoreOldIDs(r Recover, logHead uint64, logged Record) {
	q := &s.Requests
	if q.Old == nil {
		return
	}
	q.settleOld()
	sameIndex := logged.Tree == s.Record.Tree && slices.Equal(logged.Closed, s.Record.Closed)
	if !sameIndex || (len(r.OldIDs) > 0 && !r.OldIDsLogged) {
		q.Old.Lost = slices.Clone(q.Spent)
	}
	if r.Descent.Through < logHead && q.Old.Removed > 0 {
		q.Old.Doubted = append(q.Old.Doubted, versionRange{r.Descent.Through + 1, logHead})
	}
}

// ErrLostID refuses a name that may have been used, though nothing has its outcome.
func ErrLostID(name string) error {
	return fail.As(control.ErrForgotten, "the id %q was used over %d requests ago; if this is a new change, give it a new id", name, checkpoint.Recent)
}
