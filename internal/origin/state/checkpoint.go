package state

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// Checkpoint returns the state's checkpoint. There is none before [Version6].
func (s *State) Checkpoint() *checkpoint.Checkpoint { return s.checkpoint }

// Contents returns what the state's checkpoint says, or would say if it had one.
func (s *State) Contents() (checkpoint.Contents, error) {
	if s.checkpoint != nil {
		return s.checkpoint.Contents()
	}
	return s.firstContents(s.beforeCheckpoints()), nil
}

// A Restart is what the first checkpoint after a recovery needs, and the state can't tell.
type Restart struct {
	// Versions are earlier ones that led to the head, oldest first. The retained ones are added.
	Versions []checkpoint.Version `json:"versions,omitempty"`
	// Dates are those of the versions that are kept.
	Dates []checkpoint.Date `json:"dates,omitempty"`
	// IDsFrom is the version from which no id has been lost.
	IDsFrom uint64 `json:"ids_from,omitempty"`
	// LostIDs is this recovery's [checkpoint.Recovery.LostIDs]. See lostids.go.
	LostIDs bool `json:"lost_ids,omitempty"`
	// WantsMissed is its [checkpoint.Recovery.WantsMissed].
	WantsMissed bool `json:"wants_missed,omitempty"`
	// LacksFrom and Pruned are its own too. They need [Version9].
	LacksFrom uint64 `json:"lacks_from,omitempty"`
	Pruned    bool   `json:"pruned,omitempty"`
	// Recoveries are the earlier ones.
	Recoveries []checkpoint.Recovery `json:"recoveries,omitempty"`
	// Cluster is the new one. The first leader corrects it.
	Cluster checkpoint.Cluster `json:"cluster,omitzero"`
	// Tags are all the names that are taken. The version of each that isn't deleted is retained.
	Tags []checkpoint.Tag `json:"tags,omitempty"`
	// HeedsFrom is this recovery's [checkpoint.Recovery.HeedsFrom]. See late.go.
	HeedsFrom uint64 `json:"heeds_from,omitempty"`
	// Endings and EndingsFrom are as in [checkpoint.Contents].
	Endings     []checkpoint.Ending `json:"endings,omitempty"`
	EndingsFrom uint64              `json:"endings_from,omitempty"`
	// Reverted are too. They need [Version9].
	Reverted []checkpoint.Reverted `json:"reverted,omitempty"`
	// Paths are the rules that the witnesses knew of.
	Paths checkpoint.PathRules `json:"paths,omitzero"`
	// Warrants are those that the recovery has dealt with.
	Warrants []checkpoint.Warrant `json:"warrants,omitempty"`
}

// restartCheckpoints begins a new series after a recovery.
func (s *State) restartCheckpoints(r Restart) error {
	s.Cluster = r.Cluster
	s.HaltedAt = checkpoint.Position{}
	s.Late.KeySeq, s.Late.Below, s.Late.Since, s.Late.Running = r.HeedsFrom, 0, s.Head().Stamp, false
	r.Recoveries = append(r.Recoveries, checkpoint.Recovery{
		Epoch: s.chain.Latest().Epoch(), Stamp: s.Head().Stamp, HeedsFrom: r.HeedsFrom, LostIDs: r.LostIDs, WantsMissed: r.WantsMissed,
		LacksFrom: r.LacksFrom, Pruned: r.Pruned,
	})
	s.noteLostIDs(r.Recoveries)
	return s.signFirst(r)
}

func (s *State) nextCheckpoint() *checkpoint.Draft {
	draft := s.checkpoint.Next()
	if s.AtVersion7() {
		draft.KeepOldIDs()
	}
	if s.AtVersion8() {
		draft.GroupGrants()
	}
	if s.AtVersion9() {
		draft.GroupSuiteDates()
	}
	return draft
}

func (s *State) signFirst(r Restart) error {
	s.checkpoint = nil
	draft := s.nextCheckpoint()
	draft.Add(s.firstContents(r))
	for _, date := range r.Dates {
		draft.SetOldDate(date)
	}
	return s.sign(draft)
}

