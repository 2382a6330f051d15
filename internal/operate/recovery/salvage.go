package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// salvageNodes is how many manifest nodes are fetched together, and then their files.
	salvageNodes = 512
	// A fetch that some source didn't answer is given up after salvageTries that bring nothing.
	salvageTries = 3
	salvagePause = time.Second
)

// errNotWhole is a tree of which neither the store nor any source gave every object.
var errNotWhole = errors.New("objects are missing or damaged")

// A salvage makes trees whole in a stopped node's store, which holds a lease meanwhile. Unlike
// transfer.Sync it takes no seal on trust, and it leaves out what takedowns name without
// putting them into force.
type salvage struct {
	store *store.Store
	pool  *fetch.Pool

	sources     []fetch.Source
	withdrawn   func(manifest.Ref) bool
	banned      map[object.ID]bool        // files whose last order is in force
	republished map[object.ID][]object.ID // for plan.Evidence
	filled      map[object.ID]bool        // nodes beneath which all has been asked for
	lacked      map[object.ID]bool        // objects that no source gave
	unheard     map[string]error          // by their names, the sources that didn't say whether they have one of those
	damaged     map[object.ID]bool        // whether a filled node has any of those beneath it, once that is worked out
	holed       []refs.Ref                // trees that can't be sealed until the orders are in force
}

func newSalvage(objects *store.Store, sources []fetch.Source, log *slog.Logger) *salvage {
	pool := fetch.NewPool(fetch.PoolOptions{Logger: log})
	pool.SetSources(sources)
	return &salvage{
		store: objects, pool: pool, sources: sources, unheard: map[string]error{}, filled: map[object.ID]bool{}, lacked: map[object.ID]bool{}, damaged: map[object.ID]bool{},
		banned: map[object.ID]bool{}, republished: map[object.ID][]object.ID{},
	}
}

// begin hashes the store, which from then on denies having any damaged object.
func (s *salvage) begin(ctx context.Context, orders []trust.Order) error {
	s.withdrawn = takedown.Of(orders).Covers
	for _, order := range orders {
		s.banned[order.File] = !order.Lifted && len(order.Objects) > 0 // the first leader replaces one with none
	}
	if err := s.store.Verify(ctx, func(store.Problem) {}); err != nil && !errors.Is(err, fail.ErrCorrupt) {
		return fmt.Errorf("check the store: %w", err)
	}
	for file, wanted := range takedown.Of(orders).Wanted() {
		if err := s.store.Lease("recovered files"); err != nil { // the node ends it, like any idle upload's
			return err
		}
		_ = transfer.FetchRestored(ctx, s.store, s.pool, wanted.Objects(file)) // the sources may be from before its return
	}
	return nil
}

// takenDown reports whether an entry's content is to be left out, and notes one that no order covers yet.
func (s *salvage) takenDown(ref manifest.Ref) bool {
	if s.withdrawn(ref) {
		return true
	}
	if s.banned[ref.File] && !slices.Contains(s.republished[ref.File], ref.ID) {
		s.republished[ref.File] = append(s.republished[ref.File], ref.ID)
	}
	return s.banned[ref.File]
}

// obtain makes a tree whole, and gives it a ref, which lasts until the node has started.
// A tree that was whole once gets its ref though it fails, in case it is kept as it is.
func (s *salvage) obtain(ctx context.Context, ref refs.Ref) error {
	err := s.fill(ctx, ref.Tree)
	if errors.Is(err, errNotWhole) && s.sealed(ref.Tree) {
		return cmp.Or(notWholeIfCorrupt(s.store.AddRefs(ref)), err)
	}
	if err != nil {
		return err
	}
	err = s.store.AddRefs(ref)
	if _, missing := errors.AsType[*store.MissingError](err); missing { // fill found all but what is taken down
		s.holed = append(s.holed, ref)
		return nil
	}
	return notWholeIfCorrupt(err)
}

func notWholeIfCorrupt(err error) error {
	if errors.Is(err, fail.ErrCorrupt) {
		return fmt.Errorf("%w: %w", errNotWhole, err)
	}
	return err
}

// sealed reports whether the store once had all of a tree.
func (s *salvage) sealed(tree object.ID) bool {
	sealed, _ := s.store.Whole(tree) // an error means no
	return sealed
}

// keepHoled finishes obtain once the orders are in force.
func (s *salvage) keepHoled() error { return s.store.AddRefs(s.holed...) }

