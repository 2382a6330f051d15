package state

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// recoverer stands for the publisher or admin in what a recovery does.
const recoverer = "recover"

// Recover starts again from what is left after a majority was lost. Package recovery/plan decides
// it. It is first applied while no node runs.
type Recover struct {
	// Version is the newest of the release that made it, on which all its nodes start. Release 0.6.0 named none.
	Version ClusterVersion `json:",omitempty"`

	Lists     [][]byte // the key lists that follow the state's; the last opens a fresh range
	Secret    string
	Retention time.Duration

	// Content is the version whose tree the fresh range begins with, under Stamp.
	Content trust.SignedRoot
	Stamp   int64
	// Pruned says that the tree is that version's less what nobody had of it.
	Pruned bool `json:",omitempty"`
	// LeftOut are those paths, unless they aren't all known.
	LeftOut []control.Path `json:",omitempty"`
	// Undone are the paths in which the tree differs from the log's head, if that is given up and they are known.
	Undone []control.Path `json:",omitempty"`
	// Certain is the last of the log's versions that may keep its number.
	Certain uint64
	// Adopted are the later versions of the content's history that others had, oldest first.
	Adopted []trust.SignedRoot
	// Retained are the versions, of either kind, that stay readable, oldest first.
	Retained []uint64

	// Descent says which of the log's requests the content includes.
	Descent Descent
	// IDs are others that it includes, or may.
	IDs    []checkpoint.ID
	OldIDs checkpoint.Filter `json:",omitempty"`
	// OldIDsLogged says that the log has seen all of those.
	OldIDsLogged bool `json:",omitempty"`

	// LeftBehind are the nodes of the cluster that it replaces.
	LeftBehind []LeftNode `json:",omitempty"`

	// These replace the state's.
	Takedowns  []trust.Order
	Grants     []checkpoint.Grant
	Resumable  []string
	Unmirrored Unmirrored
	// Recorded is how far the audit log in Unmirrored has come.
	Recorded   Recorded
	Checkpoint Restart
}

// Recorded is the state whose acts an audit log has.
type Recorded struct {
	Head   uint64
	Orders []trust.Order
	Grants []checkpoint.Grant
}

// A Descent says how much of one history led to a version: all up to Through, and none from DroppedFrom on.
type Descent struct{ Through, DroppedFrom uint64 }

// A Fate says whether a version led to the head.
type Fate int

// The fates of a version.
const (
	Included Fate = iota
	Unknown
	Dropped
)

// Of returns the fate of one of the history's versions.
func (d Descent) Of(version uint64) Fate {
	switch {
	case version <= d.Through:
		return Included
	case version < d.DroppedFrom:
		return Unknown
	}
	return Dropped
}

func (s *State) recover(r Recover, now time.Time) error {
	chain, err := Extend(s.chain, r.Lists)
	if err != nil {
		return err
	}
	if chain.Latest().Current().First <= s.chain.Latest().Current().Last {
		return errors.New("the key list does not open a fresh range of numbers")
	}
	if err := s.adopt(chain, r.Secret); err != nil {
		return err
	}
	if r.Version >= Version9 {
		s.Version = r.Version
	}
	if err := s.signOrders(r.Takedowns); err != nil {
		return err
	}
	s.Version = cmp.Or(r.Version, Version6)
	s.beginOldIDs()
	logHead, logged := s.Head().Version, s.Record
	s.Halt = ""
	s.restoreUnmirrored(r.Unmirrored)
	s.noteLeftBehind(r.LeftBehind)
	s.restoreVersions(r)
	if s.AtVersion7() {
		s.restoreTagOnly(r.Checkpoint.Tags, r.Certain, now)
	}
	s.restoreGrants(r.Grants, r.Resumable, now)
	s.restoreUnlisted(r.Unmirrored.Unlisted)
	s.endJobKeys()
	s.Record.addFoundGrants(r.Recorded.Grants, r.Grants, now)
	s.Record.addFoundOrders(r.Recorded.Orders, s.takedowns.Orders, now)

	draft := Draft{
		Tree: r.Content.Tree, Size: r.Content.Size, Count: r.Content.Count,
		Stamp: NextStamp(r.Content.Root, NextStamp(s.Head().Root, r.Stamp)), Retention: r.Retention,
		Message: fmt.Sprintf(recoveredMessage, r.Content.Version),
	}
	if err := s.addVersion(recoverer, draft); err != nil {
		return err
	}
	s.restoreRequests(r)
	if s.AtVersion9() {
		s.noteUnlogged(r, logHead)
	}
	s.restoreOldIDs(r, logHead, logged)
	s.restoreStagedNames()
	if !s.AtVersion7() { // which took stamps for the time, though they can run ahead
		now = time.Unix(max(now.Unix(), draft.Stamp), 0).UTC()
	}
	_, expiries := s.expireKeys(now)
	s.Record.add(0, expiries...)
	return nil
}

func (s *State) restoreVersions(r Recover) {
	s.dropUnless(func(version uint64) bool { return version <= r.Certain })
	for _, root := range r.Adopted {
		if root.Version > r.Recorded.Head {
			s.Record.addAdopted(s.Head(), root)
		}
		s.retain(root)
	}
	s.dropUnless(func(version uint64) bool {
		_, retained := slices.BinarySearch(r.Retained, version)
		return retained
	})
}

