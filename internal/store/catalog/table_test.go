package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/harborline/slipway/internal/store/disk"
)

func TestLargeCatalogAgainstAMap(t *testing.T) {
	dir := disk.Dir{FS: disk.OS, Path: t.TempDir()}
	random := rand.New(rand.NewPCG(1, 1))
	want := map[string][]byte{}
	for range 3 {
		c, damaged, err := Open(dir, 1<<20)
		if err != nil || damaged > 0 {
			t.Fatal(damaged, err)
		}
		for range 5 {
			changes := map[string][]byte{}
			for range 1000 {
				name := fmt.Sprint(random.IntN(5000))
				want[name] = bytes.Repeat(fmt.Append(nil, random.Uint64()), 50*random.IntN(4))
				changes["version/"+name] = want[name]
			}
			if err := errors.Join(c.SetAll(changes), c.Set("versions 99", []byte("other"))); err != nil {
				t.Fatal(err)
			}
		}
		maps.DeleteFunc(want, func(_ string, value []byte) bool { return len(value) == 0 })
		if !maps.EqualFunc(maps.Collect(c.Under("version/")), want, bytes.Equal) {
			t.Fatal("the catalog lists other values")
		}
		for n := range 5000 {
			if !bytes.Equal(c.Get(fmt.Sprint("version/", n)), want[fmt.Sprint(n)]) {
				t.Fatalf("key %d has another value", n)
			}
		}
		if err := c.Close(); err != nil || len(c.values.compressed) == 0 {
			t.Fatalf("no page was compressed: %v", err)
		}
	}
}
