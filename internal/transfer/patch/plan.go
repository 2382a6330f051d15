package patch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

const (
	// A patch costs each mirror a request. It is made only if it should save
	// minSaving bytes, and one part in minShare of all that changed.
	minSaving = 128 << 10
	minShare  = 16
	// samples is how many of the largest files are each sampled, and how many of all the others.
	samples = 8
	// A plan stops at so many changed paths, or chunks in its pairs: about 100 MB of memory.
	maxPaths  = 200_000
	maxChunks = 1 << 20
	// maxFile is the largest file that is patched.
	maxFile = 8 << 30
)

// A candidate is a new file and its counterpart.
type candidate struct {
	delta.Pair
	file  object.ID // what the new file's entry points to
	added uint64    // the bytes of its new chunks
}

// A plan says which files to patch. It has none if a patch wouldn't pay.
type plan struct {
	pairs     []delta.Pair  // in tree order, which is how mirrors want the objects
	saving    uint64        // an estimate
	making    time.Duration // on one core, for the files that were sampled
	applying  time.Duration // likewise
	files     []object.ID   // some of the pairs' new files
	allListed bool
}

func (p *plan) add(c candidate, f delta.Forecast) {
	p.saving += f.Saving
	p.making += f.Making
	p.applying += f.Applying
	p.files = append(p.files, c.file)
}

func (p *plan) pendingNote(workers int) trust.Patch {
	return trust.PendingPatch(p.saving, p.making/time.Duration(workers), p.applying)
}

// describe completes the content of a note.
func (p *plan) describe(note trust.Patch, root trust.Root) trust.Patch {
	note.Repository, note.Version = root.Repository, root.Version
	note.Files, note.AllListed = p.files, p.allListed
	return note
}

// planPatch reads the manifests that differ between two trees, and a few chunks.
func planPatch(ctx context.Context, s *store.Store, from, to object.ID, spread ...object.ID) (plan, error) {
	candidates, changed, err := findCandidates(ctx, s, from, to, spread...)
	enough := max(minSaving, changed/minShare)
	if err != nil {
		return plan{}, err
	}
	if totalAdded(candidates) < enough {
		return plan{}, nil
	}
	bySize := slices.SortedStableFunc(slices.Values(candidates), func(a, b candidate) int { return cmp.Compare(b.added, a.added) })
	largest := bySize
	if len(bySize) > 2*samples {
		largest = bySize[:samples]
	}
	rest := bySize[len(largest):]
	var drawn []candidate
	if totalAdded(rest) >= enough {
		drawn = drawBySize(rest)
	}
	forecasts, err := estimate(ctx, s, slices.Concat(largest, drawn))
	if err != nil {
		return plan{}, err
	}

	p := plan{allListed: true}
	for i, c := range largest {
		if forecasts[i].Saving > 0 {
			p.add(c, forecasts[i])
		}
	}
	var restSaving uint64
	for i, c := range drawn {
		share := float64(forecasts[len(largest)+i].Saving) / float64(c.added)
		restSaving += uint64(share * float64(totalAdded(rest)) / float64(len(drawn)))
	}
	if restSaving >= minSaving {
		p.saving += restSaving
		p.allListed = false
		for i, c := range drawn {
			if forecasts[len(largest)+i].Saving > 0 && !slices.Contains(p.files, c.file) {
				p.files = append(p.files, c.file)
			}
		}
	}
	if p.saving < enough {
		return plan{}, nil
	}
	for _, c := range candidates {
		if !p.allListed || slices.Contains(p.files, c.file) {
			p.pairs = append(p.pairs, c.Pair)
		}
	}
	return p, nil
}

func totalAdded(candidates []candidate) (total uint64) {
	for _, c := range candidates {
		total += c.added
	}
	return total
}

// drawBySize picks the candidates that hold evenly spaced bytes of them all.
func drawBySize(candidates []candidate) (drawn []candidate) {
	step := totalAdded(candidates) / samples
	next := step / 2
	var passed uint64
	for _, c := range candidates {
		for passed += c.added; next < passed && len(drawn) < samples; next += step {
			drawn = append(drawn, c)
		}
	}
	return drawn
}

func estimate(ctx context.Context, objects object.Getter, candidates []candidate) ([]delta.Forecast, error) {
	forecasts := make([]delta.Forecast, len(candidates))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(makerWorkers())
	for i, c := range candidates {
		group.Go(func() (err error) {
			forecasts[i], err = delta.Estimate(ctx, objects, c.Pair)
			return err
		})
	}
	return forecasts, group.Wait()
}

// minGuessed is the size of the smallest new file whose counterpart is sought. A patch would take much of a smaller one to name the two.
const minGuessed = 512

// findCandidates also returns the new bytes in all changed files, with a counterpart or without.
func findCandidates(ctx context.Context, s *store.Store, from, to object.ID, spread ...object.ID) (candidates []candidate, changed uint64, _ error) {
	nodes := s.Nodes()
	older := newCounterparts(manifest.Tree{Nodes: nodes, Root: from})
	paired := map[object.ID]bool{}     // one content may have several paths, as with apt's by-hash
	unpaired := map[object.ID]uint64{} // sizes
	var paths, chunks int
	for change, err := range unspreadChanges(ctx, nodes, from, to, spread) {
		if err != nil {
			return nil, 0, err
		}
		paths++
		if paths > maxPaths || chunks > maxChunks {
			break
		}
		ref, hasContent := change.New.Ref()
		if change.New.Kind != manifest.File || !hasContent || paired[ref.ID] || s.Withdrawn(ref) {
			continue
		}
		base := change.Old
		if base.Kind != manifest.File && change.New.Size >= minGuessed {
			if base, err = older.find(ctx, change.Path, manifest.File); err != nil {
				return nil, 0, err
			}
		}
		if base.Sum == change.New.Sum {
			continue
		}
		if base.Size == 0 || max(base.Size, change.New.Size) > maxFile {
			unpaired[ref.ID] = change.New.Size
			continue
		}
		pair, err := pairOf(ctx, nodes, base, change.New)
		if err != nil {
			return nil, 0, err
		}
		paired[ref.ID] = true
		delete(unpaired, ref.ID)
		chunks += len(pair.Old) + len(pair.New)
		if added := pair.Added(); added > 0 {
			candidates = append(candidates, candidate{pair, ref.ID, added})
		}
	}
	for _, size := range unpaired {
		changed += size
	}
	return candidates, changed + totalAdded(candidates), nil
}

func pairOf(ctx context.Context, nodes manifest.Loader, older, newer manifest.Entry) (p delta.Pair, err error) {
	p.Old, err = delta.ChunksOf(ctx, nodes, older)
	if err == nil {
		p.New, err = delta.ChunksOf(ctx, nodes, newer)
	}
	return p, err
}
