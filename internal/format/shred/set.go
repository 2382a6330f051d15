package shred

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// A Set has some or all of the shreds under one root. Each has been verified, and never changes.
// It is safe for concurrent use.
type Set struct {
	Layout
	root object.ID

	mu     sync.Mutex
	shreds [][]byte // nil for one that is missing
	leaves []hash
	// data is that of each shred. [Set.Decode] fills in more of it than there are shreds.
	data    [][]byte
	awaited int           // the shred that a reader waits for
	arrived chan struct{} // closed when that has data, or nil with no reader waiting
}

// NewSet returns an empty set for the shreds of that many bytes.
func NewSet(size int, root object.ID) *Set {
	l := LayoutOf(size)
	return &Set{Layout: l, root: root, shreds: make([][]byte, l.Count()), leaves: make([]hash, l.Count()), data: make([][]byte, l.Count())}
}

// Encode returns all the shreds of some bytes. The same bytes always give the same shreds.
func Encode(content []byte) (*Set, error) {
	s := NewSet(len(content), object.ID{})
	if len(content) == 0 {
		return s, nil
	}
	err := s.eachGroup(func(group int) error {
		var rows []row
		for i := group; i < s.Count(); i += s.Groups {
			s.shreds[i] = s.newShred(i)
			s.data[i] = s.shreds[i][s.dataAt():]
			copy(s.data[i], content[min(i*s.dataSize, len(content)):])
			rows = append(rows, row{i / s.Groups, s.data[i]})
		}
		err := derive(rows[:s.Needed], rows[s.Needed:])
		for i := group; i < s.Count(); i += s.Groups {
			s.leaves[i] = hashOf(s.data[i])
		}
		return err
	})
	s.root = s.prove(s.leaves, s.shreds)
	return s, err
}

// Root returns that of the Merkle tree.
func (s *Set) Root() object.ID { return s.root }

// Get returns a shred, which must not be changed, or nil if the set lacks it.
func (s *Set) Get(index int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shreds[index]
}

// Lacking returns how many more shreds the set needs, at least, to be decoded.
func (s *Set) Lacking() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for group := range s.Groups {
		lacks := s.Needed
		for i := group; i < len(s.shreds) && lacks > 0; i += s.Groups {
			if s.shreds[i] != nil {
				lacks--
			}
		}
		count += lacks
	}
	return count
}

// Add verifies a shred and keeps it. One that doesn't belong is [fail.ErrCorrupt].
func (s *Set) Add(shred []byte) (index int, isNew bool, _ error) {
	if len(shred) != s.ShredSize() {
		return 0, false, fail.As(fail.ErrCorrupt, "a shred has %d bytes, not %d", len(shred), s.ShredSize())
	}
	index = int(binary.BigEndian.Uint16(shred))
	data := shred[s.dataAt():]
	leaf := hashOf(data)
	if index >= s.Count() || follow(leaf, index, shred[indexSize:s.dataAt()]) != s.root {
		return 0, false, fail.As(fail.ErrCorrupt, "shred %d doesn't match the signed root", index)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shreds[index] != nil {
		return index, false, nil
	}
	s.shreds[index], s.leaves[index], s.data[index] = shred, leaf, data
	s.wakeReader()
	return index, true, nil
}

// Decode works out the missing data, once each group has enough shreds. It makes no shreds, and
// what it gives is only as sound as the signer's parity.
func (s *Set) Decode() error {
	made, _, err := s.reconstruct(false)
	if err == nil {
		s.keep(made, false)
	}
	return err
}

// Complete is [Set.Decode] for a relay. It makes all the missing shreds, and checks them against the root.
func (s *Set) Complete() error {
	made, leaves, err := s.reconstruct(true)
	if err != nil {
		return err
	}
	if s.prove(leaves, made) != s.root {
		return fail.As(fail.ErrCorrupt, "the parity under a signed root doesn't match its data")
	}
	s.keep(made, true)
	return nil
}

// reconstruct returns the missing shreds without their proofs. With all, it includes parity, and gives every leaf.
func (s *Set) reconstruct(all bool) (made [][]byte, leaves []hash, _ error) {
	s.mu.Lock()
	shreds := slices.Clone(s.shreds)
	leaves = slices.Clone(s.leaves)
	s.mu.Unlock()
	made = make([][]byte, s.Count())
	return made, leaves, s.eachGroup(func(group int) error {
		var known, missing []row
		for i := group; i < s.Count(); i += s.Groups {
			switch number := i / s.Groups; {
			case shreds[i] != nil:
				known = append(known, row{number, shreds[i][s.dataAt():]})
			case all || number < s.Needed:
				made[i] = s.newShred(i)
				missing = append(missing, row{number, made[i][s.dataAt():]})
			}
		}
		if len(known) < s.Needed {
			return fmt.Errorf("a group has %d of the %d shreds that it needs", len(known), s.Needed)
		}
		err := derive(known[:s.Needed], missing)
		if all {
			for _, r := range missing {
				leaves[r.number*s.Groups+group] = hashOf(r.data)
			}
		}
		return err
	})
}

func (s *Set) keep(made [][]byte, proven bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, shred := range made {
		if shred == nil || s.shreds[i] != nil {
			continue
		}
		s.data[i] = shred[s.dataAt():]
		if proven {
			s.shreds[i] = shred
		}
	}
	s.wakeReader()
}

// eachGroup works on all groups side by side.
func (l Layout) eachGroup(do func(group int) error) error {
	var groups errgroup.Group
	for group := range l.Groups {
		groups.Go(func() error { return do(group) })
	}
	return groups.Wait()
}

// From returns some of the content from an offset on, which must be below its size. If that
// has yet to come, it returns a channel that is closed when it has. One caller at a time may wait.
func (s *Set) From(offset int) (content []byte, arrived <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	index, within := offset/s.dataSize, offset%s.dataSize
	if data := s.data[index]; data != nil {
		return data[within:min(len(data), within+s.size-offset)], nil
	}
	s.awaited, s.arrived = index, make(chan struct{})
	return nil, s.arrived
}

func (s *Set) wakeReader() {
	if s.arrived != nil && s.data[s.awaited] != nil {
		close(s.arrived)
		s.arrived = nil
	}
}
