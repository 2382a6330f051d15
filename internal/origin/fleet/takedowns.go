package fleet

// SetTakedownInForce says whether any takedown is. While one is, clients are not
// sent to mirrors whose release would go on serving the bytes.
func (r *Register) SetTakedownInForce(inForce bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.takedownInForce = inForce
	for _, m := range r.sorted {
		m.barred = inForce && m.tooOld()
	}
}

// tooOld reports whether m runs release 0.3.0, the last that doesn't say.
func (m *member) tooOld() bool { return m.Release == "" }
