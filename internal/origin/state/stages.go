package state

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

const (
	// MaxRevisions is how many all stages together may hold, at about 280 bytes each in a snapshot.
	MaxRevisions = 200_000
	// spareRevisions more may take files out, since a full stage with a file that can't land could otherwise only be dropped.
	spareRevisions = 10_000
	// maxEndedStages is how many names keep their last revision after their stages have ended, and how many landings are kept.
	maxEndedStages = 1000
)

// Stages are all that the state knows of them. No command changes a value in place, so a copy stays as it was.
//
// A revision's number is never used twice under one name, so NAME@REVISION can't come to mean other changes.
type Stages struct {
	Open []Stage `json:"open,omitempty"` // by name
	// Ended has the last revisions of recent stages, oldest first. Floor is at least that of any older one.
	Ended []control.StageRevision `json:"ended,omitempty"`
	Floor uint64                  `json:"floor,omitempty"`
	// Landed has the latest landings, oldest first, from [Version7] on.
	Landed []Landed `json:"landed,omitempty"`
	// OpenNames are the names that are no embargo, sorted, from [Version8] on.
	OpenNames []string `json:"open_names,omitempty"`
	// LostEndings are those of histories that recoveries have lost, from [Version9] on. See lateends.go.
	LostEndings []checkpoint.Ending `json:"lost_endings,omitempty"`
}

// Landed says that a version has taken in a stage's revisions from First to Last.
type Landed struct {
	Name    string `json:"name"`
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Version uint64 `json:"version"`
}

// A Stage is a saved set of changes. It ends with its last revision.
type Stage struct {
	Name string `json:"name"`
	// Opened is the first number that it gave out, and Last the highest.
	Opened uint64 `json:"opened"`
	Last   uint64 `json:"last"`
	// Revisions have neither landed nor been dropped. The oldest is first.
	Revisions []Revision `json:"revisions"`
	// ValidFrom is the number at which changes were last dropped. A lower one no longer names what it did.
	ValidFrom uint64 `json:"valid_from,omitempty"`
	StageTrees
	Spreading bool `json:"spreading,omitempty"`
	// SpreadWithin are the prefixes of the keys that have spread it, unless one had none. It takes no change outside them.
	SpreadWithin []control.Path `json:"spread_within,omitempty"`
	// Suspended says that a recovery has brought it back, and may have missed its drop or its
	// last revisions. So it neither spreads nor lands until it is resumed.
	Suspended bool `json:"suspended,omitempty"`
	// WasPublic is only in an old node's list, and says that the stage was no embargo there.
	WasPublic bool `json:"was_public,omitempty"`
}

// StageTrees hold a stage's revisions, and perhaps some that have ended. Package origin/stage has their layout.
type StageTrees struct {
	Tree object.ID `json:"tree,omitzero"`
	// Content is the part of Tree that mirrors fetch.
	Content object.ID `json:"content,omitzero"`
	// Prepared, unless zero, says that Content has the tree of a landing. It needs [Version8].
	Prepared Preparation `json:"prepared,omitzero"`
}

// A Preparation describes the tree that would land a stage's revisions from First to Last.
type Preparation struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// The changes were applied to version Base, under Stamp, and then carried over later versions.
	Base  uint64 `json:"base"`
	Stamp int64  `json:"stamp"`
}

// IsPrepared reports whether the stage has the tree that would land just its revisions.
func (s Stage) IsPrepared() bool { return s.IsPreparedAt(s.Last) }

// IsPreparedAt is IsPrepared for the revisions up to one.
func (s Stage) IsPreparedAt(last uint64) bool {
	return len(s.Revisions) > 0 && s.Prepared.First == s.Revisions[0].Number && s.Prepared.Last == last
}

// Precedes reports whether the stage has changes from before the recovery that led to a version.
func (s Stage) Precedes(version uint64) bool {
	first := s.Revisions[0]
	return trust.Epoch(cmp.Or(first.Before, first.Number)) < trust.Epoch(version)
}

