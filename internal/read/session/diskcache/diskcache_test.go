package diskcache

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestDiskCacheIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	t.Parallel()
	const capacity = 1 << 20
	path := filepath.Join(t.TempDir(), "cache")
	a, b := New(path, capacity), New(path, capacity)
	defer a.Close()
	defer b.Close()
	used, unused := object.New([]byte("used")), object.New([]byte("unused"))
	a.Put(used.ID, used.Plain)
	a.Put(unused.ID, unused.Plain)
	for i := range 200 {
		o := object.New([]byte(testrepo.Binary(byte(i), 20000+i)))
		a.Put(o.ID, o.Plain)
		for _, id := range []object.ID{o.ID, used.ID} {
			if _, ok := b.Object(id); !ok {
				t.Fatalf("lost an object in use after %d others", i)
			}
		}
	}
	if size := testrepo.Must(os.Stat(path)).Size(); b.Get(unused.ID) != nil || size > capacity+capacity/100 {
		t.Errorf("after four times its capacity, it has %d bytes and the oldest object: %v", size, b.Get(unused.ID) != nil)
	}
}

func TestAClosedDiskCacheMakesNoFile(t *testing.T) {
	c := New(filepath.Join(t.TempDir(), "cache"), bytesPerBucket)
	_ = c.Close()
	c.Put(object.ID{}, []byte("late"))
	if _, err := os.Stat(c.path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the file: %v", err)
	}
}

func FuzzDiskCache(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, []byte("value"))
	f.Fuzz(func(t *testing.T, file, value []byte) {
		c := New(filepath.Join(t.TempDir(), "cache"), bytesPerBucket)
		defer c.Close()
		o := object.New(value)
		c.Put(o.ID, value)
		testrepo.Must(c.open().WriteAt(file, 0))
		if got, ok := c.Object(o.ID); ok && string(got.Plain) != string(value) {
			t.Errorf("got %q", got.Plain)
		}
		c.Put(o.ID, value)
	})
}
