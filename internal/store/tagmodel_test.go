package store

import "pgregory.net/rapid"

// FetchTagged commits a version below the newest, which may have expired, as a mirror does for a tag.
func (m *model) FetchTagged(t *rapid.T) {
	version := rapid.Uint64Range(0, m.next).Draw(t, "version")
	if _, held := m.versions[version]; held || version == 0 {
		t.Skip("nothing to fetch")
	}
	tr := drawTree(t)
	publish(t, m.store, version, tr)
	m.versions[version] = tr
	m.shield(tr)
}
