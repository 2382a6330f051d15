// Package state is what the origin's nodes agree on: the retained versions, the
// keys, the grants, the takedowns, the latest acts, and what became of recent requests.
//
// It has no socket, disk or clock. Equal logs give equal states, signatures
// included. Invariants:
//   - A version's number is above every earlier one's, and its stamp no earlier.
//     Roots and checkpoints are signed only here, so only once committed.
//   - A request is decided once, however often it is sent.
//   - A command that is refused changes nothing but the record of its request, and the keys that its date ends.
package state

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/retention"
	"github.com/harborline/slipway/internal/trust"
)

// State is not safe for concurrent use, though any number may read it at once.
type State struct {
	stored
	chain  *trust.Chain
	signer trust.Signer
	roots  []trust.SignedRoot // the retained versions, oldest first

	takedowns  trust.SignedTakedowns
	checkpoint *checkpoint.Checkpoint
	unsigned   unsigned // during Apply
}

// stored is the part of a State that a snapshot holds as it is.
type stored struct {
	Secret   string             `json:"secret"`
	Ledger   retention.Ledger   `json:"ledger"`
	Ticks    uint64             `json:"ticks"`
	Grants   map[string]grant   `json:"grants"` // by key
	Requests requests           `json:"requests"`
	Halt     string             `json:"halt,omitempty"` // why publishing has stopped
	Record   Record             `json:"record,omitzero"`
	Upgraded bool               `json:"upgraded,omitempty"` // release 0.5.0 found no member on 0.3.0
	Version  ClusterVersion     `json:"cluster_version,omitempty"`
	Cluster  checkpoint.Cluster `json:"cluster,omitzero"`
	Late     late               `json:"late,omitzero"`
	Staged   Stages             `json:"stages,omitzero"`
	LostIDs  lostIDs            `json:"lost_ids,omitzero"`
	// HaltedAt is the checkpoint that stopped publishing, if one did.
	HaltedAt checkpoint.Position `json:"halted_at,omitzero"`
	// ListDate is the last that was given to a mirror list under the current key.
	ListDate time.Time `json:"list_date,omitzero"`
	// Suspended are the grants that a recovery took out of force. See suspended.go.
	Suspended []control.Grant `json:"suspended,omitempty"`
	// Resumable names those of them that are [control.Suspension.Resumable].
	Resumable []string `json:"resumable,omitempty"`
	// Countdowns are those of the keys that have yet to expire. See expiry.go.
	Countdowns []countdown `json:"countdowns,omitempty"`
}

type snapshot struct {
	Format     ClusterVersion `json:"format"`
	Lists      [][]byte       `json:"lists"`
	Roots      []string       `json:"roots,omitempty"` // written by withRoots
	Takedowns  string         `json:"takedowns,omitempty"`
	Checkpoint []byte         `json:"checkpoint,omitempty"`
	stored
}

// New returns the state of a repository whose log is empty. The chain holds its
// first key list.
func New(chain *trust.Chain) *State {
	return &State{chain: chain, stored: stored{Grants: map[string]grant{}}}
}

// Snapshot encodes the state. It holds the online key.
func (s *State) Snapshot() ([]byte, error) {
	snap := snapshot{
		Format: s.ClusterVersion(), Lists: Lists(s.chain), Takedowns: string(s.takedowns.Note),
		Checkpoint: s.checkpoint.Encode(0), stored: s.stored,
	}
	rest, err := json.Marshal(&snap)
	if err != nil {
		return nil, err
	}
	return withRoots(rest, s.roots), nil
}

// withRoots adds the field "roots" to an encoded snapshot. They are most of it, and
// json.Marshal would need five times their size in memory.
func withRoots(rest []byte, roots []trust.SignedRoot) []byte {
	size := len(rest)
	for _, root := range roots {
		size += len(root.Note) + len(root.Note)/8 // for escapes
	}
	data := append(make([]byte, 0, size), `{"roots":[`...)
	for i, root := range roots {
		if i > 0 {
			data = append(data, ',')
		}
		quoted, _ := json.Marshal(string(root.Note)) // a string can't fail
		data = append(data, quoted...)
	}
	data = append(data, "],"...)
	return append(data, rest[1:]...)
}

