package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// recoverer stands for the publisher or admin in what a recovery does.
const recoverer = "recover"

// Recover starts again from what is left after a majority was lost. It is
// applied while no node runs, and only the snapshot that follows it is stored.
type Recover struct {
	Lists      [][]byte `json:"lists"` // the key lists that follow the state's; the last opens a fresh range
	Secret     string   `json:"secret"`
	Plan       Plan     `json:"plan"`
	Checkpoint Restart  `json:"checkpoint,omitzero"`
	// Takedowns are the orders, of the log and of other servers, that are to stand.
	Takedowns []trust.Order `json:"takedowns,omitempty"`
	// Tree, unless zero, is the plan's content with later stamps on some entries.
	Tree object.ID `json:"tree,omitzero"`
	// Named are the requests whose names the adopted roots gave.
	Named []trust.Named `json:"named,omitempty"`
	// Nameless are the digests for [State.MadeNamelessly].
	Nameless []uint64 `json:"nameless,omitempty"`
	// Revoked are the keys that the admin has noted as revoked.
	Revoked []string `json:"revoked,omitempty"`
	// RecordLost says that no server has the permanent record's tree.
	RecordLost bool `json:"record_lost,omitempty"`
	// Lost are the versions, of the log's or the plan's, that no server has whole.
	Lost      []uint64      `json:"lost"`
	Stamp     int64         `json:"stamp"`
	Retention time.Duration `json:"retention"`
}

// Evidence is what a recovery knows besides the log that made the state.
type Evidence struct {
	// Committed is the newest version whose entry the log marks as committed.
	Committed uint64
	// Elected says that the log is the most up to date of a majority's.
	Elected bool
	// Signed are the verified roots that servers showed. Only a committed root
	// is ever signed, so each is part of the history.
	Signed []trust.SignedRoot
	// Shared has, for servers that are ahead of the log, the last of its versions that each has too.
	Shared []uint64
	// UpTo, unless 0, is the last version that the operator wants.
	UpTo uint64
}

// A Plan says which versions a recovery keeps.
//
// The end of a log may never have been committed, and the lost nodes may have
// given those numbers to other content. So a version of the log keeps its number
// only on evidence. Without any, its changes still live on in Content.
type Plan struct {
	// Certain is the last of the log's versions to keep its number.
	Certain uint64 `json:"certain"`
	// Adopted are the later versions that other servers showed, oldest first.
	Adopted []trust.SignedRoot `json:"adopted"`
	// Content is the newest version of all, which the fresh range begins with.
	Content trust.SignedRoot `json:"content"`
	// Forked, unless 0, is the first number known to have been published with two
	// different contents, as when a backup was started without a recovery.
	Forked uint64 `json:"forked"`
	// Foreign says that Content may be of the other history, and so lack the log's changes from Forked on.
	Foreign bool `json:"foreign,omitempty"`
	// Parted, unless 0, says that the fork may have begun as early as this, below Forked, in versions that no server has.
	Parted uint64 `json:"parted,omitempty"`
}

// PlanRecovery weighs the evidence against the state, to which every entry of
// the log has been applied.
func (s *State) PlanRecovery(e Evidence) Plan {
	unwanted := func(root trust.SignedRoot) bool { return e.UpTo > 0 && root.Version > e.UpTo }
	byVersion := func(a, b trust.SignedRoot) int { return cmp.Compare(a.Version, b.Version) }
	signed := slices.SortedStableFunc(slices.Values(e.Signed), byVersion)
	signed = slices.DeleteFunc(signed, unwanted)

	// A signed root vouches for itself, for its parent, and so for all before them.
	plan := Plan{Certain: e.Committed}
	for _, root := range signed {
		if own, ok := s.Root(root.Version); ok && own.ID() == root.ID() {
			plan.Certain = max(plan.Certain, own.Version)
		}
		if own, ok := s.Root(root.Version - 1); ok && own.ID() == root.Parent {
			plan.Certain = max(plan.Certain, own.Version)
		}
	}
	for _, root := range signed {
		plan.Forked = cmp.Or(plan.Forked, s.forkShownBy(root, plan.Certain))
	}
	later := slices.DeleteFunc(signed, func(root trust.SignedRoot) bool { return root.Version <= plan.Certain })
	adopted, forked := oneHistory(later)
	plan.Adopted = adopted
	plan.Forked = cmp.Or(plan.Forked, forked)
	if shown := s.HaltedBy(); shown <= min(s.Head().Version, cmp.Or(e.UpTo, shown)) { // not above the head, so another root with that number
		plan.Forked = cmp.Or(plan.Forked, shown)
	}
	if len(adopted) > 0 {
		plan.Content = adopted[len(adopted)-1]
		own, _ := s.Root(plan.Certain)
		plan.Foreign = plan.Forked > 0 && adopted[0].Parent != own.ID()
		if first := s.lastShared(e, plan.Forked) + 1; plan.Foreign && first < plan.Forked {
			plan.Parted = first
		}
		return plan
	}

	for _, own := range s.roots {
		if !unwanted(own) {
			plan.Content = own
		}
	}
	if e.Elected || plan.Certain > plan.Content.Version {
		plan.Certain = plan.Content.Version
	}
	return plan
}

// lastShared returns the last version below a fork that the other history is known to have too, or 0.
func (s *State) lastShared(e Evidence, forked uint64) (last uint64) {
	own, _ := s.Root(forked)
	parent, _ := s.Root(forked - 1)
	for _, root := range e.Signed {
		if root.Version == forked && root.Root != own.Root && root.Parent == parent.ID() {
			return parent.Version
		}
	}
	for _, version := range e.Shared {
		if version < forked {
			last = max(last, version)
		}
	}
	return last
}

