package index

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// key gives many IDs the same prefix, so that equal fences span blocks.
func key(n int) object.ID {
	id := object.Sum([]byte{byte(n), byte(n >> 8)})
	if n%2 == 0 {
		copy(id[:], "samepref")
	}
	return id
}

func TestAgainstAMap(t *testing.T) { withEachFilter(t, compareWithMap) }

func compareWithMap(t *testing.T) {
	const keys = 300
	rapid.Check(t, func(t *rapid.T) {
		check := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		dir := disk.Dir{FS: testfs.Wrap(vfs.NewMem()), Path: "/index"}
		x, _, err := Open(dir)
		check(err)
		want, saved := map[object.ID]Entry{}, map[object.ID]Entry{}
		earlier := map[object.ID]Found{}
		set := func(t *rapid.T) {
			first, n := rapid.IntRange(0, keys).Draw(t, "first"), rapid.Uint32Range(0, 9).Draw(t, "value")
			for i := range rapid.IntRange(1, keys/2).Draw(t, "count") {
				id, e := key((first+i)%keys), Entry{pack.Place{Pack: n, Offset: ^n}, 2 * n, object.MaxSize - n, 3 * n, 4 * n, n%2 == 0, n%3 == 0, false, n%5 == 0}
				if want[id] = e; n < 3 {
					e = Entry{}
					delete(want, id)
				}
				x.Set(id, e)
			}
		}
		add := func(t *rapid.T) {
			first, refs := rapid.IntRange(0, keys).Draw(t, "first"), rapid.Int32Range(-1, 1).Draw(t, "refs")
			seen := rapid.Uint32Range(0, 50).Draw(t, "seen")
			for i := range rapid.IntRange(1, keys).Draw(t, "count") {
				id := key((first + i) % keys)
				if e, ok := want[id]; ok {
					e.Refs, e.Seen = e.Refs+uint32(refs), max(e.Seen, seen)
					want[id] = e
					x.Add(id, refs, seen)
				}
			}
		}
		rows := map[string]string{}
		save := func(t *rapid.T) {
			x.Freeze()
			frozen := maps.Clone(want)
			add(t)
			if set(t); rapid.IntRange(0, 4).Draw(t, "fails") == 4 {
				x.Unfreeze()
				return
			}
			changed := rapid.MapOf(rapid.StringMatching("[a-c]{1,2}"), rapid.SliceOfN(rapid.Byte(), 0, 2)).Draw(t, "rows")
			check(x.Save([]byte("{}"), changed))
			for key, value := range changed {
				if rows[key] = string(value); len(value) == 0 {
					delete(rows, key)
				}
			}
			if rapid.Bool().Draw(t, "the caller fails afterwards") {
				x.Unfreeze()
			}
			saved = frozen
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": set, "add": add, "save": save, "save too": save,
			"merge":   func(*rapid.T) { check(x.Merge(1 << 20)) },
			"squeeze": func(*rapid.T) { check(x.MergeAll()) },
			"restart": func(*rapid.T) {
				check(x.Close())
				x, _, err = Open(dir)
				check(err)
				want, earlier = maps.Clone(saved), map[object.ID]Found{}
			},
			"": func(t *rapid.T) {
				for n := range keys {
					old := earlier[key(n)]
					old.ID = key(n)
					located, err := x.Locate(old.ID)
					if check(err); located.Place != want[old.ID].Place {
						t.Fatalf("key %d is at %+v, want %+v", n, located.Place, want[old.ID].Place)
					}
					found, err := x.Refresh(old)
					if check(err); found.Entry != want[old.ID] {
						t.Fatalf("key %d has %+v, want %+v", n, found.Entry, want[old.ID])
					}
					if n%3 == 0 {
						earlier[old.ID] = found
					}
				}
				listedRows := map[string]string{}
				check(x.EachRow(func(key, value []byte) { listedRows[string(key)] = string(value) }))
				if !maps.Equal(listedRows, rows) {
					t.Fatalf("the rows are %q, want %q", listedRows, rows)
				}
				listed := map[object.ID]Entry{}
				check(x.Each(func(item Item) error { listed[item.ID] = item.Entry; return nil }))
				if !maps.Equal(listed, want) {
					t.Fatalf("listed %d entries, want %d", len(listed), len(want))
				}
			},
		})
	})
}

// withEachFilter runs a test with resident filters, and with paged ones.
func withEachFilter(t *testing.T, test func(*testing.T)) {
	t.Run("resident", test)
	defer func(limit int) { maxResidentFilter = limit }(maxResidentFilter)
	maxResidentFilter = blockItems
	t.Run("paged", test)
}

func TestPagedFilterSparesMostReadsAndHidesNothing(t *testing.T) {
	withEachFilter(t, func(t *testing.T) {
		const keys = 10_000
		x, _, _ := Open(disk.Dir{FS: testfs.Wrap(vfs.NewMem()), Path: "/index"})
		for n := range keys {
			x.Set(key(4*n+1), Entry{Place: pack.Place{Pack: 1}})
		}
		for range 2 { // the second empties the table
			x.Freeze()
			if err := x.Save([]byte("{}"), nil); err != nil {
				t.Fatal(err)
			}
		}
		for n := range keys {
			_, _ = x.Get(key(4*n + 3))
		}
		if x.Reads() > keys/40 {
			t.Errorf("%d misses took %d reads", keys, x.Reads())
		}
		for n := range keys {
			if found, err := x.Get(key(4*n + 1)); !found.Exists() {
				t.Fatalf("key %d is hidden: %v", n, err)
			}
		}
	})
}

func FuzzRows(f *testing.F) {
	f.Add([]byte(Rows{"a": []byte("1"), "b": nil}.sorted()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, value, rest, ok := sortedRows(data).cut(); ok && !bytes.Equal(append(sortedRows{}.append(key, value), rest...), data) {
			t.Fatal("a row doesn't encode to what it was read from")
		}
	})
}

func TestEveryDamagedByteIsNoticed(t *testing.T) { withEachFilter(t, damageEveryByte) }

func damageEveryByte(t *testing.T) {
	dir := disk.Dir{FS: testfs.Wrap(vfs.NewMem()), Path: "/index"}
	x, _, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	for n := range blockItems + 1 {
		x.Set(key(n), Entry{Place: pack.Place{Pack: 1}})
	}
	x.Freeze()
	if err := errors.Join(x.Save([]byte("{}"), Rows{"key": []byte("value")}), x.Close()); err != nil {
		t.Fatal(err)
	}
	good := map[string][]byte{}
	for _, name := range []string{checkpointName, "00000001.run"} {
		good[name], _ = dir.ReadFile(name)
	}
	for name, data := range good {
		for i := range data {
			dir := disk.Dir{FS: testfs.Wrap(vfs.NewMem()), Path: "/"}
			data[i] ^= 0x10
			for name, data := range good {
				_, _ = dir.Replace(name, data)
			}
			data[i] ^= 0x10
			x, _, err := Open(dir)
			if err != nil {
				t.Fatal(err)
			}
			if _ = x.Check(t.Context()); !x.Damaged() {
				t.Fatalf("missed damage to byte %d of %s", i, name)
			}
		}
	}
}
