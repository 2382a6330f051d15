package index

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testfs"
)

// key gives many IDs the same prefix, so that equal fences span blocks.
func key(n int) object.ID {
	id := object.Sum([]byte{byte(n), byte(n >> 8)})
	if n%2 == 0 {
		copy(id[:], "samepref")
	}
	return id
}

func TestAgainstAMap(t *testing.T) {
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
				id, e := key((first+i)%keys), Entry{pack.Place{Pack: n, Offset: ^n}, 2 * n, object.MaxSize - n, 3 * n, 4 * n, n%2 == 0, n%3 == 0}
				if want[id] = e; n < 3 {
					e = Entry{}
					delete(want, id)
				}
				x.Set(id, e)
			}
		}
		save := func(t *rapid.T) {
			x.Freeze()
			frozen := maps.Clone(want)
			if set(t); rapid.IntRange(0, 4).Draw(t, "fails") == 4 {
				x.Unfreeze()
				return
			}
			check(x.Save([]byte("{}")))
			saved = frozen
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": set, "save": save, "save too": save,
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
					found, err := x.Refresh(old)
					if check(err); found.Entry != want[old.ID] {
						t.Fatalf("key %d has %+v, want %+v", n, found.Entry, want[old.ID])
					}
					if n%3 == 0 {
						earlier[old.ID] = found
					}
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

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	dir := disk.Dir{FS: testfs.Wrap(vfs.NewMem()), Path: "/index"}
	x, _, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	for n := range blockItems + 1 {
		x.Set(key(n), Entry{Place: pack.Place{Pack: 1}})
	}
	x.Freeze()
	if err := errors.Join(x.Save([]byte("{}")), x.Close()); err != nil {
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
