package spill

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

func TestAgreesWithAStableSort(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		s := New(dir)
		defer s.Close()
		s.runSize = rapid.IntRange(1, 400).Draw(t, "run size")
		var want [][2]string
		for i, key := range rapid.SliceOf(rapid.StringMatching("[\x00ab]{0,3}")).Draw(t, "keys") {
			want = append(want, [2]string{key, strconv.Itoa(i)})
			if err := s.Add([]byte(key), []byte(strconv.Itoa(i))); err != nil {
				t.Fatal(err)
			}
		}
		slices.SortStableFunc(want, func(a, b [2]string) int { return cmp.Compare(a[0], b[0]) })
		for range 2 {
			var got [][2]string
			for pair, err := range s.All() {
				if err != nil {
					t.Fatal(err)
				}
				got = append(got, [2]string{string(pair.Key), string(pair.Value)})
			}
			if !slices.Equal(got, want) {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Fatalf("left %v behind", left)
		}
	})
}

func TestConcurrentAdding(t *testing.T) {
	s := New(t.TempDir())
	defer s.Close()
	s.runSize = 1000
	var adders sync.WaitGroup
	for first := range 8 {
		adders.Go(func() {
			for n := 1000 + first; n < 5000; n += 8 {
				if err := s.Add([]byte(strconv.Itoa(n)), nil); err != nil {
					t.Error(err)
				}
			}
		})
	}
	adders.Wait()
	next := 1000
	for pair, err := range s.All() {
		if err != nil || string(pair.Key) != strconv.Itoa(next) {
			t.Fatalf("got %q, %v, want %d", pair.Key, err, next)
		}
		next++
	}
	if next != 5000 {
		t.Errorf("ended at %d", next)
	}
}
