// Command recordlibraries times a working copy's record in three libraries. Each
// step is a process of its own, as a command is.
//
//	go build && for step in load get update scan; do ./recordlibraries LIBRARY $step DIR 2000000; done
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"
	"go.etcd.io/bbolt"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func key(i int) []byte {
	return fmt.Appendf(nil, "\x00packages\x00%03d\x00package-%07d\x00file-%d", i/6000, i/6, i%6)
}

// value stands for a fingerprint and an entry.
func value(i int) []byte {
	sum := sha256.Sum256(key(i))
	return append(sum[:], sum[:]...)
}

// A library writes sorted entries durably, or opens the record for reading.
type library struct {
	write func(dir string, entries iter.Seq[int], bulk bool)
	// open returns a function that counts up to n entries from a key on.
	open func(dir string) func(from []byte, n int) int
}

var libraries = map[string]library{"pebble": {writePebble, openPebble}, "bbolt": {writeBolt, openBolt}, "goleveldb": {writeLevel, openLevel}}

func main() {
	lib, step, dir, count := libraries[os.Args[1]], os.Args[2], os.Args[3], must(strconv.Atoi(os.Args[4]))
	some := make([]int, 40)
	for i := range some {
		some[i] = rand.N(count)
	}
	slices.Sort(some)
	start := time.Now()
	switch step {
	case "load":
		check(os.MkdirAll(dir, 0o700))
		lib.write(dir, func(yield func(int) bool) {
			for i := 0; i < count && yield(i); i++ {
			}
		}, true)
	case "update":
		lib.write(dir, slices.Values(some), false)
	case "get":
		read := lib.open(dir)
		for _, i := range some {
			read(key(i), 1)
		}
	case "scan": // as the scan's workers read excerpts
		const workers, piece = 8, 250
		read := lib.open(dir)
		var group sync.WaitGroup
		for w := range workers {
			group.Go(func() {
				for i := w * piece; i < count; i += workers * piece {
					if read(key(i), piece) != min(piece, count-i) {
						panic("entries are missing")
					}
				}
			})
		}
		group.Wait()
	}
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	fmt.Printf("%-9s %-6s %6d ms, CPU %6d ms, %4d MiB resident\n", os.Args[1], step, time.Since(start).Milliseconds(),
		(usage.Utime.Nano()+usage.Stime.Nano())/1e6, usage.Maxrss>>10)
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// pebbleOptions are those of release 0.3.0.
func pebbleOptions(readOnly bool) *pebble.Options {
	options := &pebble.Options{
		ReadOnly: readOnly, DisableWAL: true, CacheSize: 32 << 20, MemTableSize: 32 << 20, FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableTableStats: true, Logger: quiet{pebble.DefaultLogger}, LBaseMaxBytes: 2 << 20, L0CompactionThreshold: 8, L0StopWritesThreshold: 64,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

func writePebble(dir string, entries iter.Seq[int], bulk bool) {
	db := must(pebble.Open(dir, pebbleOptions(false)))
	batch := db.NewBatch()
	for i := range entries {
		check(batch.Set(key(i), value(i), nil))
		if batch.Len() >= 1<<20 {
			check(batch.Commit(pebble.NoSync))
			batch.Reset()
		}
	}
	check(batch.Commit(pebble.NoSync))
	check(db.Flush())
	if bulk {
		check(db.Compact(context.Background(), []byte{0}, []byte("n"), true))
	}
	check(db.Close())
}

func openPebble(dir string) func([]byte, int) int {
	db := must(pebble.Open(dir, pebbleOptions(true)))
	return func(from []byte, n int) (found int) {
		it := must(db.NewIter(nil))
		defer it.Close()
		for ok := it.SeekGE(from); ok && found < n; ok = it.Next() {
			found += bytes.Count(it.Key()[:1], []byte{0}) * len(it.Value()) / 64
		}
		return found
	}
}

var bucketName = []byte("record")

func writeBolt(dir string, entries iter.Seq[int], _ bool) {
	db := must(bbolt.Open(filepath.Join(dir, "db"), 0o600, nil))
	begin := func() (*bbolt.Tx, *bbolt.Bucket) {
		tx := must(db.Begin(true))
		bucket := must(tx.CreateBucketIfNotExists(bucketName))
		bucket.FillPercent = 0.9
		return tx, bucket
	}
	tx, bucket := begin()
	for i := range entries {
		check(bucket.Put(key(i), value(i)))
		if i%100_000 == 99_999 {
			check(tx.Commit())
			tx, bucket = begin()
		}
	}
	check(tx.Commit())
	check(db.Close())
}

func openBolt(dir string) func([]byte, int) int {
	db := must(bbolt.Open(filepath.Join(dir, "db"), 0o600, &bbolt.Options{ReadOnly: true}))
	return func(from []byte, n int) (found int) {
		check(db.View(func(tx *bbolt.Tx) error {
			cursor := tx.Bucket(bucketName).Cursor()
			for k, v := cursor.Seek(from); k != nil && found < n; k, v = cursor.Next() {
				found += bytes.Count(k[:1], []byte{0}) * len(v) / 64
			}
			return nil
		}))
		return found
	}
}

func levelOptions(readOnly bool) *opt.Options {
	return &opt.Options{ReadOnly: readOnly, Compression: opt.NoCompression, WriteBuffer: 4 << 20, BlockCacheCapacity: 32 << 20}
}

func writeLevel(dir string, entries iter.Seq[int], bulk bool) {
	db := must(leveldb.OpenFile(dir, levelOptions(false)))
	tx := must(db.OpenTransaction()) // writes tables, and no journal
	for i := range entries {
		check(tx.Put(key(i), value(i), nil))
	}
	check(tx.Commit())
	if bulk {
		check(db.CompactRange(util.Range{}))
	}
	check(db.Close())
}

func openLevel(dir string) func([]byte, int) int {
	db := must(leveldb.OpenFile(dir, levelOptions(true)))
	return func(from []byte, n int) (found int) {
		it := db.NewIterator(nil, nil)
		defer it.Release()
		for ok := it.Seek(from); ok && found < n; ok = it.Next() {
			found += bytes.Count(it.Key()[:1], []byte{0}) * len(it.Value()) / 64
		}
		return found
	}
}
