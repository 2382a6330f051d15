package workcopy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A record is a Pebble database with four kinds of key:
//
//	"\x00name\x00name"   what the path last held, as a fileState
//	"base"               the version last checked out
//	"m\x00name\x00name"  the path is dirty: it may no longer hold what the base does
//	"h" and a hash       content has left a path, and its [departure]
//
// Every entry's parents are entries too. The zero record is empty.
type record struct{ db *pebble.DB }

const (
	baseKey       = "base"
	historyPrefix = "h"
	dirtyPrefix   = "m"
	dirtyEnd      = "n"
	// maxDirty is the number of dirty paths past which looking each one up costs more than comparing
	// the whole record. An update that reaches it drops the base.
	maxDirty = 20_000
)

// A base is the version that a working copy's clean entries agree with.
type base struct {
	Version uint64    `json:"version"`
	Tree    object.ID `json:"tree"` // of the prefix
	// Leftovers are the recorded paths that the version lacks, and that stay on disk for being ignored
	// or for holding something that is. Out of the record they would pass for local additions.
	Leftovers []control.Path `json:"spared,omitempty"`
}

// readRecord opens a record without writing or syncing anything.
func readRecord(dir string) (record, error) {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return record{}, nil
	}
	options := recordOptions()
	options.ReadOnly = true
	db, err := pebble.Open(dir, options)
	if err != nil && !errors.Is(err, pebble.ErrDBDoesNotExist) {
		return record{}, fmt.Errorf("open the working copy's record in %s: %w", dir, err)
	}
	return record{db}, nil
}

// recordFS is the disk. A test makes it fail.
var recordFS = vfs.Default

func recordOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 recordFS,
		DisableWAL:         true, // the saved edits are the log
		CacheSize:          32 << 20,
		MemTableSize:       32 << 20,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableTableStats:  true,
		Logger:             quiet{pebble.DefaultLogger},
		// The read fails anyway, and the default ends the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
		// A process lives for one update and waits for the compaction that it
		// starts, so keep the level that takes the updates small.
		LBaseMaxBytes:         2 << 20,
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 64,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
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

// settledLeftovers returns the paths that the last checkout left behind, and that haven't been published since.
// The repository had deleted them by then, so a recovery can't have lost them.
func (r record) settledLeftovers() (map[string]bool, error) {
	from, err := r.base()
	if err != nil {
		return nil, err
	}
	settled := map[string]bool{}
	dirty := r.cursor()
	for _, path := range from.Leftovers {
		settled[string(path)] = !dirty.isDirty(string(path))
	}
	return settled, dirty.close()
}

// updateRecord writes each edit's New into the record, durably. It is not
// atomic, but may be repeated. With no new base, the paths become dirty.
func updateRecord(dir string, edits iter.Seq2[Edit, error], newBase *base, cause departure) error {
	b := newBreaker()
	options := recordOptions()
	b.attach(options)
	var db *pebble.DB
	err := b.guard(func() (err error) {
		db, err = pebble.Open(dir, options)
		return err
	})
	if err == nil {
		err = writeEdits(db, b, edits, newBase, cause)
		err = cmp.Or(err, b.guard(db.Close))
	}
	if err != nil {
		return fmt.Errorf("update the working copy's record in %s: %w", dir, err)
	}
	return nil
}

func writeEdits(db *pebble.DB, b breaker, edits iter.Seq2[Edit, error], newBase *base, cause departure) error {
	var old base
	if err := b.guard(func() (err error) { old, err = record{db}.base(); return err }); err != nil {
		return err
	}
	tracking := newBase == nil && old.Version != 0
	dirty := 0
	bulk := false
	batch := db.NewBatch() // a batch that isn't indexed fails only in Commit
	commit := func() error { return batch.Commit(pebble.NoSync) }
	key := []byte(dirtyPrefix)
	value := []byte(nil)
	for e, err := range edits {
		if err != nil {
			return err
		}
		key = AppendKey(key[:len(dirtyPrefix)], e.Path)
		if e.New.Kind == manifest.Absent {
			_ = batch.Delete(key[len(dirtyPrefix):], nil)
		} else {
			value = appendState(value[:0], e.New, e.seen)
			_ = batch.Set(key[len(dirtyPrefix):], value, nil)
		}
		if isLeaf(e.Old) && !e.Old.Same(e.New) {
			_ = batch.Set(historyKey(e.Path, e.Old), []byte(cause), nil)
		}
		if tracking && !e.fingerprintOnly() {
			_ = batch.Set(key, nil, nil)
			dirty++
			if dirty == maxDirty {
				tracking = false
				newBase = &base{}
				_ = batch.Delete([]byte(baseKey), nil)
			}
		}
		if batch.Len() >= 1<<20 {
			if err := b.guard(commit); err != nil {
				return err
			}
			batch.Reset()
			bulk = true
		}
	}
	if newBase != nil {
		value, _ = json.Marshal(newBase) // it has no way to fail
		_ = batch.Set([]byte(baseKey), value, nil)
		_ = batch.DeleteRange([]byte(dirtyPrefix), []byte(dirtyEnd), nil)
	}
	if err := b.guard(commit); err != nil {
		return err
	}
	if err := b.guard(db.Flush); err != nil {
		return err
	}
	if !bulk {
		return nil
	}
	// Compact now, or the next few small updates would pay for this large one.
	return b.guard(func() error { return db.Compact(context.Background(), []byte{0}, []byte(dirtyEnd), true) })
}
