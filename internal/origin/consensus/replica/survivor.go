package replica

// A Roster is the membership that a disk records.
type Roster struct {
	Members []Member
	Voters  []uint64
	Removed []uint64
}

// RosterAt returns the membership once the entries up to index are applied. It
// is empty if the cluster has not been founded.
func (im Image) RosterAt(index uint64) (roster Roster, err error) {
	ms, err := im.membershipAt(index)
	if err != nil {
		return roster, err
	}
	for _, m := range ms.Members {
		roster.Members = append(roster.Members, m.Member)
	}
	roster.Voters = ms.confState().Voters
	roster.Removed = ms.Removed
	return roster, nil
}
