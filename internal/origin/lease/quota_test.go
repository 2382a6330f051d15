package lease

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

func openTable(t *testing.T, dir string, free uint64) (*store.Store, *Table) {
	s, err := store.Open(dir, store.Options{})
	check(t, err)
	t.Cleanup(func() { s.Close() })
	l, err := Open(s, 48*time.Hour, func() (uint64, error) { return free, nil })
	check(t, err)
	return s, l
}

func TestARestartGivesNoPublisherANewShare(t *testing.T) {
	const free = 100 << 20
	dir := t.TempDir()
	s, l := openTable(t, dir, free)
	l.Use("hog/1")
	l.Charge("hog/1", 10*free)
	check(t, errors.Join(l.Rotate(time.Now()), s.Close()))

	_, l = openTable(t, dir, free)
	l.Use("hog/2")
	l.Use("other/1")
	if err := l.CheckQuota("hog/2"); !errors.Is(err, store.ErrFull) {
		t.Errorf("the hog gets %v", err)
	}
	check(t, l.CheckQuota("other/1"))
}

func TestAFullDiskCostsTheUploadsOfThoseWhoHoldMost(t *testing.T) {
	for name, d := range map[string]struct {
		paused, refused int // the bytes of each publisher
		kept            bool
	}{
		"the refused one holds more": {10, 1000, true},
		"the paused one holds more":  {1000, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, l := openTable(t, t.TempDir(), 0)
			upload := func(name string, bytes int) object.ID {
				defer l.Use(name)()
				o := object.New([]byte(name))
				l.NoteObjects(name, o.ID)
				l.Charge(name, bytes)
				check(t, s.Put(o))
				return o.ID
			}
			paused := upload("paused/1", d.paused)
			upload("refused/1", d.refused)
			shared := s.Leases()[0]
			l.Evict("refused/1")
			check(t, errors.Join(l.Rotate(time.Now().Add(2*followerTimeout)), s.Collect(t.Context())))
			if slices.Contains(s.Leases(), shared) {
				t.Error("the lease of the refused upload is still open")
			}
			if _, err := s.Get(t.Context(), paused); (err == nil) != d.kept {
				t.Errorf("the paused upload gives %v", err)
			}
		})
	}
}
