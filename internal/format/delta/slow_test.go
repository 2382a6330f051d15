package delta

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
)

func newSlowChange(t testing.TB, older, newer []byte) change {
	t.Helper()
	c := change{before: objects{}, after: objects{}}
	c.pair = Pair{c.before.add(older), c.after.add(newer)}
	both := maps.Clone(c.before)
	maps.Copy(both, c.after)
	var patch bytes.Buffer
	var err error
	if c.Stats, err = MakeSlow(t.Context(), both, []Pair{c.pair}, 1, &patch); err != nil {
		t.Fatal(err)
	}
	c.patch = patch.Bytes()
	return c
}

func (c change) applySlow(patch []byte) (objects, error) {
	rebuilt := objects{}
	put := func(o object.Object) error {
		rebuilt[o.ID] = o.Clone()
		return nil
	}
	return rebuilt, ApplySlow(context.Background(), bytes.NewReader(patch), ApplyOptions{Bases: c.before, Put: put, MaxWork: c.Work, Workers: 1}, UsualSlowMemory)
}

func TestASlowPatchRebuildsAnXZFile(t *testing.T) {
	c := newSlowChange(t, testindex.XZ(testindex.Text(1, 4000)), testindex.XZ(testindex.Text(1, 4000, 3)))
	if rebuilt, err := c.applySlow(c.patch); err != nil || len(rebuilt) != len(c.after) || len(c.patch) > int(c.Replaces)/4 {
		t.Fatalf("%d bytes in place of %d rebuilt %d objects of %d: %v", len(c.patch), c.Replaces, len(rebuilt), len(c.after), err)
	}
	for at := 0; at < len(c.patch)-16; at += len(c.patch) / 20 {
		rebuilt, _ := c.applySlow(testindex.Touch(c.patch, at))
		for id := range rebuilt {
			if _, right := c.after[id]; !right {
				t.Errorf("damage at %d rebuilt a wrong object", at)
			}
		}
	}
	delete(c.before, c.pair.Old[0].ID)
	if rebuilt, err := c.applySlow(c.patch); err != nil || len(rebuilt) > 0 {
		t.Errorf("with no base it rebuilt %d objects: %v", len(rebuilt), err)
	}
	c.Work--
	if _, err := c.applySlow(c.patch); !errors.Is(err, fail.ErrCorrupt) {
		t.Errorf("with too little work allowed: %v", err)
	}
}

func TestASlowPatchLeavesOutWhatItCannotShrink(t *testing.T) {
	older := testindex.XZ(testindex.Text(1, 4000))
	for name, newer := range map[string][]byte{
		"unrelated": testindex.XZ(testindex.Text(2, 4000)),
		"damaged":   testindex.Touch(older, 1000),
		"not xz":    testindex.Noise(1, 200_000),
	} {
		if c := newSlowChange(t, older, newer); len(c.patch) > 0 {
			t.Errorf("%s: a patch of %d bytes", name, len(c.patch))
		}
	}
}

func FuzzApplySlow(f *testing.F) {
	c := newSlowChange(f, testindex.XZ(testindex.Text(1, 30)), testindex.XZ(testindex.Text(1, 30, 20)))
	f.Add(c.patch)
	f.Fuzz(func(t *testing.T, patch []byte) {
		if _, err := c.applySlow(patch); err != nil && !errors.Is(err, fail.ErrCorrupt) {
			t.Fatal(err)
		}
	})
}
