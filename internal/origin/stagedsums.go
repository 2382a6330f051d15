package origin

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
)

// stagedSums remember which files each stage may have, so that a publish which has none of them reads no stage. The zero value is ready.
type stagedSums struct {
	reading keylock.Set[string]
	byStage sync.Map // of *sumSet
}

// A sumSet has 8 bytes of the SHA-256 of each file that a stage's revisions have brought, at about 20 bytes each.
type sumSet struct {
	first, through uint64 // the revisions that have been read

	mu   sync.RWMutex
	sums map[[8]byte]struct{}
}

func (s *sumSet) has(sum object.ID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, found := s.sums[[8]byte(sum[:])]
	return found
}

func (s *sumSet) add(sum object.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sums[[8]byte(sum[:])] = struct{}{}
}

// of reads only the revisions that are new. The caller keeps the stage's tree.
func (all *stagedSums) of(ctx context.Context, objects stage.Objects, found state.Stage) (*sumSet, error) {
	unlock, err := all.reading.Lock(ctx, found.Name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	known, _ := all.byStage.Load(found.Name)
	set, _ := known.(*sumSet)
	if first := found.Revisions[0].Number; set == nil || set.first < first {
		set = &sumSet{first: first, sums: map[[8]byte]struct{}{}}
		all.byStage.Store(found.Name, set)
	}
	read := sort.Search(len(found.Revisions), func(i int) bool { return found.Revisions[i].Number > set.through })
	found.Revisions = found.Revisions[read:]
	contents, _, err := objects.Contents(ctx, found)
	if err != nil {
		return nil, err
	}
	for i, content := range contents {
		for file, err := range objects.Files(ctx, content) {
			if err != nil {
				return nil, err
			}
			set.add(file.Sum)
		}
		set.through = found.Revisions[i].Number
	}
	return set, nil
}

// keepOnly forgets the other stages.
func (all *stagedSums) keepOnly(names []string) {
	for name := range all.byStage.Range {
		if !slices.Contains(names, name.(string)) {
			all.byStage.Delete(name)
		}
	}
}
