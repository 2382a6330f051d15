package lease

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

func TestUploadsAreKeptUntilAbandoned(t *testing.T) {
	dir := t.TempDir()
	var s *store.Store
	var l *Table
	open := func() {
		var err error
		s, err = store.Open(dir, store.Options{})
		check(t, err)
		l, err = Open(s, 48*time.Hour, func() (uint64, error) { return store.OS.Free(dir) })
		check(t, err)
	}
	upload := func(name string) (pause func()) {
		pause = l.Use(name)
		check(t, s.Put(object.New([]byte(name))))
		return pause
	}
	wantAfter := func(wait time.Duration, name string, kept bool) {
		t.Helper()
		check(t, l.Rotate(time.Now().Add(wait)))
		check(t, s.Collect(t.Context()))
		if _, err := s.Get(t.Context(), object.Sum([]byte(name))); (err == nil) != kept {
			t.Fatalf("%s after %v: %v", name, wait, err)
		}
	}

	open()
	defer func() { s.Close() }()
	pause := upload("slow")
	wantAfter(100*time.Hour, "slow", true)
	pause()
	wantAfter(59*time.Minute, "slow", true)
	wantAfter(61*time.Minute, "slow", false)

	upload("refused")()
	l.Drop("refused")
	wantAfter(0, "refused", false)

	l.UseForLeader("forwarded")()
	check(t, s.Put(object.New([]byte("forwarded"))))
	wantAfter(followerTimeout/2, "forwarded", true)
	l.jobs["forwarded"].lastUsed = time.Time{}
	l.Renew([]string{"forwarded"})
	wantAfter(followerTimeout/2, "forwarded", true)
	wantAfter(2*followerTimeout, "forwarded", false)

	trickling, busy := upload("trickler/1"), upload("busy/1")
	upload("hog/1")()
	l.Evict("hog/1")
	wantAfter(time.Minute, "busy/1", true)
	busy()
	l.Evict("hog/2")
	wantAfter(2*time.Hour, "hog/1", false) // though older work is still under way
	trickling()
	l.Drop("trickler/1")

	upload("cut off")
	check(t, s.Close())
	open()
	wantAfter(59*time.Minute, "cut off", true)
	wantAfter(61*time.Minute, "cut off", false)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
