package index

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// Rows are changes to a table of the caller's, which is saved with the entries. Like them, a row is
// written when it changes and at merges, so a checkpoint's cost doesn't grow with the table. Keys
// and values have up to 255 bytes. An empty value deletes its key.
type Rows map[string][]byte

// sortedRows are encoded rows in the order of their keys: each key and value after a byte with its length.
type sortedRows []byte

func (rows Rows) sorted() (encoded sortedRows) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		encoded = encoded.append([]byte(key), rows[key])
	}
	return encoded
}

func (s sortedRows) append(key, value []byte) sortedRows {
	s = append(append(s, byte(len(key))), key...)
	return append(append(s, byte(len(value))), value...)
}

// cut returns the first row, if a whole one is left.
func (s sortedRows) cut() (key, value []byte, rest sortedRows, ok bool) {
	if len(s) == 0 || len(s) < int(s[0])+2 {
		return nil, nil, s, false
	}
	key, rest = s[1:][:s[0]], s[1:][s[0]:]
	if len(rest) < int(rest[0])+1 {
		return nil, nil, s, false
	}
	return key, rest[1:][:rest[0]], rest[1:][rest[0]:], true
}

// over merges two sets of rows. Where both have a key, s wins.
func (s sortedRows) over(older sortedRows) sortedRows {
	merged := make(sortedRows, 0, len(s)+len(older))
	for {
		key, value, rest, ok := s.cut()
		oldKey, oldValue, oldRest, oldOK := older.cut()
		if !ok || !oldOK {
			return append(append(merged, s...), older...)
		}
		switch bytes.Compare(key, oldKey) {
		case -1:
			merged, s = merged.append(key, value), rest
		case 0:
			older = oldRest
		default:
			merged, older = merged.append(oldKey, oldValue), oldRest
		}
	}
}

// each calls f for the rows that aren't deletions.
func (s sortedRows) each(f func(key, value []byte)) {
	for key, value, rest, ok := s.cut(); ok; key, value, rest, ok = rest.cut() {
		if len(value) > 0 {
			f(key, value)
		}
	}
}

func (s sortedRows) withoutDeletions() sortedRows {
	kept := make(sortedRows, 0, len(s))
	s.each(func(key, value []byte) { kept = kept.append(key, value) })
	return kept
}

// overlayRows lays rows over those of runs, which are ordered newest first.
func overlayRows(rows sortedRows, runs []*run) (sortedRows, error) {
	for _, r := range runs {
		if r.RowBytes == 0 {
			continue
		}
		older, err := r.readChecked(make([]byte, r.RowBytes), r.trailerEnd())
		if err != nil {
			return nil, err
		}
		rows = rows.over(older)
	}
	return rows, nil
}

// EachRow calls f for every saved row, in the order of their keys.
func (x *Index) EachRow(f func(key, value []byte)) error {
	x.merging.Lock()
	defer x.merging.Unlock()
	rows, err := overlayRows(nil, *x.runs.Load())
	if err != nil {
		return fmt.Errorf("read the checkpoint: %w", x.noteDamage(err))
	}
	rows.each(f)
	return nil
}
