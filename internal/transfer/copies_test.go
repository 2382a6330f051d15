package transfer

import (
	"fmt"
	"maps"
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testrepo"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// packages returns the files of a directory that is both wide and deep.
func packages(dir string, count int) map[string][]byte {
	files := map[string][]byte{}
	for i := range count {
		files[fmt.Sprintf("%s/%d/recipe", dir, i)] = fmt.Appendf(nil, "recipe %d", i%10)
	}
	return files
}

func TestACopiedDirectoryIsRebuiltAndNotFetched(t *testing.T) {
	const count = 2000 // of which each has a node of its own
	for name, test := range map[string]struct {
		versions []map[string][]byte
		most     int
	}{
		"a copy":                   {[]map[string][]byte{packages("dists/stable", count)}, 5},
		"a copy in a new folder":   {[]map[string][]byte{packages("old/2027/testing", count)}, 10},
		"a copy with more files":   {[]map[string][]byte{packages("dists/stable", count+3)}, 25},
		"a copy, and a later edit": {[]map[string][]byte{packages("dists/stable", count), {"dists/stable/0/recipe": {1}}}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			l, s := newLibrary(t), openStore(t, t.TempDir())
			first := packages("dists/testing", count)
			maps.Copy(first, packages("dists/small", count/2))
			check(t, Sync(t.Context(), s, l.pool(), l.publish(1, first), SyncOptions{}))
			root, err := testrepo.NewSigner().SignRoot(trust.Root{Repository: "r", Version: 1, Stamp: 1, Tree: l.head, Count: 3*count + 3})
			check(t, err)
			check(t, s.Commit(root))
			l.asked()

			for i, files := range test.versions {
				l.publish(int64(2+i), files)
			}
			check(t, Sync(t.Context(), s, l.pool(), l.head, SyncOptions{}))
			l.checkCopy(s)
			if asked := len(l.asked()); asked > test.most {
				t.Errorf("it took %d objects, want at most %d", asked, test.most)
			}
		})
	}
}

func TestAPreparedStageIsNotTakenForACopyOfTheHead(t *testing.T) {
	const count = 1000
	l, s := newLibrary(t), openStore(t, t.TempDir())
	publishIn := func(dir string) {
		l.publish(1, packages(dir+"pool/old", count))
		newer := map[string][]byte{}
		for i := range count {
			newer[fmt.Sprintf("%spool/new/%d/%[2]d", dir, i)] = []byte{1}
		}
		l.publish(2, newer)
	}
	publishIn("")
	check(t, Sync(t.Context(), s, l.pool(), l.head, SyncOptions{}))
	root, err := testrepo.NewSigner().SignRoot(trust.Root{Repository: "r", Version: 1, Stamp: 2, Tree: l.head, Count: 4*count + 3})
	check(t, err)
	check(t, s.Commit(root))
	publishIn("landing/")
	l.publish(3, map[string][]byte{"landing/pool/staged": {1}})

	before := s.Stats().Objects
	check(t, Sync(t.Context(), s, l.pool(), l.head, SyncOptions{Priority: fetch.Staging}))
	if added := s.Stats().Objects - before; added > 10 {
		t.Errorf("one staged file added %d objects", added)
	}
}
