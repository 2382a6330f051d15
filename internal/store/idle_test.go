package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestAFullStoreFreesIdleObjectsBesideThoseInUse(t *testing.T) {
	s, err := Open(t.TempDir(), Options{DiskLimit: 12 << 20})
	check(t, err)
	defer s.Close()
	check(t, s.Lease("given up"))
	var ids []object.ID
	for random := rand.NewChaCha8([32]byte{}); ; {
		data := make([]byte, 100_000)
		_, _ = random.Read(data)
		o := object.New(data)
		err := s.Put(o)
		if errors.Is(err, ErrFull) {
			break
		}
		check(t, err)
		ids = append(ids, o.ID)
	}

	check(t, s.Lease("next"))
	for i := 0; i < len(ids); i += 2 {
		_, err := s.Has(ids[i])
		check(t, err)
	}
	check(t, s.Release("given up"))
	check(t, s.Collect(t.Context()))
	for i, id := range ids {
		if held, err := s.Has(id); err != nil || held != (i%2 == 0) {
			t.Fatalf("object %d of %d: held is %v, and the error %v", i, len(ids), held, err)
		}
	}
}