func (s *State) firstContents(r Restart) checkpoint.Contents {
	all := checkpoint.Contents{
		IDs: byVersion(s.Requests.idsSince(0)), IDsFrom: max(r.IDsFrom, s.Requests.completeFrom(s.Head().Version)),
		Grants: s.grantsWhere(grant.isInCheckpoint), Cluster: s.Cluster, Takedowns: s.TakedownsNote(), Stages: s.Staged.Spreading(),
		Endings: r.Endings, EndingsFrom: r.EndingsFrom,
	}
	if s.AtVersion7() {
		all.OldIDs, all.IDsFrom, all.Revisions = s.Requests.Spent, r.IDsFrom, uint64(s.Staged.Revisions())
	}
	if s.AtVersion8() {
		all.Paths, all.Warrants = r.Paths, r.Warrants
	}
	if s.AtVersion9() {
		all.Reverted = r.Reverted
	}
	all.Tags = s.tagsAfterRecovery(r.Tags)
	for _, root := range s.roots {
		all.Versions = append(all.Versions, checkpoint.Version{Number: root.Version, Root: root.ID()})
		if epoch := trust.Epoch(root.Version); epoch > trust.Epoch(root.Version-1) {
			all.Recoveries = append(all.Recoveries, checkpoint.Recovery{Epoch: epoch, Stamp: root.Stamp})
		}
	}
	all.Versions = union(all.Versions, r.Versions, func(v checkpoint.Version) uint64 { return v.Number })
	all.Recoveries = union(r.Recoveries, all.Recoveries, func(r checkpoint.Recovery) uint64 { return r.Epoch })
	return all
}

func byVersion(ids []checkpoint.ID) []checkpoint.ID {
	slices.SortStableFunc(ids, func(a, b checkpoint.ID) int { return cmp.Compare(a.Version, b.Version) })
	return ids
}

// union returns the items of both lists by key. Where keys are equal, it takes the first list's.
func union[T any](first, second []T, key func(T) uint64) []T {
	all := slices.Concat(first, second)
	slices.SortStableFunc(all, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
	return slices.CompactFunc(all, func(a, b T) bool { return key(a) == key(b) })
}

// unsigned says what has changed since the last checkpoint, so that the next costs only that.
type unsigned struct {
	requestsFrom uint64      // see [requests.count]
	landed       []*decision // earlier requests, whose stage has landed
	takedowns    bool
	tag          *checkpoint.Tag
	stages       bool
	endings      []checkpoint.Ending
	reverted     []checkpoint.Reverted
	paths        checkpoint.PathRules
	warrants     []checkpoint.Warrant
}

// signChanges signs the next checkpoint, if a command has changed anything that it holds.
func (s *State) signChanges(c Command) error {
	changed := s.unsigned
	if s.ClusterVersion() < Version6 || !s.Founded() {
		return nil
	}
	if s.checkpoint == nil {
		return s.signFirst(s.beforeCheckpoints())
	}
	draft := s.nextCheckpoint()
	if c.Raise == Version7 && s.AtVersion7() {
		if err := s.addDisplacedIDs(draft); err != nil {
			return err
		}
	}
	first, _ := s.findRoot(s.checkpoint.Signed().Version + 1)
	for _, root := range s.roots[first:] {
		draft.AddVersion(checkpoint.Version{Number: root.Version, Root: root.ID()})
		s.noteDate(draft, root.Root, c)
	}
	s.redate(draft, c.Redate)
	if changed.tag != nil {
		draft.SetTag(*changed.tag)
	}
	draft.AddID(byVersion(append(idsOf(changed.landed), s.Requests.idsSince(changed.requestsFrom)...))...)
	for _, edit := range s.edits {
		if edit.forgotten {
			draft.ForgetGrant(edit.Key)
		} else {
			draft.SetGrant(edit.Grant)
		}
	}
	if changed.takedowns {
		draft.SetTakedowns(s.TakedownsNote())
	}
	if changed.stages {
		draft.SetStages(s.Staged.Spreading())
		draft.NoteStaging(s.Requests.lastID())
	}
	for _, e := range changed.endings {
		draft.AddEnding(e)
	}
	for _, r := range changed.reverted {
		draft.AddReverted(r)
	}
	if s.AtVersion7() {
		draft.SetRevisions(uint64(s.Staged.Revisions()))
	}
	draft.AddPathRules(changed.paths)
	for _, w := range changed.warrants {
		draft.AddWarrant(w)
	}
	draft.SetCluster(s.Cluster)
	return s.sign(draft)
}

func (s *State) sign(draft *checkpoint.Draft) error {
	signed, err := draft.Sign(s.chain, s.signer)
	if err != nil {
		return err
	}
	s.checkpoint = signed
	return nil
}
