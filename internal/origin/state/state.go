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
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// State is not safe for concurrent use, though any number may read it at once.
type State struct {
	stored
	chain  *trust.Chain
	signer trust.Signer

	takedowns  trust.SignedTakedowns
	checkpoint *checkpoint.Checkpoint
	unsigned   unsigned // during Apply
}

// stored is the part of a State that a snapshot holds as it is.
type stored struct {
	retainedVersions
	grantTable
	Secret   string             `json:"secret"`
	Ticks    uint64             `json:"ticks"`
	Requests requests           `json:"requests"`
	Halt     string             `json:"halt,omitempty"` // why publishing has stopped
	Record   Record             `json:"record,omitzero"`
	Upgraded bool               `json:"upgraded,omitempty"` // only kept, so that an old log gives the snapshot that it always gave
	Version  ClusterVersion     `json:"cluster_version,omitempty"`
	Cluster  checkpoint.Cluster `json:"cluster,omitzero"`
	Late     late               `json:"late,omitzero"`
	Staged   Stages             `json:"stages,omitzero"`
	LostIDs  lostIDs            `json:"lost_ids,omitzero"`
	// Lapses counts the keys that have lapsed, from [Version9] on.
	Lapses       uint64        `json:"lapses,omitempty"`
	OrderedPaths []OrderedPath `json:"ordered_paths,omitempty"`
	// StageMarks counts the commands that have opened or closed a stage's name, from [Version9] on.
	StageMarks uint64 `json:"stage_marks,omitempty"`
	// LeftBehind are the nodes that recoveries have replaced, and Returns what they and mirrors have given back, oldest first.
	LeftBehind []LeftNode `json:"left_behind,omitempty"`
	Returns    []Return   `json:"returns,omitempty"`
	// HaltedAt is the checkpoint that stopped publishing, if one did.
	HaltedAt checkpoint.Position `json:"halted_at,omitzero"`
	// KeyHolders are the addresses of the members that have been removed under the current key, from [Version9] on.
	KeyHolders []string `json:"key_holders,omitempty"`
	// ListDate is the last that was given to a mirror list under the current key.
	ListDate time.Time `json:"list_date,omitzero"`
}

// New returns the state of a repository whose log is empty. The chain holds its
// first key list.
func New(chain *trust.Chain) *State {
	return &State{chain: chain, stored: stored{grantTable: grantTable{Grants: map[string]grant{}, unhashed: map[checkpoint.KeyHash]string{}}}}
}

// A Result is what a command came to.
type Result struct {
	Digest string // as from [State.RequestDigests], for the request that landed, if known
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
	s.edits = nil
	due, expiries := s.expireKeys(c.Time)
	s.Record.add(index, expiries...)
	if s.AtVersion7() {
		s.Late.noteRunning(c.Time)
	}
	if c.Recover == nil {
		s.LostIDs.noteRunning(c.Time)
	}
	if c.Group == nil {
		result = execute(c)
	}
	for _, v := range c.Group {
		result.Group = append(result.Group, execute(Command{By: v.By, Time: c.Time, Publish: &v.Publish}))
	}
	s.lapseKeys(c, due)
	if c.Recover != nil && result.Err == nil {
		return Result{Err: s.restartCheckpoints(c.Recover.Checkpoint)}
	}
	if err := s.signChanges(c); err != nil {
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
		s.takeLateGrant(*c.LateGrant, s.Late.Names, c.Time)
		s.noteWarrant(c.LateGrant.Warrant)
	case c.Warrants != nil:
		err = s.countersign(c.By, c.Warrants)
	case c.Settled != nil:
		s.noteWarrant(c.Settled)
	case c.Publish != nil:
		return s.publish(c.By, *c.Publish, c.Time)
	case c.Staging != nil:
		return s.stage(*c.Staging, c.Time)
	case c.ResumeStage != nil:
		err = s.resumeStage(c.By, *c.ResumeStage)
	case c.OpenStage != nil:
		err = s.openStage(c.By, *c.OpenStage)
	case c.Immutable != nil:
		err = s.addImmutable(c.By, *c.Immutable)
	case c.MarkCache != nil:
		err = s.markCache(c.By, *c.MarkCache)
	case c.Listing != nil:
		err = s.setListing(c.By, *c.Listing)
	case c.Spread != nil:
		err = s.spreadStage(c.By, *c.Spread)
	case c.Drop != nil:
		err = s.dropStage(c.By, *c.Drop, c.DropCheck)
	case c.Tag != nil:
		return s.tag(c.By, *c.Tag)
	case c.LateTag != nil:
		s.takeLateTag(*c.LateTag)
	case c.LatePaths != nil:
		err = s.takeLatePaths(*c.LatePaths)
	case c.Second != nil:
		err = s.second(c.By, *c.Second)
	case c.MissedIDs != nil:
		s.noteMissedIDs(c.MissedIDs)
	case c.LateEnds != nil:
		s.takeLateEnds(*c.LateEnds)
	case c.OrderedPaths != nil:
		s.noteOrderedPaths(c.OrderedPaths)
	case c.Settle != "":
		return s.settle(c.By, c.Settle)
	case c.Renew != "":
		s.renew(c.By, c.Renew)
	case c.Tick != nil:
		s.Record.KeepPaths(c.Tick.Changed)
		s.tick(*c.Tick)
	case c.Found != "":
		err = s.found(c.Found)
	case c.Grant != nil && s.mayHaveForgotten(c.GrantSeen):
		err = fail.As(control.ErrHeadMoved, "many keys have expired since this one was asked for")
	case c.Grant != nil && c.By.Role == credential.Publisher && s.AtVersion8():
		err = s.grantJob(c.By, *c.Grant, c.Time.Add(c.Slack))
	case c.Grant != nil:
		err = s.grant(c.By, *c.Grant, s.hasRoomFor, c.Time.Add(c.Slack)) // its countdown keeps a late end from lengthening its life
	case c.Revoke != "":
		if err = s.revoke(c.By, c.Revoke); err == nil {
			s.Late.noteRevoked(c.Revoke)
		}
	case c.Rotate != nil:
		err = s.rotate(c.By, *c.Rotate)
	case c.Recover != nil:
		err = s.recover(*c.Recover, c.Time)
	case c.Takedown != nil:
		err = s.takeDown(c.By, *c.Takedown)
	case c.Lift != 0:
		err = s.lift(c.By, c.Lift)
	case c.Restore != nil:
		err = s.restoreFile(*c.Restore)
	case c.Archive != nil:
		err = s.archive(*c.Archive)
	case c.Raise != 0:
		s.Version = max(s.Version, c.Raise)
		s.beginOldIDs()
	case !c.DateList.IsZero():
		s.ListDate = NextListDate(s.ListDate, c.DateList)
		return Result{ListDate: s.ListDate}
	case c.Cluster != nil:
		s.setCluster(*c.Cluster)
	case c.Upgrade:
		s.Upgraded = true
	case c.Acts != nil:
		s.Record.addMissed(c.Acts)
	case c.Witness != nil:
		s.witness(c.Witness)
	}
	return Result{Err: err}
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
