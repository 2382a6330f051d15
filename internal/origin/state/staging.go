package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Staging is the leader's verdicts on a group of publishes to one stage.
type Staging struct {
	Stage string `json:"stage"`
	// Last and From are the stage's last number and its tree, and Takedowns the serial of the orders, as the leader saw them.
	Last      uint64    `json:"last"`
	From      object.ID `json:"from,omitzero"`
	Takedowns uint64    `json:"takedowns,omitempty"`
	// Before is as in [Revision].
	Before uint64 `json:"before,omitempty"`

	// To has the new revisions too, and none that has ended. It is zero if the tree stays.
	To        StageTrees `json:"to,omitzero"`
	Additions []Addition `json:"additions"`
	// Recounted has the new size of each earlier revision, oldest first. Before [Version8] they are in Sizes, by number.
	Recounted []uint64          `json:"recounted,omitempty"`
	Sizes     map[uint64]uint64 `json:"sizes,omitempty"`
	// Return says that the additions, if any, are versions that a recovery lacked. It needs [Version8].
	Return *Return `json:"return,omitempty"`
	// Restored, with a Return and no additions, is a stage of an old node, with the revisions that the recovery lacked. It needs [Version9].
	Restored *Stage `json:"restored,omitempty"`
}

// An Addition is the verdict on one of those publishes.
type Addition struct {
	By       credential.Identity `json:"by"`
	ID       string              `json:"id"`
	Name     string              `json:"name,omitempty"`
	Message  string              `json:"message,omitempty"`
	Refusal  *control.Failure    `json:"refusal,omitempty"`
	Digest   string              `json:"digest,omitempty"`   // as in [Publish]
	Segments uint64              `json:"segments,omitempty"` // likewise
	Shared   string              `json:"shared,omitempty"`   // likewise
	// Made says that it is the next revision. Otherwise it had nothing to change.
	Made   bool   `json:"made,omitempty"`
	Size   uint64 `json:"size,omitempty"`
	Counts Counts `json:"counts,omitzero"`
	// Paths are its act's [control.Act.Staged].
	Paths []control.Path `json:"paths,omitempty"`
	// These are as in [Revision].
	Base     uint64 `json:"base,omitempty"`
	TakesOut bool   `json:"takes_out,omitempty"`
}

// SetSizes gives a stage's revisions new sizes, by number, in a form that fits a log entry however many they are.
func (g *Staging) SetSizes(stage Stage, sizes map[uint64]uint64, cluster ClusterVersion) {
	if cluster < Version8 || len(sizes) == 0 {
		g.Sizes = sizes
		return
	}
	for _, r := range stage.Revisions {
		g.Recounted = append(g.Recounted, sizes[r.Number])
	}
}

func (g Staging) resized(revisions []Revision) []Revision {
	if len(g.Sizes)+len(g.Recounted) == 0 {
		return revisions
	}
	revisions = slices.Clone(revisions)
	landed := len(g.Recounted) - len(revisions) // since the leader looked
	for i, r := range revisions {
		revisions[i].Size = g.Sizes[r.Number]
		if landed >= 0 {
			revisions[i].Size = g.Recounted[landed+i]
		}
	}
	return revisions
}

