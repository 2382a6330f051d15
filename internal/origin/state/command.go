package state

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Command is one entry of the log. At most one of its actions is set.
type Command struct {
	Format ClusterVersion `json:"format"`
	// By is who asked. Its authority is checked when the command is applied.
	By credential.Identity `json:"by,omitzero"`

	// Time is when, by the leader's clock. It is for the record, and for the keys that expire.
	Time time.Time `json:"time,omitzero"`
	// Slack is how much later it may be, while no majority of clocks agrees. It counts from [Version7].
	Slack time.Duration `json:"slack,omitempty"`

	Found   string            `json:"found,omitempty"` // the first online key's secret
	Tick    *Tick             `json:"tick,omitempty"`
	Publish *Publish          `json:"publish,omitempty"`
	Settle  string            `json:"settle,omitempty"` // a request id
	Grant   *control.Grant    `json:"grant,omitempty"`
	Revoke  string            `json:"revoke,omitempty"` // a grant's name
	Rotate  *control.Rotation `json:"rotate,omitempty"`
	Recover *Recover          `json:"recover,omitempty"`
	Witness []byte            `json:"witness,omitempty"` // a signed root or checkpoint that somebody showed

	Takedown *Takedown    `json:"takedown,omitempty"`
	Lift     uint64       `json:"lift,omitempty"` // an order's ID
	Restore  *Restoration `json:"restore,omitempty"`
	Archive  *Archive     `json:"archive,omitempty"`
	// Raise says that every member can follow that version.
	Raise ClusterVersion `json:"raise,omitempty"`

	// These need [Version6].
	Group       []Verdict              `json:"group,omitempty"`   // publishes, each with its own outcome
	Cluster     *checkpoint.Cluster    `json:"cluster,omitempty"` // the log's members, for the checkpoint
	LateGrant   *LateGrant             `json:"late_grant,omitempty"`
	Staging     *Staging               `json:"staging,omitempty"`
	Spread      *control.StageRevision `json:"spread,omitempty"`
	ResumeStage *control.StageRevision `json:"resume_stage,omitempty"`
	Drop        *control.StageDrop     `json:"drop,omitempty"`
	Tag         *control.Tagging       `json:"tag,omitempty"`
	LateTag     *checkpoint.Tag        `json:"late_tag,omitempty"`
	Renew       string                 `json:"renew,omitempty"` // a request id
	// DateList asks for the date of a mirror list that is made at this time.
	DateList time.Time `json:"date_list,omitzero"`

	// Redate corrects the dates of versions. It needs [Version7].
	Redate []checkpoint.Date `json:"redate,omitempty"`

	// These need [Version8].
	OpenStage *OpenName             `json:"open_stage,omitempty"`
	Immutable *AddImmutable         `json:"immutable,omitempty"`
	Warrants  []checkpoint.Warrant  `json:"warrants,omitempty"`   // of the caller
	Settled   *checkpoint.Warrant   `json:"settled,omitempty"`    // of another history's order, which needs no action
	LatePaths *checkpoint.PathRules `json:"late_paths,omitempty"` // see [State.LatePaths]
	MarkCache *bool                 `json:"mark_cache,omitempty"` // whether the caller is a cache
	Listing   *control.Listing      `json:"listing,omitempty"`

	// MissedIDs is as from [State.MissedIDs]. It needs [Version9].
	MissedIDs map[string]uint64 `json:"missed_ids,omitempty"`
	// LateEnds is as from [State.LateEnds]. It needs [Version9].
	LateEnds *LateEnds `json:"late_ends,omitempty"`
	// OrderedPaths are those of earlier releases' orders. They need [Version9].
	OrderedPaths []OrderedPath `json:"ordered_paths,omitempty"`
	// Second needs [Version9].
	Second *Second `json:"second,omitempty"`
	// MidStep goes with publishes of which mirrors aren't told yet, and EndStep tells them.
	// Neither changes the state. They need [Version9].
	MidStep bool `json:"mid_step,omitempty"`
	EndStep bool `json:"end_step,omitempty"`
	// GrantSeen goes with Grant, and is as in [control.NewGrant].
	GrantSeen *uint64 `json:"grant_seen,omitempty"`
	// DropCheck goes with Drop, and counts from [Version9].
	DropCheck *DropCheck `json:"drop_check,omitempty"`

	// These are only in the logs of earlier releases.
	Acts    []Entry `json:"acts,omitempty"`
	Upgrade bool    `json:"upgrade,omitempty"`
}

// A Verdict is one publish of a group.
type Verdict struct {
	By credential.Identity `json:"by"`
	Publish
}

// GroupOf returns the command for some verdicts. That for a single one needs no [Version6].
func GroupOf(verdicts []Verdict) Command {
	if len(verdicts) == 1 {
		return Command{By: verdicts[0].By, Publish: &verdicts[0].Publish}
	}
	return Command{Group: verdicts}
}

// Verdicts undoes [GroupOf]. It returns none for any other command.
func (c Command) Verdicts() []Verdict {
	if c.Publish != nil {
		return []Verdict{{c.By, *c.Publish}}
	}
	return c.Group
}

// A Basis is the content of the head that a publish was judged on. That head may have been on its
// way into the log, and if it never arrived, another may have got its number.
type Basis struct {
	Tree  object.ID `json:"tree"`
	Stamp int64     `json:"stamp"`
}