// Restore undoes Snapshot. The chain holds the first key list. Any roots that the
// caller has at hand, oldest first, are shared and not parsed again.
func Restore(chain *trust.Chain, data []byte, parsed ...trust.SignedRoot) (*State, error) {
	var snap snapshot
	err := json.Unmarshal(data, &snap)
	if err = errors.Join(err, checkFormat(snap.Format)); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	s := &State{stored: snap.stored}
	if s.chain, err = Extend(chain, snap.Lists); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if s.Secret != "" {
		if s.signer, err = signerFor(s.chain, s.Secret); err != nil {
			return nil, fmt.Errorf("snapshot: %w", err)
		}
	}
	if s.roots, err = parseRoots(snap.Roots, parsed); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if s.takedowns, err = trust.ParseTakedowns([]byte(snap.Takedowns)); err != nil {
		return nil, fmt.Errorf("snapshot: %w", err)
	}
	if len(snap.Checkpoint) > 0 {
		if s.checkpoint, err = checkpoint.Open(s.chain, nil, snap.Checkpoint); err != nil {
			return nil, fmt.Errorf("snapshot: %w", err)
		}
	}
	s.Requests.reindex()
	return s, nil
}

func parseRoots(notes []string, parsed []trust.SignedRoot) ([]trust.SignedRoot, error) {
	roots := make([]trust.SignedRoot, 0, len(notes))
	for _, note := range notes {
		if len(parsed) > 0 && string(parsed[0].Note) == note {
			roots = append(roots, parsed[0])
			parsed = parsed[1:]
			continue
		}
		root, err := trust.ParseRoot([]byte(note))
		if err != nil {
			return nil, err
		}
		roots = append(roots, root)
		for len(parsed) > 0 && parsed[0].Version <= root.Version {
			parsed = parsed[1:]
		}
	}
	return roots, nil
}

// A Result is what a command came to.
type Result struct {
	control.Settlement
	ListDate time.Time // for [Command.DateList]
	Err      error
	Group    []Result // for [Command.Group] and [Command.Staging]
}

// ErrStale is a command that was worked out against an earlier head or orders. Its
// request stays undecided.
var ErrStale = errors.New("the head has moved")

// Apply executes a committed command, and signs the checkpoint that follows from it.
func (s *State) Apply(c Command) Result { return s.apply(0, c, s.execute) }

// ApplyAt is [State.Apply] for the entry at a log index, and records its acts.
func (s *State) ApplyAt(index uint64, c Command) Result {
	return s.apply(index, c, func(c Command) Result { return s.executeAndRecord(index, c) })
}

func (s *State) apply(index uint64, c Command, execute func(Command) Result) (result Result) {
	s.unsigned = unsigned{requestsFrom: s.Requests.count()}
	s.expireKeys(index, c.Time)
	if c.Group == nil {
		result = execute(c)
	}
	for _, v := range c.Group {
		result.Group = append(result.Group, execute(Command{By: v.By, Time: c.Time, Publish: &v.Publish}))
	}
	if c.Recover != nil && result.Err == nil {
		return Result{Err: s.restartCheckpoints(c.Recover.Checkpoint)}
	}
	if err := s.signChanges(c.Time); err != nil {
		return Result{Err: err}
	}
	return result
}

