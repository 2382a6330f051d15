package checkpoint

// A Budget is the part of a checkpoint that one kind of record may take, so that a kind which has
// filled its own stops no other. Takedowns, tags and the rest are bounded by their number, to 13 MiB together.
type Budget int

// The budgets.
const (
	ForTombstones Budget = iota
	ForSuiteDates        // those with a record of their own
	ForGrants
	ForWarrants
	budgets
)

var budgetLimits = [budgets]uint64{ForTombstones: 10 << 20, ForSuiteDates: 1 << 20, ForGrants: 3 << 20, ForWarrants: 4 << 20}

// budgeted bounds them all. It binds once one kind has taken the others' room, as any could in release 0.8.0.
const budgeted = 18 << 20

// Limit is in bytes.
func (b Budget) Limit() uint64 { return budgetLimits[b] }

func budgetOf(s section) (_ Budget, has bool) {
	switch s {
	case tombstones:
		return ForTombstones, true
	case suiteDates:
		return ForSuiteDates, true
	case grants, grantGroups:
		return ForGrants, true
	case warrants, signedOrders:
		return ForWarrants, true
	default:
		return 0, false
	}
}

// Used returns how much of a budget is taken, which is more than its records' size if others have taken its room.
func (c *Checkpoint) Used(b Budget) uint64 {
	if c == nil {
		return 0
	}
	return max(c.used[b], b.Limit()-min(b.Limit(), c.Unused()))
}

// Unused returns the room that all the budgets have together.
func (c *Checkpoint) Unused() uint64 {
	var all uint64
	for _, used := range c.usedAfter(nil) {
		all += used
	}
	return budgeted - min(all, budgeted)
}

// usedAfter returns the size of each budget's records, after some changes.
func (c *Checkpoint) usedAfter(changes []record) (used [budgets]uint64) {
	if c != nil {
		used = c.used
	}
	for _, r := range changes {
		b, has := budgetOf(section(r.key[0]))
		if !has {
			continue
		}
		used[b] += r.size()
		if old, found := c.table().find(r); found {
			used[b] -= old.size()
		}
	}
	return used
}
