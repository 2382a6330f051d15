package mirror

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/retention"
)

// versionsPerPage is how many consecutive numbers have their terms under one key.
const versionsPerPage = 128

// savedRetention is retentionState as it is stored. Its ledger has only the terms of the last page.
type savedRetention struct {
	retentionState
	Pages []uint64 `json:"pages,omitempty"`
}

// ledgerPages stores a ledger so that a save writes only the pages that have changed. A mirror may
// retain 170,000 versions, and saves each minute. A version whose page is lost gets its whole
// retention again.
type ledgerPages struct {
	store *store.Store
	seed  maphash.Seed
	sums  map[uint64]uint64 // of the pages that are stored
}

func pageKey(number uint64) string { return fmt.Sprint(retentionKey, "/", number) }

func loadLedger(s *store.Store) (*ledgerPages, retentionState, error) {
	p := &ledgerPages{store: s, seed: maphash.MakeSeed(), sums: map[uint64]uint64{}}
	var saved savedRetention
	if err := loadMeta(s, retentionKey, &saved); err != nil {
		return nil, retentionState{}, err
	}
	var all []retention.Term
	for _, number := range saved.Pages {
		encoded, err := s.Meta(pageKey(number))
		if err != nil {
			return nil, retentionState{}, err
		}
		terms := make([]retention.Term, len(encoded)/binary.Size(retention.Term{}))
		_, _ = binary.Decode(encoded, binary.LittleEndian, terms) // it is long enough
		all = append(all, terms...)
		p.sums[number] = maphash.Bytes(p.seed, encoded)
	}
	saved.Ledger.Terms = append(all, saved.Ledger.Terms...)
	return p, saved.retentionState, nil
}

func (p *ledgerPages) save(state retentionState) error {
	saved := savedRetention{retentionState: state}
	var encoded []byte
	for terms := state.Ledger.Terms; len(terms) > 0; {
		number := terms[0].Version / versionsPerPage
		end := slices.IndexFunc(terms, func(t retention.Term) bool { return t.Version/versionsPerPage != number })
		if end < 0 {
			saved.Ledger.Terms = terms
			break
		}
		encoded, _ = binary.Append(encoded[:0], binary.LittleEndian, terms[:end]) // which takes any struct of numbers
		if err := p.write(number, encoded); err != nil {
			return err
		}
		saved.Pages = append(saved.Pages, number)
		terms = terms[end:]
	}
	for number := range p.sums {
		if _, kept := slices.BinarySearch(saved.Pages, number); kept {
			continue
		}
		if err := p.write(number, nil); err != nil {
			return err
		}
		delete(p.sums, number)
	}
	// The time must not be saved without the holds that were given by then.
	if err := p.store.SyncMeta(); err != nil {
		return err
	}
	return saveMeta(p.store, retentionKey, saved)
}

func (p *ledgerPages) write(number uint64, encoded []byte) error {
	sum := maphash.Bytes(p.seed, encoded)
	if p.sums[number] == sum {
		return nil
	}
	if err := p.store.SetMetaLazily(pageKey(number), encoded); err != nil {
		return fmt.Errorf("save %s: %w", pageKey(number), err)
	}
	p.sums[number] = sum
	return nil
}