// stage applies all of a group's verdicts, or none. Each was reached on the result of those before it.
func (s *State) stage(g Staging, now time.Time) (all Result) {
	stage := s.Staged.Find(g.Stage)
	if stage.Last != g.Last || stage.Tree != g.From || g.Takedowns != s.takedowns.Serial {
		return Result{Err: ErrStale}
	}
	if p := g.To.Prepared; p != stage.Prepared && p.Stamp > max(now.Unix(), s.Head().Stamp)+maxStampLead { // the clock was set back
		return Result{Err: ErrStale}
	}
	for _, a := range g.Additions {
		_, decided := s.decision(a.By, a.ID, a.Name, a.Shared)
		if decided || s.missedOldID(a.By, a.ID, a.Name, a.Shared, a.Segments) || (a.Refusal == nil && s.MayPublish(a.By) != nil) {
			return Result{Err: ErrStale}
		}
	}
	if g.Restored != nil && g.Return != nil && s.AtVersion9() {
		return Result{Err: s.takeBackStage(g)}
	}
	if s.AtVersion9() && !s.Staged.hasRoomFor(g) {
		return Result{Err: ErrStale}
	}

	if s.AtVersion7() {
		stage.Revisions = g.resized(stage.Revisions)
	}
	for _, a := range g.Additions {
		if a.Refusal != nil {
			s.Requests.refuse(a.By.Name, a.ID, a.Refusal.Err())
			all.Group = append(all.Group, Result{Err: control.Decided{Err: a.Refusal.Err()}})
			continue
		}
		if a.Made {
			stage.Last++
			made := Revision{Number: stage.Last, By: a.By, Request: a.ID, Time: now, Size: a.Size}
			if a.Name != "" {
				made.Name = digest(a.By.Name, "name", a.Name)
			}
			if s.AtVersion9() {
				made.Before, made.Base, made.TakesOut = g.Before, a.Base, a.TakesOut
				if a.Name != "" {
					made.Shared, made.Digest = a.Shared, a.Digest
				}
				if s.Staged.hasLandedSince(g.Stage, g.Before) {
					made.Follows = s.Head().Stamp
				}
			}
			stage.Revisions = append(stage.Revisions, made) // in place, since a copy of the stage ends before it
		}
		at := &control.StageRevision{Name: stage.Name, Revision: stage.Last}
		added := decision{Version: s.Head().Version, Made: a.Made, Counts: a.Counts, Staged: at, Digest: a.Digest}
		if len(stage.Revisions) == 0 { // so the head has its changes
			added.LandedIn = added.Version
		}
		s.noteLanded(a.By, a.ID, a.Name, added, a.Shared)
		result, _ := s.decision(a.By, a.ID, "")
		all.Group = append(all.Group, result)
	}
	if !g.To.Tree.IsZero() {
		stage.Opened = cmp.Or(stage.Opened, g.Last+1)
		stage.StageTrees = g.To
		s.setStage(stage)
	}
	if g.Return != nil && s.AtVersion8() {
		s.noteReturn(g)
	}
	return all
}

// hasLandedSince reports whether some of a stage's revisions have landed in a version, or a later one.
func (all Stages) hasLandedSince(name string, version uint64) bool {
	for _, l := range slices.Backward(all.Landed) {
		if l.Version < version || l.Name == name {
			return l.Version >= version
		}
	}
	return false
}

// hasRoomFor checks the limits again, since other stages' groups are judged side by side.
func (all Stages) hasRoomFor(g Staging) bool {
	made := 0
	for _, a := range g.Additions {
		if !a.Made {
			continue
		}
		check := all.CheckRoom
		if a.TakesOut {
			check = all.CheckSpareRoom
		}
		if made++; check(g.Stage, made) != nil {
			return false
		}
	}
	return true
}

// stageActs returns the audit log's acts for a command that has turned the stages from before into the present ones.
func (s *State) stageActs(c Command, before Stages) (acts []control.Act) {
	act := control.Act{Time: c.Time, By: c.By.Name}
	switch {
	case c.Spread != nil && !before.Find(c.Spread.Name).Spreading:
		act.Action, act.Subject = control.SpreadAStage, c.Spread.String()
		acts = append(acts, act)
	case c.OpenStage != nil && len(before.OpenNames) != len(s.Staged.OpenNames):
		act.Action, act.Subject = c.OpenStage.action(), c.OpenStage.Name
		acts = append(acts, act)
	case c.ResumeStage != nil && before.Find(c.ResumeStage.Name).Suspended:
		act.Action, act.Subject = control.ResumedAStage, c.ResumeStage.String()
		acts = append(acts, act)
	case c.Drop != nil && len(before.Find(c.Drop.Name).Revisions) > len(s.Staged.Find(c.Drop.Name).Revisions):
		act.Action, act.Subject = control.DroppedAStage, control.StageRevision{Name: c.Drop.Name, Revision: c.Drop.Through}.String()
		if c.Drop.OnlyRevoked {
			act.Subject += ", for revoked keys"
		}
		acts = append(acts, act)
	case c.Staging != nil && c.Staging.Restored != nil:
		act.By, act.Action, act.Subject = recoverer, control.Staged, control.StageRevision{Name: c.Staging.Stage, Revision: s.Staged.Find(c.Staging.Stage).Last}.String()
		act.Message = control.Path(fmt.Sprintf("%d revisions of stage %q that the recovery lacked", len(c.Staging.Restored.Revisions), c.Staging.Restored.Name))
		act.PathsUnknown = true
		acts = append(acts, act)
	case c.Staging != nil:
		at := control.StageRevision{Name: c.Staging.Stage, Revision: c.Staging.Last}
		for _, a := range c.Staging.Additions {
			if a.Made {
				at.Revision++
				act = control.Act{Time: c.Time, By: a.By.Name, Action: control.Staged, Subject: at.String(), Message: control.Path(a.Message)}
				if s.AtVersion7() {
					act.Staged = a.Paths
				}
				acts = append(acts, act)
			}
		}
	}
	return acts
}
