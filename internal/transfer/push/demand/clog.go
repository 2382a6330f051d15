package demand

// leastFellows is how many other holders must have had next to nothing from a mirror for the fault to be its own.
const leastFellows = 2

// Passed notes the most shreds that the mirror has sent to any one follower. Until then it is taken to have sent all.
func (d *Demand) Passed(shreds int) { d.passed = shreds }

// Clogged reports whether the mirror is a holder that fails to pass on its share. Whatever more the origin
// sent it would go no further, so it leaves that to the holders that work, and takes it from them.
func (d *Demand) Clogged() bool {
	g := d.group()
	return g.fellows >= leastFellows && lagFactor*d.passed < min(g.got, g.share)
}
