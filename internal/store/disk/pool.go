package disk

import (
	"cmp"
	"sync"
)

// MaxPooled is how many descriptors a Pool keeps by default. A 400 GB store has over 3,000
// packs, and a host may allow a process 1,024 files in all.
const MaxPooled = 96

// Pool bounds the descriptors of files that are only read. The one opened longest
// ago is closed, and opened again at its next use. The zero value is ready.
type Pool struct {
	// Size replaces MaxPooled. It must be set before the first use.
	Size int

	mu   sync.Mutex
	ring []*File
	next int
}

// Add puts in a file that is durable and will not be written again.
func (p *Pool) Add(f *File) *File {
	f.mu.Lock()
	isNew := f.pool == nil && f.open != nil
	f.pool = p
	f.mu.Unlock()
	if isNew {
		p.opened(f)
	}
	return f
}

// opened takes account of a descriptor. The caller holds no file's lock.
func (p *Pool) opened(f *File) {
	p.mu.Lock()
	if p.ring == nil {
		p.ring = make([]*File, cmp.Or(p.Size, MaxPooled))
	}
	oldest := p.ring[p.next]
	p.ring[p.next] = f
	p.next = (p.next + 1) % len(p.ring)
	p.mu.Unlock()
	if oldest == nil {
		return
	}
	oldest.mu.Lock()
	defer oldest.mu.Unlock()
	if oldest.open != nil {
		_ = oldest.open.Close() // nothing of it is unwritten
		oldest.open = nil
	}
}