func (s *State) execute(c Command) Result {
	var err error
	switch {
	case c.isLate() && s.Late.KeySeq == 0:
		err = errNotHeeded
	case c.LateGrant != nil:
		s.takeLateGrant(*c.LateGrant, c.Time)
	case c.Publish != nil:
		return s.publish(c.By, *c.Publish)
	case c.Staging != nil:
		return s.stage(*c.Staging, c.Time)
	case c.ResumeStage != nil:
		err = s.resumeStage(c.By, *c.ResumeStage)
	case c.Spread != nil:
		err = s.spreadStage(c.By, *c.Spread)
	case c.Drop != nil:
		err = s.dropStage(c.By, *c.Drop)
	case c.Tag != nil:
		return s.tag(c.By, *c.Tag)
	case c.LateTag != nil:
		s.takeLateTag(*c.LateTag)
	case c.Settle != "":
		return s.settle(c.By, c.Settle)
	case c.Renew != "":
		s.renew(c.By, c.Renew)
	case c.Tick != nil:
		s.tick(*c.Tick)
	case c.Found != "":
		err = s.found(c.Found)
	case c.Grant != nil:
		err = s.grant(c.By, *c.Grant, c.Time)
	case c.Revoke != "":
		err = s.revoke(c.By, c.Revoke)
	case c.Rotate != nil:
		err = s.rotate(c.By, *c.Rotate)
	case c.Recover != nil:
		err = s.recover(*c.Recover, c.Time)
	case c.Takedown != nil:
		err = s.takeDown(c.By, *c.Takedown)
	case c.Lift != 0:
		err = s.lift(c.By, c.Lift)
	case c.Archive != nil:
		err = s.archive(*c.Archive)
	case c.Raise != 0:
		s.Version = max(s.Version, c.Raise)
	case !c.DateList.IsZero():
		s.ListDate = NextListDate(s.ListDate, c.DateList)
		return Result{ListDate: s.ListDate}
	case c.Cluster != nil:
		s.Cluster = *c.Cluster
	case c.Upgrade:
		s.Upgraded = true
	case c.Acts != nil:
		s.addActs(c.Acts)
	case c.Witness != nil:
		s.witness(c.Witness)
	}
	return Result{Err: err}
}

// Head returns the newest version, which is zero before the first publish.
func (s *State) Head() trust.SignedRoot {
	if len(s.roots) == 0 {
		return trust.SignedRoot{}
	}
	return s.roots[len(s.roots)-1]
}

// Roots returns the retained versions, oldest first. Later commands leave the slice alone.
func (s *State) Roots() []trust.SignedRoot { return slices.Clip(s.roots) }

// Root returns a retained version.
func (s *State) Root(version uint64) (trust.SignedRoot, bool) {
	i, found := s.findRoot(version)
	if !found {
		return trust.SignedRoot{}, false
	}
	return s.roots[i], true
}

func (s *State) findRoot(version uint64) (int, bool) {
	return slices.BinarySearchFunc(s.roots, version, func(r trust.SignedRoot, v uint64) int { return cmp.Compare(r.Version, v) })
}

// NextListDate returns the date of the mirror list that follows one dated last. Readers keep the
// latest list, so the date is a counter first, and the time only where that allows.
func NextListDate(last, now time.Time) time.Time {
	if now.After(last) {
		return now
	}
	return last.Add(time.Millisecond)
}

func (s *State) tick(t Tick) {
	if t.Since == s.Ticks {
		s.Ledger.Advance(t.Elapsed)
		s.countDown(t.Elapsed)
		s.Ticks++
	}
	for _, version := range t.Holds {
		s.Ledger.Hold(version)
	}
	s.Ledger.Spare(s.checkpoint.Keeps)
	s.drop(s.Ledger.Due())
}

// drop takes versions in rising order.
func (s *State) drop(versions []uint64) {
	if len(versions) == 0 {
		return
	}
	for _, version := range versions {
		s.Ledger.Remove(version)
	}
	s.roots = slices.DeleteFunc(slices.Clone(s.roots), func(r trust.SignedRoot) bool {
		_, dropped := slices.BinarySearch(versions, r.Version)
		return dropped
	})
}
