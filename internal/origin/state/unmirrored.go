package state

import "github.com/harborline/slipway/internal/store/refs"

// Unmirrored is the part of the state that no checkpoint has. It outlasts the origin's disks only in a backup.
type Unmirrored struct {
	Record Record `json:"record,omitzero"`
	Stages Stages `json:"stages,omitzero"`
}

// UnmirroredKinds are the kinds of its refs, as an operator knows them.
var UnmirroredKinds = map[refs.Kind]string{refs.Record: "the permanent record", refs.Stage: "the stages"}

// Unmirrored returns that part. Later commands leave it alone.
func (s *State) Unmirrored() Unmirrored { return Unmirrored{Record: s.RecordSoFar(), Stages: s.Staged} }

func (s *State) restoreUnmirrored(u Unmirrored) {
	s.Record = u.Record
	s.restoreStages(u.Stages)
}

// Refs returns the trees that it needs.
func (u Unmirrored) Refs() (needed []refs.Ref) {
	if !u.Record.Tree.IsZero() {
		needed = append(needed, refs.Hashed(refs.Record, u.Record.Tree))
	}
	for _, tree := range u.Stages.Trees() {
		needed = append(needed, refs.Hashed(refs.Stage, tree))
	}
	return needed
}

// Describe says what one of those trees is, as an operator knows it.
func (u Unmirrored) Describe(ref refs.Ref) string {
	for _, stage := range u.Stages.Open {
		if ref == refs.Hashed(refs.Stage, stage.Tree) {
			return "stage " + stage.Name
		}
	}
	return UnmirroredKinds[ref.Kind]
}

// WithStagesOf adds the stages that another history has and this one never had, as after a start on an old disk.
func (u Unmirrored) WithStagesOf(other Unmirrored) Unmirrored {
	for _, stage := range other.Stages.Open {
		own := u.Stages.Find(stage.Name)
		if len(own.Revisions) == 0 && own.Last < stage.Last && u.Stages.CheckRoom(stage.Name, 0) == nil {
			u.Stages = u.Stages.with(stage)
		}
	}
	return u
}

// Without returns what is left when one of those trees is lost.
func (u Unmirrored) Without(lost refs.Ref) Unmirrored {
	if lost.Kind == refs.Record {
		u.Record = Record{Pending: u.Record.Pending}
	}
	for _, stage := range u.Stages.Open {
		if lost == refs.Hashed(refs.Stage, stage.Tree) {
			stage.Revisions = nil
			u.Stages = u.Stages.with(stage)
		}
	}
	return u
}
