package workcopy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// A record is a Pebble database with three kinds of key:
//
//	"\x00name\x00name"   what the path last held, as a known
//	"base"               the version last checked out
//	"m\x00name\x00name"  a mark: the path may no longer hold what the base does
//
// Every entry's parents are entries too. The zero record is empty.
type record struct{ db *pebble.DB }

const (
	baseKey    = "base"
	markPrefix = "m"
	marksEnd   = "n"
	// maxMarks is where looking up each marked path costs more than comparing
	// the whole record, so that an update drops the base instead.
	maxMarks = 20_000
)

// A base is the version that a working copy's unmarked entries agree with.
type base struct {
	Version uint64    `json:"version"`
	Tree    object.ID `json:"tree"` // of the prefix
}

// readRecord opens a record without writing or syncing anything.
func readRecord(dir string) (record, error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	}
	db, err := openDB(dir, true)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return record{}, nil
	}
	return record{db}, err
}

func openDB(dir string, readOnly bool) (*pebble.DB, error) {
	options := &pebble.Options{
		ReadOnly:           readOnly,
		DisableWAL:         true, // the saved edits are the log
		CacheSize:          32 << 20,
		MemTableSize:       32 << 20,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableTableStats:  true,
		Logger:             quiet{pebble.DefaultLogger},
		// A process lives for one update and waits for the compaction that it
		// starts, so keep the level that takes the updates small.
		LBaseMaxBytes:         2 << 20,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 64,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("open the working copy's record in %s: %w", dir, err)
	}
	return db, nil
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (r record) close() {
	if r.db != nil {
		_ = r.db.Close() // it was only read
	}
}

// base returns the zero base if there is none.
func (r record) base() (b base, err error) {
	if r.db == nil {
		return b, nil
	}
	value, closer, err := r.db.Get([]byte(baseKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return b, nil
	} else if err != nil {
		return b, err
	}
	defer closer.Close()
	return b, json.Unmarshal(value, &b)
}

// updateRecord writes each edit's New into the record, durably. It is not
// atomic, but may be repeated. With no new base, the paths are marked.
func updateRecord(dir string, edits iter.Seq2[Edit, error], newBase *base) (err error) {
	db, err := openDB(dir, false)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	old, err := record{db}.base()
	if err != nil {
		return err
	}
	marking, marks, bulk := newBase == nil && old.Version != 0, 0, false
	batch := db.NewBatch() // a batch that isn't indexed fails only in Commit
	key, value := []byte(markPrefix), []byte(nil)
	for e, err := range edits {
		if err != nil {
			return err
		}
		key = AppendKey(key[:len(markPrefix)], e.Path)
		if e.New.Kind == manifest.Absent {
			_ = batch.Delete(key[len(markPrefix):], nil)
		} else {
			value = appendKnown(value[:0], e.New, e.seen)
			_ = batch.Set(key[len(markPrefix):], value, nil)
		}
		if marking && !e.touched() {
			_ = batch.Set(key, nil, nil)
			if marks++; marks == maxMarks {
				marking, newBase = false, &base{}
				_ = batch.Delete([]byte(baseKey), nil)
			}
		}
		if batch.Len() >= 1<<20 {
			if err := batch.Commit(pebble.NoSync); err != nil {
				return err
			}
			batch.Reset()
			bulk = true
		}
	}
	if newBase != nil {
		value, _ = json.Marshal(newBase) // it has no way to fail
		_ = batch.Set([]byte(baseKey), value, nil)
		_ = batch.DeleteRange([]byte(markPrefix), []byte(marksEnd), nil)
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	if err := db.Flush(); err != nil || !bulk {
		return err
	}
	// Or the next few small updates would pay for this one's compactions.
	return db.Compact(context.Background(), []byte{0}, []byte(marksEnd), true)
}
