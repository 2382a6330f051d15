package feed

// Keyed returns a version's bundle if the hub has one with its key, or nil.
func (h *Hub) Keyed(version uint64) *Bundle {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range h.bundles {
		if b.Version == version && !b.Note().IsSealed() {
			return b
		}
	}
	return nil
}