// latestStamp returns the latest that a prepared tree gives to a file, or 0.
func (all Stages) latestStamp() (stamp int64) {
	for _, stage := range all.Open {
		stamp = max(stamp, stage.Prepared.Stamp)
	}
	return stamp
}

// A Revision is one publish to a stage.
type Revision struct {
	Number  uint64              `json:"n"`
	By      credential.Identity `json:"by"`
	Request string              `json:"request"`        // its ID
	Name    string              `json:"name,omitempty"` // the digest of the request's name, if it has one
	Time    time.Time           `json:"time"`
	Size    uint64              `json:"size,omitempty"`
	// Follows is the head's stamp when earlier revisions last landed without this one, or 0.
	Follows int64 `json:"follows,omitempty"`
	// Before is above every version that it was judged after, and Base is its request's, or 0. These and TakesOut are kept from [Version9] on.
	Before uint64 `json:"before,omitempty"`
	Base   uint64 `json:"base,omitempty"`
	// TakesOut says that it may take a file out of the stage.
	TakesOut bool `json:"takes_out,omitempty"`
	// Shared and Digest are as in [Publish]. They are kept only for a named request.
	Shared string `json:"shared,omitempty"`
	Digest string `json:"digest,omitempty"`
	// Seconds are the keys under which its job has been run again.
	Seconds []credential.Identity `json:"seconds,omitempty"`
}

// Stages returns them as they are now.
func (s *State) Stages() Stages { return s.Staged }

// Find returns the stage with a name. If there is none, it is an empty one whose numbers follow the last's.
func (all Stages) Find(name string) Stage {
	if i, open := all.search(name); open {
		return all.Open[i]
	}
	for _, ended := range all.Ended {
		if ended.Name == name {
			return Stage{Name: name, Last: ended.Revision}
		}
	}
	return Stage{Name: name, Last: all.Floor}
}

func (all Stages) search(name string) (int, bool) {
	return slices.BinarySearchFunc(all.Open, name, func(s Stage, name string) int { return cmp.Compare(s.Name, name) })
}

func (all Stages) revision(at control.StageRevision) (Revision, bool) {
	revisions := all.Find(at.Name).Revisions
	i, found := slices.BinarySearchFunc(revisions, at.Revision, func(r Revision, n uint64) int { return cmp.Compare(r.Number, n) })
	if !found {
		return Revision{}, false
	}
	return revisions[i], true
}

// with returns the stages with one replaced, added or ended.
func (all Stages) with(stage Stage) Stages {
	all.Open = slices.DeleteFunc(slices.Clone(all.Open), func(s Stage) bool { return s.Name == stage.Name })
	all.Ended = slices.DeleteFunc(slices.Clone(all.Ended), func(e control.StageRevision) bool { return e.Name == stage.Name })
	if len(stage.Revisions) > 0 {
		at, _ := all.search(stage.Name)
		all.Open = slices.Insert(all.Open, at, stage)
		return all
	}
	all.Ended = append(all.Ended, control.StageRevision{Name: stage.Name, Revision: stage.Last})
	if len(all.Ended) > maxEndedStages {
		all.Floor = max(all.Floor, all.Ended[0].Revision)
		all.Ended = all.Ended[1:]
	}
	return all
}

// CheckRoom says why a stage can't take so many more revisions.
func (all Stages) CheckRoom(name string, more int) error {
	return all.checkRoom(name, more, MaxRevisions)
}

// CheckSpareRoom is CheckRoom for revisions that take files out, or that a stage had before a recovery.
func (all Stages) CheckSpareRoom(name string, more int) error {
	return all.checkRoom(name, more, MaxRevisions+spareRevisions)
}

func (all Stages) checkRoom(name string, more, limit int) error {
	if _, open := all.search(name); !open && len(all.Open) >= checkpoint.MaxStages {
		return fail.As(fail.ErrUsage, "nothing was staged: the origin has %d stages, which is the limit; land or drop one", len(all.Open))
	}
	if all.Revisions()+more > limit {
		return fail.As(fail.ErrUsage, "nothing was staged: the stages hold %d revisions, which is the limit; land or drop some", limit)
	}
	return nil
}