// A Publish is the leader's verdict on a request, given the head that it saw.
type Publish struct {
	ID   string `json:"id"`
	Name string `json:"name,omitempty"`
	Head uint64 `json:"head"`
	// Basis is nil in the logs of earlier releases.
	Basis *Basis `json:"basis,omitempty"`
	// Takedowns is the serial of the orders that it saw.
	Takedowns uint64 `json:"takedowns,omitempty"`
	// Patterns is how many immutable patterns it saw.
	Patterns int `json:"patterns,omitempty"`
	// Segments is how many the record had when Name was sought in its index, if it was.
	Segments uint64 `json:"segments,omitempty"`
	// Digest is as from [State.RequestDigests]. It needs [Version7].
	Digest string `json:"digest,omitempty"`
	// Shared is its [State.SharedName], if it has one.
	Shared string `json:"shared,omitempty"`
	// Undoes is as in [control.Request].
	Undoes string `json:"undoes,omitempty"`
	// UndoesIn are the folders to which it was held, if any.
	UndoesIn []control.Path `json:"undoes_in,omitempty"`
	// Landing, if set, names the staged revisions that end with it. It needs [Version6].
	Landing *Landing `json:"landing,omitempty"`
	// Refusal, if set, is why the request does not land.
	Refusal *control.Failure `json:"refusal,omitempty"`
	// Next is the version to make, or nil if there is nothing to change.
	Next   *Draft `json:"next,omitempty"`
	Counts Counts `json:"counts,omitzero"`
}

// A Draft is a version that has no number yet.
type Draft struct {
	Tree      object.ID     `json:"tree"`
	Size      uint64        `json:"size"`
	Count     uint64        `json:"count"`
	Stamp     int64         `json:"stamp"`
	Retention time.Duration `json:"retention"`
	Message   string        `json:"message,omitempty"`
	// Paths are those that it changes, unless they are in the tree List or in Packed, as a [PathList]. From [Version8] on,
	// it has none of them only if it deletes a damaged folder.
	Paths  []control.Path `json:"paths,omitempty"`
	List   object.ID      `json:"list,omitzero"`
	Packed []byte         `json:"packed,omitempty"`
	// These go into the checkpoint with the version, from [Version8] on.
	Tombstones []checkpoint.Tombstone `json:"tombstones,omitempty"`
	SuiteDates []checkpoint.SuiteDate `json:"suite_dates,omitempty"`
}

// Counts are the entries that a publish added, changed and deleted.
type Counts [3]uint64

// Outcome reports the counts with a version.
func (c Counts) Outcome(root trust.SignedRoot) control.Outcome {
	return control.Outcome{Version: root.Version, Root: root.Note, Added: c[0], Changed: c[1], Deleted: c[2]}
}

// A Tick counts time towards expiry, and extends the versions being read.
type Tick struct {
	// Elapsed is time that the leader measured since it applied tick Since. It
	// counts only if no other tick came between, so none is counted twice.
	Since   uint64        `json:"since"`
	Elapsed time.Duration `json:"elapsed"`
	Holds   []uint64      `json:"holds,omitempty"`
	// Changed has the paths of versions that could not be archived. It is only in the logs of release 0.7.0.
	Changed []Changed `json:"changed,omitempty"`
}

// Encode returns the command as the log stores it.
func (c Command) Encode() ([]byte, error) {
	c.Format = max(c.Raise, Version5) // a node that gets past a raise can follow all after it
	if c.Recover != nil {
		c.Format = max(c.Format, c.Recover.Version)
	}
	return json.Marshal(c)
}

// DecodeCommand undoes [Command.Encode].
func DecodeCommand(data []byte) (Command, error) {
	var c Command
	if err := json.Unmarshal(data, &c); err != nil {
		return c, fmt.Errorf("log entry: %w", err)
	}
	return c, checkFormat(c.Format)
}

// Trees returns those that a node must hold before it counts for the command.
func (c Command) Trees() (trees []object.ID) {
	if c.Staging != nil && !c.Staging.To.Tree.IsZero() {
		return []object.ID{c.Staging.To.Tree}
	}
	if c.Archive != nil {
		return []object.ID{c.Archive.Tree}
	}
	for _, v := range c.Verdicts() {
		if v.Next != nil && !v.Next.Tree.IsZero() {
			trees = append(trees, v.Next.Tree)
		}
	}
	return trees
}

// Lists returns the command's trees of [Draft.List], which a node must hold too.
func (c Command) Lists() (trees []object.ID) {
	for _, v := range c.Verdicts() {
		if v.Next != nil && !v.Next.List.IsZero() {
			trees = append(trees, v.Next.List)
		}
	}
	return trees
}

// Drafts returns how many versions the command's publishes are to make.
func (c Command) Drafts() (count int) {
	for _, v := range c.Verdicts() {
		if v.Next != nil {
			count++
		}
	}
	return count
}

// TakedownsSeen returns the serial of the latest orders that one of the command's publishes was checked against.
func (c Command) TakedownsSeen() (serial uint64) {
	if c.Staging != nil {
		return c.Staging.Takedowns
	}
	for _, v := range c.Verdicts() {
		serial = max(serial, v.Takedowns)
	}
	return serial
}
