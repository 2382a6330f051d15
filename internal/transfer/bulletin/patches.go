package bulletin

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// decisionWait is how long after a commit announcements may wait to say whether a patch
// is coming. That is known before the commit, unless thousands of files changed.
const decisionWait = 2 * time.Second

// objectsWait is the longest that a reply waits for a small patch whose note is known.
// A mirror hears a note with the announcement, a round trip before it has the objects.
const objectsWait = 500 * time.Millisecond

// PatchNotes are those of recent versions, oldest first.
type PatchNotes []trust.SignedPatch

func (notes PatchNotes) search(version uint64) (int, bool) {
	return slices.BinarySearchFunc(notes, version, func(p trust.SignedPatch, version uint64) int { return cmp.Compare(p.Version, version) })
}

// Between returns the notes of the versions above after, up to and including through.
func (notes PatchNotes) Between(after, through uint64) PatchNotes {
	return slices.DeleteFunc(slices.Clone(notes), func(p trust.SignedPatch) bool { return p.Version <= after || p.Version > through })
}

// Last returns the newest note, or the zero value.
func (notes PatchNotes) Last() trust.SignedPatch {
	if len(notes) == 0 {
		return trust.SignedPatch{}
	}
	return notes[len(notes)-1]
}

// PostPatch verifies a patch note, and keeps it unless its version's outcome is known.
func (b *Board) PostPatch(note []byte) (trust.SignedPatch, error) {
	if last := b.State().Patches.Last(); last.Version > 0 && bytes.Equal(last.Note, note) {
		return last, nil // every source announces the same one
	}
	p, err := b.Chain().OpenPatch(note)
	if err != nil {
		return p, err
	}
	b.update(func(s *State) bool {
		i, known := s.Patches.search(p.Version)
		switch {
		case s.Takedowns.CoversPatch(p.Version):
			return false
		case !known:
			s.Patches = slices.Insert(slices.Clone(s.Patches), i, p)
			s.Patches = s.Patches[max(0, len(s.Patches)-wire.MaxPatchNotes):]
		case s.Patches[i].Tree.IsZero() && !p.Pending:
			s.Patches = slices.Clone(s.Patches)
			s.Patches[i] = p
		default:
			return false
		}
		return true
	})
	return p, nil
}

// DropPatches forgets the notes up to and including a version's.
func (b *Board) DropPatches(through uint64) {
	b.update(func(s *State) bool {
		i, _ := s.Patches.search(through + 1)
		s.Patches = s.Patches[i:]
		return i > 0
	})
}

// Deciding makes announcements wait until decided is called, or decisionWait has passed. The origin
// calls it before it posts a root whose patch note may be about to follow.
func (b *Board) Deciding(version uint64) (decided func()) {
	b.update(func(s *State) bool {
		s.undecided = append(slices.Clone(s.undecided), version)
		return true
	})
	end := func() {
		b.update(func(s *State) bool {
			s.undecided = slices.DeleteFunc(slices.Clone(s.undecided), func(other uint64) bool { return other == version })
			return true
		})
	}
	late := time.AfterFunc(decisionWait, end)
	return func() {
		late.Stop()
		end()
	}
}

// hasDecided reports whether it is known, of each version above after and up to through, whether it will have a patch.
func (s *State) hasDecided(after, through uint64) bool {
	return !slices.ContainsFunc(s.undecided, func(version uint64) bool { return version > after && version <= through })
}

// PatchNote returns the newest patch note, if it is for a version above after.
// It goes with an announcement, and is all that tells a follower to ask for patches.
func (b *Board) PatchNote(ctx context.Context, after uint64) []byte {
	s := b.State()
	if len(s.undecided) > 0 {
		through := slices.Max(s.undecided)
		s, _ = b.Wait(ctx, func(s *State) bool { return s.hasDecided(after, through) })
	}
	if last := s.Patches.Last(); last.Version > after {
		return last.Note
	}
	return nil
}

// AwaitPatches returns a query's notes, once the last one gives its patch's outcome or q.Wait has passed.
// It also waits a little for any objects that belong in the reply.
func (b *Board) AwaitPatches(ctx context.Context, q wire.PatchQuery) PatchNotes {
	waiting, cancel := context.WithTimeout(ctx, q.Wait)
	defer cancel()
	s, _ := b.Wait(waiting, func(s *State) bool {
		heard := s.Newest.Version >= q.Through && s.hasDecided(q.After, q.Through)
		return heard && !s.Patches.Between(q.After, q.Through).Last().Pending
	})
	notes := s.Patches.Between(q.After, q.Through)
	if last := notes.Last(); q.TakesObjectsOf(last.Patch) {
		arriving, cancel := context.WithTimeout(waiting, objectsWait)
		defer cancel()
		_ = b.store.Await(arriving, last.Tree) // the asker can fetch them as any others
	}
	return notes
}

// PatchObjects returns the objects of a small patch's tree, parents first, as far as the store has them.
func (b *Board) PatchObjects(ctx context.Context, tree object.ID) (records []object.Record) {
	room := wire.MaxPatchBytes
	for queue := []manifest.Ref{{ID: tree, Node: true}}; len(queue) > 0; queue = queue[1:] {
		record, err := b.store.Record(queue[0].ID, nil)
		room -= object.MaxHeaderSize + len(record.Data)
		if err != nil || room < 0 {
			break
		}
		records = append(records, record)
		if !queue[0].Node {
			continue
		}
		if node, err := b.store.Nodes().Load(ctx, record.ID); err == nil {
			queue = slices.AppendSeq(queue, node.Refs())
		}
	}
	return records
}

// A SlowPatchSupplier returns the notes for a query of [wire.PathSlowPatches].
type SlowPatchSupplier func(context.Context, wire.PatchQuery) (PatchNotes, error)

// SupplySlowPatches says where [Board.SlowPatches] gets its answers.
func (b *Board) SupplySlowPatches(supply SlowPatchSupplier) { b.slowPatches.Store(&supply) }

// SlowPatches answers a query for recent versions.
func (b *Board) SlowPatches(ctx context.Context, q wire.PatchQuery) (PatchNotes, error) {
	supply, s := b.slowPatches.Load(), b.State()
	inRange := q.After < q.Through && q.Through <= s.Newest.Version && s.Newest.Version-q.After <= wire.MaxSlowPatches
	if supply == nil || !inRange || s.Takedowns.CoversPatch(q.After+1) {
		return nil, fail.As(fail.ErrNotFound, "no slow patches lead from version %d to %d", q.After, q.Through)
	}
	return (*supply)(ctx, q)
}