// Revisions counts those of all the stages.
func (all Stages) Revisions() (count int) {
	for _, stage := range all.Open {
		count += len(stage.Revisions)
	}
	return count
}

// Trees returns those that the stages need.
func (all Stages) Trees() (trees []object.ID) {
	for _, stage := range all.Open {
		trees = append(trees, stage.Tree)
	}
	return trees
}

// Spreading returns the stages that the checkpoint names.
func (all Stages) Spreading() (spreading []checkpoint.Stage) {
	for _, stage := range all.Open {
		if !stage.Spreading {
			continue
		}
		named := checkpoint.Stage{Name: stage.Name, Revision: stage.Last, Content: stage.Content, Size: stage.Size()}
		if stage.IsPrepared() {
			named.Prepared, named.Stamp = true, stage.Prepared.Stamp
		}
		spreading = append(spreading, named)
	}
	return spreading
}

// At returns a stage without the revisions after the one named.
func (all Stages) At(at control.StageRevision) (Stage, error) {
	stage := all.Find(at.Name)
	through := cmp.Or(at.Revision, stage.Last)
	switch {
	case len(stage.Revisions) == 0:
		return Stage{}, control.NoSuchStage(at.Name)
	case through > stage.Last:
		return Stage{}, fail.As(fail.ErrNotFound, "stage %q has no revision %d: its newest is %d", at.Name, through, stage.Last)
	case through < stage.Revisions[0].Number:
		return Stage{}, fail.As(fail.ErrNotFound, "revision %d of stage %q has landed or was dropped; the stage is now at %d", through, at.Name, stage.Last)
	case through < stage.ValidFrom:
		return Stage{}, fail.As(fail.ErrConflict, "conflict: changes were dropped from stage %q after revision %d; read it again at %d", at.Name, through, stage.Last)
	}
	count := sort.Search(len(stage.Revisions), func(i int) bool { return stage.Revisions[i].Number > through })
	if kept := stage.Revisions[count-1].Number; kept != through && trust.Epoch(through) < trust.Epoch(stage.Last) {
		return Stage{}, fail.As(fail.ErrConflict, "conflict: a recovery kept stage %q only up to revision %d; read it again at %d", at.Name, kept, stage.Last)
	}
	stage.Revisions = stage.Revisions[:count:count]
	stage.Last = through
	return stage, nil
}

// Size is that of the files that its revisions have brought.
func (s Stage) Size() (size uint64) {
	for _, r := range s.Revisions {
		size += r.Size
	}
	return size
}

// Describe returns what a publisher is told of a stage.
func (s *State) Describe(stage Stage) control.Stage {
	described := control.Stage{
		StageRevision: control.StageRevision{Name: stage.Name, Revision: stage.Last},
		First:         stage.Revisions[0].Number,
		Size:          stage.Size(), Since: stage.Revisions[0].Time, Updated: stage.Revisions[len(stage.Revisions)-1].Time,
		Spreading: stage.Spreading, Suspended: stage.Suspended,
	}
	for _, r := range stage.Revisions {
		if s.isRevoked(r) {
			described.Revoked = append(described.Revoked, r.By.Name)
		}
	}
	slices.Sort(described.Revoked)
	described.Revoked = slices.Compact(described.Revoked)
	return described
}

// A Landing says which revisions a publish has taken into its version.
type Landing struct {
	control.StageRevision
	Count int `json:"count"` // of the revisions
	// Read is the last of those that stay staged in which the leader has looked for take-outs. It counts from [Version9].
	Read uint64 `json:"read,omitempty"`
}

// Landing returns that of all the stage's revisions.
func (s Stage) Landing() *Landing {
	return &Landing{StageRevision: control.StageRevision{Name: s.Name, Revision: s.Last}, Count: len(s.Revisions)}
}