// fill fetches whatever the store lacks of a tree. It goes on past what is missing, to mend all that it can.
func (s *salvage) fill(ctx context.Context, tree object.ID) error {
	for queue := []object.ID{tree}; len(queue) > 0; {
		nodes := queue[:min(len(queue), salvageNodes)]
		queue = queue[len(nodes):]
		if err := s.fetchAbsent(ctx, nodes); err != nil {
			return err
		}
		var blobs []object.ID
		for _, id := range nodes {
			node, err := s.load(ctx, id)
			if err != nil {
				return err
			}
			for ref := range node.Refs() {
				switch {
				case s.takenDown(ref):
				case !ref.Node:
					blobs = append(blobs, ref.ID)
				case !s.filled[ref.ID]:
					s.filled[ref.ID] = true
					queue = append(queue, ref.ID)
				}
			}
		}
		if err := s.fetchAbsent(ctx, blobs); err != nil {
			return err
		}
	}
	damaged, err := s.isDamaged(ctx, manifest.Ref{ID: tree, Node: true})
	if damaged {
		return errNotWhole
	}
	return err
}

// load returns a node that has been asked for. One that nobody gave, or that doesn't decode, is lacked and empty.
func (s *salvage) load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if s.lacked[id] {
		return &manifest.Node{}, nil
	}
	node, err := s.store.Nodes().Load(ctx, id)
	if errors.Is(err, fail.ErrCorrupt) {
		s.lacked[id] = true
		return &manifest.Node{}, nil
	}
	return node, err
}

// isDamaged reports whether an object of a filled tree, or anything beneath it, is lacked.
func (s *salvage) isDamaged(ctx context.Context, ref manifest.Ref) (bool, error) {
	if len(s.lacked) == 0 || s.takenDown(ref) {
		return false, nil
	}
	if !ref.Node || s.lacked[ref.ID] {
		return s.lacked[ref.ID], nil
	}
	damaged, known := s.damaged[ref.ID]
	if known {
		return damaged, nil
	}
	node, err := s.load(ctx, ref.ID)
	if err != nil {
		return false, err
	}
	damaged = s.lacked[ref.ID]
	for child := range node.Refs() {
		if damaged, err = s.isDamaged(ctx, child); err != nil {
			return false, err
		}
		if damaged {
			break
		}
	}
	s.damaged[ref.ID] = damaged
	return damaged, nil
}

// fetchAbsent fetches those of the objects of which the store has no sound copy, and notes the rest as lacked.
func (s *salvage) fetchAbsent(ctx context.Context, ids []object.ID) error {
	absent, err := s.absent(ids)
	if err != nil {
		return err
	}
	wanted := slices.DeleteFunc(absent, func(id object.ID) bool { return s.lacked[id] })
	for tries := 1; len(wanted) > 0 && len(s.sources) > 0; tries++ {
		writer := s.store.NewWriter()
		failure := s.pool.Fetch(ctx, wanted, writer.Put)
		if err := cmp.Or(ctx.Err(), writer.Flush()); err != nil {
			return err
		}
		if failure != nil && !errors.Is(failure, fail.ErrUnavailable) && !errors.Is(failure, fail.ErrCorrupt) {
			return failure
		}
		left, err := s.absent(wanted)
		if err != nil {
			return err
		}
		if len(left) < len(wanted) {
			tries = 0
		}
		wanted = left
		incomplete, _ := errors.AsType[*fetch.IncompleteError](failure)
		allRefused := incomplete != nil && incomplete.Refusals >= len(s.sources)
		if tries == salvageTries || (tries > 0 && allRefused) {
			s.noteUnheard(incomplete, failure)
			break
		}
		delay.For(ctx, time.Duration(tries)*salvagePause)
		s.pool.ResetBackoffs()
	}
	for _, id := range wanted {
		s.lacked[id] = true
	}
	return nil
}

func (s *salvage) noteUnheard(incomplete *fetch.IncompleteError, failure error) {
	for _, source := range s.sources {
		if name := source.String(); incomplete == nil || !slices.Contains(incomplete.FullRefusers, name) {
			s.unheard[name] = fmt.Errorf("it didn't say whether it has the files that nobody else gave: %w", failure)
		}
	}
}

// absent returns, once each, the objects of which the store has no sound copy.
func (s *salvage) absent(ids []object.ID) ([]object.ID, error) {
	absent := map[object.ID]bool{}
	var inOrder []object.ID
	for _, id := range ids {
		has, err := s.store.Has(id)
		if err != nil {
			return nil, err
		}
		if !has && !absent[id] {
			absent[id] = true
			inOrder = append(inOrder, id)
		}
	}
	return inOrder, nil
}