// restoreTagOnly marks the adopted versions whose retention had ended, which only a log notes.
func (s *State) restoreTagOnly(tags []checkpoint.Tag, certain uint64, now time.Time) {
	for _, tag := range tags {
		root, retained := s.Root(tag.Number)
		adopted := retained && certain < tag.Number && tag.Number < s.Head().Version
		if adopted && !tag.Deleted && tag.Until > 0 && now.Sub(time.Unix(tag.Until, 0)) > root.Retention {
			s.Ledger.Remove(tag.Number)
			s.Ledger.AddTagOnly(tag.Number, root.Retention)
		}
	}
}

// addAdopted records a version that is about to follow the head.
func (r *Record) addAdopted(head, root trust.SignedRoot) {
	entry := VersionEntry(head.Root, root.Root)
	if !root.Parent.IsZero() && root.Parent != head.ID() { // the difference would include other versions' changes
		entry.To = entry.From
		entry.PathsUnknown = true
	}
	// An entry of the log's with this number is not of this history.
	r.Pending = slices.DeleteFunc(r.Pending, func(e Entry) bool { return e.Version == root.Version })
	r.Pending = append(r.Pending, entry)
}

// restoreRequests makes a request count as landed only if the head descends from its version. One that
// was dropped can be made again. If that is unknown, to call it landed and to land it could both be wrong.
func (s *State) restoreRequests(r Recover) {
	q := &s.Requests
	keys := s.chain.Latest()
	if s.AtVersion7() && r.Descent.Of(r.Content.Version) != Included {
		q.UnloggedBefore = keys.Epoch()
	}
	if s.AtVersion7() && r.Pruned {
		q.PrunedBefore = keys.Epoch()
	}
	q.Spent = q.Spent.With(r.OldIDs)
	numberOf := func(version uint64) uint64 {
		if (version > r.Certain && len(r.Adopted) == 0) || keys.Before(version+1) != version {
			return s.Head().Version // its own is no longer its
		}
		return version
	}
	for _, request := range q.all() {
		if request.Refusal != nil {
			continue
		}
		if request.awaitsLanding() { // its fate is its stage's
			request.Version = s.Head().Version
			continue
		}
		request.Version = cmp.Or(request.LandedIn, request.Version)
		switch r.Descent.Of(request.Version) {
		case Included:
			request.setVersion(numberOf(request.Version))
		case Unknown:
			request.Refusal = doubtOf(request.Version)
		case Dropped:
			delete(q.byDigest, request.Name)
			*request = decision{ID: request.ID, Refusal: &control.Failure{Message: "the request was lost when the origin was recovered"}}
		}
	}
	logged := q.count()
	for _, id := range r.IDs {
		if id.Doubtful {
			q.restore(id, decision{Version: id.Version, Refusal: doubtOf(id.Version)})
		} else {
			q.restore(id, decision{Version: numberOf(id.Version), Made: id.Made})
		}
	}
	if s.AtVersion9() {
		s.restoreDigests(r.Unmirrored.Digests, logged, numberOf)
	}
}

// SurvivedRecoveries reports whether every recovery since a version has kept its number and all its files.
func (s *State) SurvivedRecoveries(version uint64) bool {
	return s.chain.Latest().Before(version+1) == version && trust.Epoch(version) >= s.Requests.PrunedBefore
}

// setVersion says which version has the changes of a request that has landed.
func (r *decision) setVersion(version uint64) {
	r.Version = version
	if r.Staged != nil {
		r.LandedIn = version
	}
}

func doubtOf(version uint64) *control.Failure {
	return &control.Failure{Message: fmt.Sprintf("the request landed as version %d, which may be of a history that a recovery dropped: "+
		"if the head lacks its changes, publish them again with a new id", version)}
}

// restore gives an id an outcome, unless it is known to have landed.
func (q *requests) restore(id checkpoint.ID, outcome decision) {
	outcome.Name = base64.RawStdEncoding.EncodeToString(id.Name[:])
	if id.Digest != [checkpoint.NameSize]byte{} {
		outcome.Digest = base64.RawStdEncoding.EncodeToString(id.Digest[:])
	}
	if id.Staged { // a stage's name isn't public
		outcome.Staged = &control.StageRevision{Revision: id.Revision}
		outcome.LandedIn = outcome.Version
	}
	switch known := q.byDigest[outcome.Name]; {
	case known == nil:
		// No request has that ID. It must not be the name, since a refusal is found by its ID alone.
		outcome.ID = digest("", "restored", outcome.Name)
		q.add(&outcome)
	case known.Refusal != nil || known.awaitsLanding():
		outcome.ID = known.ID
		*known = outcome
	}
}

// Contradicts reports whether note should stop publishing: it is a signed root
// that the state lacks, and no recovery has since left its numbers behind.
//
// The leader asks this before it proposes a witness. Applying one must go on
// asking only [State.Lacks], or a stored log would give another state.
func (s *State) Contradicts(note []byte) bool {
	theirs, lacks := s.Lacks(note)
	return lacks && trust.Epoch(theirs.Version) == s.chain.Latest().Epoch()
}