// CheckLanding says why those revisions can't land now. There may be none.
func (s *State) CheckLanding(l *Landing) error {
	if l == nil {
		return nil
	}
	stage, err := s.Staged.At(l.StageRevision)
	if err != nil || len(stage.Revisions) != l.Count {
		return fail.As(fail.ErrConflict, "conflict: nothing was published, because someone else has landed or dropped changes of %s meanwhile", l)
	}
	if revoked := s.Describe(stage).Revoked; len(revoked) > 0 {
		return fail.As(control.ErrDenied, `nothing was published: the stage has changes by a revoked key, of %q; run "slipway stage drop %s --revoked"`, revoked[0], l.Name)
	}
	for _, r := range stage.Revisions {
		if s.checkSuspended(r.By) != nil { // its revocation may have been lost
			return fail.As(control.ErrDenied, `nothing was published: the stage has changes by %q, whose key is suspended since the origin was recovered; `+
				`the admin must run "slipway grant resume" or "slipway revoke" for it`, r.By.Name)
		}
	}
	return stage.CheckResumed()
}

// missedTakeOut reports whether a revision that the leader hadn't read may take out a file of the landing.
func (s *State) missedTakeOut(l *Landing) bool {
	if l == nil || l.Read == 0 {
		return false
	}
	for _, r := range slices.Backward(s.Staged.Find(l.Name).Revisions) {
		if r.Number <= l.Read || r.TakesOut {
			return r.Number > l.Read
		}
	}
	return false
}

// CheckResumed refuses a stage that is suspended.
func (s Stage) CheckResumed() error {
	if !s.Suspended {
		return nil
	}
	return fail.As(control.ErrDenied, `stage %q is suspended since the origin was recovered, which may have missed its drop or its last changes; `+
		`check "slipway stage show %[1]s", and run "slipway stage resume %[1]s" or drop it`, s.Name)
}

func (s *State) land(l Landing) {
	s.noteReturnLanded(l)
	stage := s.Staged.Find(l.Name)
	for _, r := range stage.Revisions[:l.Count] {
		s.unsigned.endings = append(s.unsigned.endings, checkpoint.Ending{Revision: r.Hash(), Version: s.Head().Version})
		if s.AtVersion7() && r.Name != "" && s.Requests.byDigest[r.Name] == nil { // it has waited for longer than outcomes are kept
			at := &control.StageRevision{Name: l.Name, Revision: r.Number}
			s.unsigned.landed = append(s.unsigned.landed, &decision{Name: r.Name, Made: true, Staged: at, LandedIn: s.Head().Version})
		}
	}
	landed := Landed{l.Name, stage.Revisions[0].Number, l.Revision, s.Head().Version}
	stage.Revisions = slices.Clone(stage.Revisions[l.Count:])
	if s.AtVersion7() {
		for i := range stage.Revisions {
			stage.Revisions[i].Follows = s.Head().Stamp
		}
		earlier := s.Staged.Landed
		s.Staged.Landed = append(slices.Clip(earlier[max(0, len(earlier)+1-maxEndedStages):]), landed)
	}
	s.setStage(stage)
	for _, r := range s.Requests.all() {
		if r.awaitsLanding() && r.Staged.Name == l.Name && r.Staged.Revision <= l.Revision {
			r.LandedIn = s.Head().Version
			s.unsigned.landed = append(s.unsigned.landed, r)
		}
	}
	s.Requests.settleOld()
}

func (s *State) setStage(stage Stage) {
	s.Staged = s.Staged.with(stage)
	s.unsigned.stages = true
}

// checkedStage returns a stage if it is still at the revision up to which the leader has checked the caller's grant.
func (s *State) checkedStage(by credential.Identity, at control.StageRevision) (Stage, error) {
	if err := s.MayPublish(by); err != nil {
		return Stage{}, err
	}
	stage, err := s.Staged.At(control.StageRevision{Name: at.Name})
	if err != nil {
		return Stage{}, err
	}
	if stage.Last != at.Revision {
		return Stage{}, ErrStale
	}
	return stage, nil
}

