package state

import "github.com/harborline/slipway/internal/store/refs"

// Unmirrored is the part of the state that no checkpoint has. It outlasts the origin's disks only in a backup.
type Unmirrored struct {
	Record Record `json:"record,omitzero"`
}

// UnmirroredKinds are the kinds of its refs, as an operator knows them.
var UnmirroredKinds = map[refs.Kind]string{refs.Record: "the permanent record"}

// Unmirrored returns that part. Later commands leave it alone.
func (s *State) Unmirrored() Unmirrored { return Unmirrored{Record: s.RecordSoFar()} }

func (s *State) restoreUnmirrored(u Unmirrored) { s.Record = u.Record }

// Refs returns the trees that it needs.
func (u Unmirrored) Refs() []refs.Ref {
	if u.Record.Tree.IsZero() {
		return nil
	}
	return []refs.Ref{refs.Hashed(refs.Record, u.Record.Tree)}
}

// Without returns what is left when one of those trees is lost.
func (u Unmirrored) Without(lost refs.Ref) Unmirrored {
	if lost.Kind == refs.Record {
		u.Record = Record{Pending: u.Record.Pending}
	}
	return u
}
