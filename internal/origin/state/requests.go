package state

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

const (
	// MaxRequests is how many decided requests are remembered, at about 130 bytes
	// each in a snapshot. A retry from before them is refused.
	MaxRequests = 20_000
	// maxRefusal bounds the text kept of a refusal, for a retry to read.
	maxRefusal = 200
)

// requests remembers what became of the latest requests. Nothing that it
// forgets can land again: an id says how many requests had been decided when
// it was issued, a renewal how many by then, and a name leaves a trace in Spent
// and its outcome in Old.
type requests struct {
	Decisions []*decision       `json:"records"` // oldest first
	Forgotten uint64            `json:"forgotten"`
	Spent     checkpoint.Filter `json:"spent,omitempty"`
	Old       *oldIDs           `json:"old,omitempty"` // nil before [Version8]
	// Renewed has the count at each slow request's last renewal, by the digest of its id.
	Renewed map[string]uint64 `json:"renewed,omitempty"`

	// UnloggedBefore is the epoch of the last recovery that kept what its log lacked, and so lost requests that had landed.
	UnloggedBefore uint64 `json:"unlogged_before,omitempty"`
	// PrunedBefore is the epoch of the last recovery that left files out, which any earlier request may have brought.
	PrunedBefore uint64 `json:"pruned_before,omitempty"`
	// Missed has the version that each of some names made, in a history that a recovery lost. It needs [Version9].
	Missed map[string]uint64 `json:"missed,omitempty"`
	// Unlogged needs it too.
	Unlogged Unlogged `json:"unlogged,omitempty"`

	byDigest map[string]*decision
}

type decision struct {
	ID   string `json:"id,omitempty"`   // a digest; only of the latest
	Name string `json:"name,omitempty"` // a digest; only of requests that landed, or may have
	// Digest is as from [State.RequestDigests], for one that landed, from [Version7] on.
	Digest string `json:"digest,omitempty"`
	// Job is the same for all of a maker's jobs that have one name for their requests. It is only of the latest.
	Job      string           `json:"job,omitempty"`
	Reverted []control.Path   `json:"reverted_in,omitempty"`
	Version  uint64           `json:"v,omitempty"`
	Made     bool             `json:"made,omitempty"`
	Counts   Counts           `json:"n,omitzero"`
	Refusal  *control.Failure `json:"refusal,omitempty"`
	// These are as in [control.Outcome].
	Staged    *control.StageRevision `json:"staged,omitempty"`
	FromStage *control.StageRevision `json:"from_stage,omitempty"`
	// LandedIn is the version that took in a staged request's changes. Until then it is 0, and
	// no checkpoint has the name, since mirrors could restore that but not the changes.
	LandedIn uint64 `json:"landed_in,omitempty"`
	// StagedAs is only of a request that a backup has restored.
	StagedAs *StagedAs `json:"staged_as,omitempty"`
}

// awaitsLanding reports whether only a stage has the request's changes.
func (r *decision) awaitsLanding() bool { return r.Staged != nil && r.LandedIn == 0 }

// NewRequestID issues an id. It changes nothing.
func (s *State) NewRequestID() string {
	return strconv.FormatUint(s.Requests.count(), 10) + "." + rand.Text() + s.epochSuffix()
}

// forStage begins the random part of a request's id, which has no other small letter, if it is to add to a stage.
const forStage = ".s"

// ForStage marks a new id, so that every node lets other uploads go ahead of its own. That is all that the mark does.
func ForStage(id string) string { return strings.Replace(id, ".", forStage, 1) }

// IsForStage reports whether an id has that mark.
func IsForStage(id string) bool { return strings.Contains(id, forStage) }

// lastID returns the digest of the last decided request's id, which is random, or "".
func (q *requests) lastID() string {
	if len(q.Decisions) == 0 {
		return ""
	}
	return q.Decisions[len(q.Decisions)-1].ID
}

// epochSuffix ends each id that has been issued since the last recovery.
func (s *State) epochSuffix() string {
	epoch := s.chain.Latest().Epoch()
	if epoch == 0 {
		return ""
	}
	return "." + strconv.FormatUint(epoch, 10)
}

// issuedAt returns how many requests had been decided when id was issued.
func issuedAt(id string) (uint64, error) {
	count, random, _ := strings.Cut(id, ".")
	n, err := strconv.ParseUint(count, 10, 64)
	if err != nil || random == "" || len(id) > 64 {
		return 0, fail.As(fail.ErrUsage, "%.64q is not a request id that the origin issued", id)
	}
	return n, nil
}

// CheckRequestID refuses text that is not the id of a request.
func CheckRequestID(id string) error {
	_, err := issuedAt(id)
	return err
}

// digest stands for an id or a name, in one publisher's own space.
func digest(publisher, kind, text string) string {
	sum := sha256.Sum256([]byte(publisher + "\x00" + kind + "\x00" + text))
	return base64.RawStdEncoding.EncodeToString(sum[:checkpoint.NameSize])
}