func (s *State) spreadStage(by credential.Identity, at control.StageRevision) error {
	stage, err := s.checkedStage(by, at)
	if err != nil {
		return err
	}
	if err := stage.CheckResumed(); err != nil {
		return err
	}
	if s.AtVersion9() && !stage.Spreading && len(s.Staged.Spreading()) >= checkpoint.MaxStages { // release 0.8.0 could begin more
		return fail.As(fail.ErrUsage, "%d stages are spreading, which is the limit; land or drop one", checkpoint.MaxStages)
	}
	if s.AtVersion7() {
		spreader, _ := s.grantOf(by) // the admin has no prefixes
		stage.SpreadWithin = stage.widenedBy(spreader.Prefixes)
	}
	stage.Spreading = true
	s.setStage(stage)
	return nil
}

func (s Stage) widenedBy(prefixes []control.Path) []control.Path {
	switch {
	case !s.Spreading:
		return prefixes
	case len(prefixes) == 0 || len(s.SpreadWithin) == 0:
		return nil
	}
	all := slices.Concat(s.SpreadWithin, prefixes)
	slices.Sort(all)
	return slices.Compact(all)
}

func (s *State) resumeStage(by credential.Identity, at control.StageRevision) error {
	stage, err := s.checkedStage(by, at)
	if err != nil {
		return err
	}
	stage.Suspended = false
	s.setStage(stage)
	return nil
}

// CheckDrop refuses to drop revisions of which some have landed.
func (all Stages) CheckDrop(d control.StageDrop) error {
	for _, l := range all.Landed {
		if !d.OnlyRevoked && l.Name == d.Name && l.First <= d.Through && l.Last >= cmp.Or(d.From, d.Through) {
			return fail.As(fail.ErrConflict, "conflict: nothing was dropped, because stage %q has just landed up to revision %d: version %d has those changes",
				d.Name, l.Last, l.Version)
		}
	}
	return nil
}

// A DropCheck is what the leader found of the revisions that a drop leaves in a spreading stage.
type DropCheck struct {
	Left int `json:"left"`
	// EndsSpreading says that they would land a file that is still private.
	EndsSpreading bool `json:"ends_spreading,omitempty"`
}

func (s *State) drops(d control.StageDrop, r Revision) bool {
	return r.Number <= d.Through && (!d.OnlyRevoked || s.isRevoked(r))
}

// AfterDrop returns a stage without the revisions that a drop would end now.
func (s *State) AfterDrop(d control.StageDrop) Stage {
	stage := s.Staged.Find(d.Name)
	count := len(stage.Revisions)
	stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r Revision) bool { return s.drops(d, r) })
	if left := len(stage.Revisions); 0 < left && left < count {
		stage.Last++
		stage.ValidFrom = stage.Last
	}
	return stage
}

func (s *State) dropStage(by credential.Identity, d control.StageDrop, checked *DropCheck) error {
	if _, err := s.Authorize(by, control.MayRunStages); err != nil {
		return err
	}
	if err := s.Staged.CheckDrop(d); err != nil {
		return err
	}
	stage := s.AfterDrop(d)
	if checked != nil && s.AtVersion9() {
		if checked.Left != len(stage.Revisions) {
			return ErrStale
		}
		stage.Spreading = stage.Spreading && !checked.EndsSpreading
	}
	dropped := map[uint64]bool{}
	for _, r := range s.Staged.Find(d.Name).Revisions {
		if s.drops(d, r) {
			dropped[r.Number] = true
			s.unsigned.endings = append(s.unsigned.endings, checkpoint.Ending{Revision: r.Hash(), Version: s.Head().Version, Dropped: true})
		}
	}
	if len(dropped) == 0 {
		return nil
	}
	s.setStage(stage)
	s.Requests.undoStaged("its changes were dropped from their stage", func(at control.StageRevision) bool { return at.Name == d.Name && dropped[at.Revision] })
	return nil
}

// undoStaged lets the requests that made some revisions be made again, under the same names.
func (q *requests) undoStaged(why string, gone func(control.StageRevision) bool) {
	for _, r := range q.all() {
		if r.awaitsLanding() && gone(*r.Staged) {
			delete(q.byDigest, r.Name)
			*r = decision{ID: r.ID, Refusal: &control.Failure{Message: why}}
		}
	}
	q.settleOld()
}