// oneHistory returns those of the roots, which are in order, that may have led to the
// newest. It also returns the first number that they show to have had two contents, or 0.
func oneHistory(roots []trust.SignedRoot) (history []trust.SignedRoot, forked uint64) {
	var child trust.SignedRoot      // the oldest taken so far
	foreign := map[object.ID]bool{} // the parents of roots of another history
	for _, root := range slices.Backward(roots) {
		id := root.ID()
		switch {
		case root.Root == child.Root:
		case id == child.Parent, child.Version == 0, root.Version+1 < child.Version && !foreign[id]:
			history = append(history, root)
			child = root
		default:
			foreign[root.Parent] = true
			forked = root.Version
		}
	}
	slices.Reverse(history)
	return history, forked
}

// forkShownBy returns the version, up to certain, that root proves to have had
// another content elsewhere, or 0.
func (s *State) forkShownBy(root trust.SignedRoot, certain uint64) uint64 {
	if own, ok := s.Root(root.Version - 1); ok && own.Version <= certain && own.ID() != root.Parent {
		return own.Version
	}
	if own, ok := s.Root(root.Version); ok && own.Version <= certain && own.ID() != root.ID() {
		return own.Version
	}
	return 0
}

// Kept returns the versions that keep their numbers under a plan, oldest first.
func (s *State) Kept(plan Plan) []trust.SignedRoot {
	own := slices.DeleteFunc(slices.Clone(s.roots), func(root trust.SignedRoot) bool { return root.Version > plan.Certain })
	return append(own, plan.Adopted...)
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

	if err := s.signOrders(r.Takedowns); err != nil {
		return err
	}
	var doubtful []uint64
	for _, root := range s.roots {
		if root.Version > r.Plan.Certain {
			doubtful = append(doubtful, root.Version)
		}
	}
	s.drop(doubtful)
	for _, root := range r.Plan.Adopted {
		entry := VersionEntry(s.Head().Root, root.Root)
		if !root.Parent.IsZero() && root.Parent != s.Head().ID() { // the difference would include other versions' changes
			entry.To = entry.From
			entry.PathsUnknown = true
		}
		// An entry of the log's with this number was never committed.
		s.Record.Pending = slices.DeleteFunc(s.Record.Pending, func(e Entry) bool { return e.Version == root.Version })
		s.Record.Pending = append(s.Record.Pending, entry)
		s.roots = append(s.roots, root)
		s.Ledger.Add(root.Version, root.Retention)
	}
	s.drop(r.Lost)
	s.Halt = ""
	s.suspendGrants()
	s.revokeMirrors(r.Revoked, now)
	s.Nameless = s.Nameless.with(r.Nameless)
	if r.RecordLost {
		s.Record = Record{Pending: s.Record.Pending}
	}

	content := r.Plan.Content
	draft := Draft{
		Tree: cmp.Or(r.Tree, content.Tree), Size: content.Size, Count: content.Count,
		Stamp: NextStamp(content.Root, NextStamp(s.Head().Root, r.Stamp)), Retention: r.Retention,
		Message: fmt.Sprintf("recovered from version %d", content.Version),
	}
	if err := s.addVersion(recoverer, draft); err != nil {
		return err
	}
	s.redirectRequests(r.Plan)
	for _, named := range r.Named {
		s.Requests.restore([]checkpoint.ID{{Name: named.Digest, Version: named.Version, Made: named.Made}})
	}
	return nil
}

// redirectRequests corrects the records of requests whose versions have lost
// their numbers. One whose changes may not be in the head can be made again, unless
// they may be there too: then to call it landed and to land it could both be wrong.
func (s *State) redirectRequests(plan Plan) {
	keys := s.chain.Latest()
	leftOut := func(version uint64) bool {
		cutOff := keys.Before(version+1) != version // by an earlier recovery or rotation that this log never saw
		return (len(plan.Adopted) > 0 && cutOff) || (plan.Foreign && version >= plan.Forked)
	}
	for _, request := range s.Requests.Records {
		switch {
		case plan.Parted > 0 && plan.Parted <= request.Version && request.Version <= plan.Certain && !leftOut(request.Version):
			why := fmt.Sprintf("the request landed as version %d, which may be of a history that a recovery dropped: "+
				"if the head lacks its changes, publish them again with a new id", request.Version)
			*request = record{ID: request.ID, Name: request.Name, Refusal: &control.Failure{Message: why}}
		case request.Version <= plan.Certain && !leftOut(request.Version):
		case len(plan.Adopted) == 0 && request.Version <= plan.Content.Version:
			request.Version = s.Head().Version
		default:
			delete(s.Requests.byDigest, request.Name)
			*request = record{ID: request.ID, Refusal: &control.Failure{Message: "the request was lost when the origin was recovered"}}
		}
	}
}

// Contradicts reports whether note should stop publishing: it is a signed root
// that the state lacks, and no recovery has since left its numbers behind.
//
// The leader asks this before it proposes a witness. Applying one must go on
// asking only [State.Lacks], or a stored log would give another state.
func (s *State) Contradicts(note []byte) bool {
	shown, lacks := s.Lacks(note)
	return lacks && trust.Epoch(shown.Version) == s.chain.Latest().Epoch()
}
