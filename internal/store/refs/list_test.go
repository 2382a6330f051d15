package refs

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

// mapCatalog is a catalog in memory, whose writes fail while err is set.
type mapCatalog struct {
	values map[string][]byte
	err    error
}

func (c *mapCatalog) Get(key string) []byte { return c.values[key] }

func (c *mapCatalog) Under(prefix string) iter.Seq2[string, []byte] {
	found := map[string][]byte{}
	for key, value := range c.values {
		if name, ok := strings.CutPrefix(key, prefix); ok && len(value) > 0 {
			found[name] = value
		}
	}
	return maps.All(found)
}

func (c *mapCatalog) SetAll(values map[string][]byte) error {
	if c.err != nil {
		return c.err
	}
	maps.Copy(c.values, values)
	return nil
}

func (c *mapCatalog) SetLazily(key string, value []byte) error {
	return c.SetAll(map[string][]byte{key: value})
}

var one, two = object.Sum([]byte("one")), object.Sum([]byte("two"))

func load(t *testing.T, c *mapCatalog) *List {
	t.Helper()
	l, err := Load(c, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestStoredPinsAreReadAsRefsInOrderOfPriority(t *testing.T) {
	c := &mapCatalog{values: map[string][]byte{}}
	for _, name := range []string{"patch/9", "patch/10", one.String(), "record/" + one.String(), "later/a/b"} {
		c.values["pin/"+name] = []byte(one.String())
	}
	want := []Ref{Hashed(Entry, one), Hashed(Record, one), Numbered(Patch, 10, one), Numbered(Patch, 9, one), {"later", "a/b", one}}
	if got := load(t, c).All(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestATreeIsHeldUntilItsLastRefAndReaderHaveGone(t *testing.T) {
	l := load(t, &mapCatalog{values: map[string][]byte{}})
	entry, patch := Hashed(Entry, one), Numbered(Patch, 1, one)
	if err := l.Add(entry, patch, entry); err != nil {
		t.Fatal(err)
	}
	release, _ := l.Acquire(entry)
	if err := errors.Join(l.Remove(entry), l.Add(Numbered(Patch, 1, two)), l.Remove(patch)); err != nil {
		t.Fatal(err)
	}
	if _, ok := l.Acquire(entry); ok || !l.IsHeld(one) {
		t.Errorf("with only a reader left: acquired %v, held %v", ok, l.IsHeld(one))
	}
	release()
	release()
	if held := l.Held(); !slices.Equal(held, []object.ID{two}) {
		t.Errorf("the held trees are %v", held)
	}
}

func TestTheListChangesOnlyWithItsCatalog(t *testing.T) {
	c := &mapCatalog{values: map[string][]byte{"pin/patch/1": []byte(one.String())}, err: errors.New("the disk has failed")}
	l, kept := load(t, c), Numbered(Patch, 1, one)
	for _, err := range []error{l.Add(Numbered(Patch, 1, two)), l.Remove(kept), l.RemoveDurably(kept)} {
		if !errors.Is(err, c.err) {
			t.Errorf("got %v", err)
		}
	}
	if !slices.Equal(l.All(), []Ref{kept}) || l.IsHeld(two) {
		t.Errorf("the list has %v, and holds %v", l.All(), l.Held())
	}
}

func FuzzAnAddedRefIsReadBack(f *testing.F) {
	for _, kind := range []Kind{Version, Entry, Record, Patch, "", "a/b"} {
		for _, name := range []string{"", "7", "patch/7"} {
			f.Add(string(kind), name)
		}
	}
	f.Fuzz(func(t *testing.T, kind, name string) {
		c, want := &mapCatalog{values: map[string][]byte{}}, []Ref{{Kind(kind), name, one}}
		if err := load(t, c).Add(want...); err != nil {
			want = nil
		}
		if got := load(t, c).All(); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