// epochOf returns the epoch in which a request's id was issued.
func epochOf(id string) uint64 {
	_, rest, _ := strings.Cut(id, ".")
	_, suffix, _ := strings.Cut(rest, ".")
	epoch, _ := strconv.ParseUint(suffix, 10, 64) // the first has no suffix
	return epoch
}

// find returns the record of the request or, failing that, of its name.
func (s *State) find(by credential.Identity, id, name string, shared ...string) (r *decision, byName bool, err error) {
	q := &s.Requests
	if r := q.byDigest[digest(by.Name, "id", id)]; r != nil {
		return r, false, nil
	}
	for _, key := range nameKeys(by, name, shared) {
		switch r := q.byDigest[key]; {
		case r != nil && s.holdsName(r):
			return r, true, nil
		case r != nil:
		case q.lost().Has(key, true): // the audit log would call it landed
			return nil, false, fmt.Errorf("the id %q may be of a history that a recovery dropped: if the head lacks its changes, publish them again with a new id", name)
		case q.lost().Has(key, false):
			return nil, false, ErrLostID(name)
		case q.Missed[key] != 0 && !q.Spent.Has(key, false): // or else it has landed here since, and the index has it
			if err := s.checkNotReturned(key, name); err != nil {
				return nil, false, err
			}
		}
	}
	since, err := q.openAt(by.Name, id)
	if err != nil {
		return nil, false, err
	}
	if since < q.Forgotten {
		return nil, false, fail.As(control.ErrForgotten, "the request is over %d requests old, so the origin no longer knows whether it landed", MaxRequests)
	}
	return nil, false, nil
}

func (s *State) noteLanded(by credential.Identity, id, name string, r decision, shared ...string) {
	own := ""
	if keys := nameKeys(by, name, shared); len(keys) > 0 {
		own = keys[0]
		if len(keys) > 1 && s.AtVersion9() {
			s.Requests.addNamed(r, digest(by.Name, "job", id), keys[1])
			r.Job = s.SharedName(by, name, nil)
		}
	}
	s.Requests.addNamed(r, digest(by.Name, "id", id), own)
}

func (q *requests) addNamed(r decision, id, name string) {
	if revoked := q.byDigest[name]; revoked != nil { // whose drop must not free the name again
		revoked.Name = ""
	}
	r.ID, r.Name = id, name
	q.add(&r)
}

func (q *requests) refuse(publisher, id string, why error) {
	failure, _ := control.Describe(why)
	text := strings.ToValidUTF8(failure.Message[:min(len(failure.Message), maxRefusal)], "")
	q.add(&decision{ID: digest(publisher, "id", id), Refusal: &control.Failure{Kind: failure.Kind, Message: text}})
}

// count returns how many requests have ever been decided.
func (q *requests) count() uint64 { return q.Forgotten + uint64(len(q.Decisions)) }

// idsSince returns the named requests that have landed since count returned that number.
func (q *requests) idsSince(count uint64) []checkpoint.ID {
	return idsOf(q.Decisions[max(count, q.Forgotten)-q.Forgotten:])
}

func idsOf(records []*decision) (ids []checkpoint.ID) {
	for _, r := range records {
		name, _ := base64.RawStdEncoding.DecodeString(r.Name) // digest made it
		if len(name) != checkpoint.NameSize || r.awaitsLanding() {
			continue
		}
		id := checkpoint.ID{Name: [checkpoint.NameSize]byte(name), Version: r.Version, Made: r.Made, Doubtful: r.Refusal != nil}
		asked, _ := base64.RawStdEncoding.DecodeString(r.Digest) // likewise
		copy(id.Digest[:], asked)
		if r.Staged != nil {
			id.Version, id.Staged, id.Revision = r.LandedIn, true, r.Staged.Revision
		}
		ids = append(ids, id)
	}
	return ids
}

// completeFrom returns the version from which no request has been forgotten.
func (q *requests) completeFrom(head uint64) uint64 {
	if q.Forgotten == 0 {
		return 0
	}
	for _, r := range q.Decisions {
		if r.Refusal == nil {
			return r.Version + 1
		}
	}
	return head + 1
}

func (q *requests) add(r *decision) {
	q.Decisions = append(q.Decisions, r)
	q.index(r)
	if len(q.Decisions) <= MaxRequests {
		return
	}
	oldest := q.Decisions[0]
	q.Decisions = q.Decisions[1:]
	q.Forgotten++
	delete(q.byDigest, oldest.ID)
	if oldest.Name != "" {
		q.retire(oldest)
	}
}

func (q *requests) index(r *decision) {
	if q.byDigest == nil {
		q.byDigest = map[string]*decision{}
	}
	if r.ID != "" {
		q.byDigest[r.ID] = r
	}
	if r.Name != "" {
		q.byDigest[r.Name] = r
	}
}

func (q *requests) reindex() {
	for _, r := range q.all() {
		q.index(r)
	}
}
