package fleet

import "maps"

// Told holds the highest version that each mirror has reported, by name. It is the
// one part of the register that check-ins can't rebuild, since a mirror that is
// restored from a backup has forgotten it too.
type Told map[string]uint64

// Sum tells two tables apart in a few bytes.
func (t Told) Sum() uint64 {
	var sum uint64
	for name, version := range t {
		sum += hashOf(name) * (2*version + 1)
	}
	return sum
}

// Told returns a copy of the register's table, which includes what it inherited.
func (r *Register) Told() Told {
	r.mu.Lock()
	defer r.mu.Unlock()
	told := Told{}
	maps.Copy(told, r.unheard)
	for _, m := range r.sorted {
		told[m.name] = m.told
	}
	return told
}
