package store

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/store/pack"
)

// openWithoutNodes loses the pack that has a version's nodes.
func openWithoutNodes(t *testing.T) (*Store, *tree) {
	options, tr := onePack(), build(t, files{"d/kept": noise(2, 3000)})
	options.Refetches = true
	check(t, errors.Join(openWithNodesApart(t, options, tr).Close(), options.FS.Remove("/data/store/packs/"+pack.Name(2))))
	return open(t, options), tr
}

func TestALostPackIsFetchedAgainWithoutARecount(t *testing.T) {
	t.Parallel()
	s, tr := openWithoutNodes(t)
	defer kill(s)
	wantNotOffered(t, s)
	if !s.Sealed(tr.id) {
		t.Fatal("the store was recounted")
	}
	check(t, putAll(s, tr))
	if s.needsRecount() {
		t.Fatal("a recount is due")
	}
	check(t, s.Recheck(ctx))
	if len(s.Incomplete()) > 0 {
		t.Fatal("the version is not offered again")
	}
	wantOnly(t, s, tr)
}

func TestARefetchThatStallsEndsInARecount(t *testing.T) {
	t.Parallel()
	s, tr := openWithoutNodes(t)
	defer kill(s)
	s.reviewRefetch(time.Now().Add(refetchStall))
	check(t, s.Recheck(ctx))
	if s.Sealed(tr.id) {
		t.Fatal("the seal above a lost object stands")
	}
	wantNotOffered(t, s)
	heal(t, s, tr)
	wantOnly(t, s, tr)
}
