package fleet

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// copiesGiven has so many mirrors ask for one object each second, each until it is given it.
func copiesGiven(r *Ration, mirrors int, claim func(number uint64) Claim, nodes int, from time.Time, length time.Duration) int {
	given := map[int]bool{}
	for now := from; now.Sub(from) < length; now = now.Add(time.Second) {
		for i := range mirrors {
			if !given[i] && r.Admit(claim(uint64(i+1)), []object.ID{{1}}, 1, nodes, now) {
				given[i] = true
			}
		}
	}
	return len(given)
}

func TestCopiesAreRationedOnlyAmongMany(t *testing.T) {
	starved := func(n uint64) Claim { return Claim{Mirror: n} }
	seed := func(n uint64) Claim { return Claim{Mirror: n, Share: true} }
	leaf := func(n uint64) Claim { return Claim{Mirror: n, Leaf: true} }
	alone := func(uint64) Claim { return Claim{Alone: true} }
	silent := func(uint64) Claim { return Claim{} }
	unfedLeaf := func(n uint64) Claim { return Claim{Mirror: n, Leaf: true, Unfed: true} }
	pushed := func(n uint64) Claim { return Claim{Mirror: n, Pushed: true} }
	pushedSeed := func(n uint64) Claim { return Claim{Mirror: n, Share: true, Pushed: true} }
	for _, c := range []struct {
		name           string
		claim          func(uint64) Claim
		mirrors, nodes int
		length         time.Duration
		want           int
	}{
		{"a starved fleet", starved, 600, 1, time.Minute, 5},
		{"at one node of three", starved, 600, 3, 5 * time.Minute, 1},
		{"and later", starved, 600, 3, 7 * time.Minute, 2},
		{"it is never starved for good", starved, 600, 1, 5 * time.Minute, 7},
		{"leaves, which pass nothing on", leaf, 600, 1, time.Minute, 1},
		{"a few leaves with bad peers", leaf, 8, 1, 2 * time.Second, 8},
		{"a few with bad peers", starved, 8, 3, 2 * time.Second, 8},
		{"every group's seed at once", seed, 3, 5, time.Second, 3},
		{"shares that keep moving", seed, 600, 1, time.Minute, 5},
		{"a starved fleet that has had shreds", pushed, 600, 3, time.Minute, 0},
		{"its seeds", pushedSeed, 3, 3, time.Second, 3},
		{"a few whose pushes have stalled", pushed, 8, 3, 2 * time.Second, 8},
		{"mirrors with no peer", alone, 600, 3, time.Second, 600},
		{"mirrors of 0.4.0, whose relays may be dead", silent, 600, 3, 2 * time.Second, 600},
		{"leaves whose relays give nothing", unfedLeaf, 600, 3, 2 * time.Second, 600},
	} {
		if got := copiesGiven(new(Ration), c.mirrors, c.claim, c.nodes, time.Unix(1e9, 0), c.length); got != c.want {
			t.Errorf("%s: %d copies, want %d", c.name, got, c.want)
		}
	}
}

func TestEveryGroupMayHaveAnObjectInPartsFromOneNode(t *testing.T) {
	const parts = 8
	var r Ration
	for i := range originCopies*parts + 1 {
		claim := Claim{Mirror: uint64(1 + i/parts), Share: true}
		if got, want := r.Admit(claim, []object.ID{{1}}, 1.0/parts, 3, time.Unix(1e9, int64(i))), i < originCopies*parts; got != want {
			t.Errorf("part %d was admitted: %v", i, got)
		}
	}
}

func TestStarvedMirrorsAreNotTakenToBeFewWhileMoreTurnUp(t *testing.T) {
	var r Ration
	copies, now := 0, time.Unix(1e9, 0)
	for relay := range uint64(2 * fewStarved) {
		now = now.Add(othersAskWithin / 2)
		for _, claim := range []Claim{{Mirror: relay + 1}, {Mirror: relay + 100, Leaf: true, Unfed: true}} {
			if r.Admit(claim, []object.ID{{1}}, 1, 3, now) {
				copies++
			}
		}
	}
	if copies != 1 {
		t.Errorf("it sent %d copies", copies)
	}
}

func TestMirrorsThatShowNoStarvationAreRationedWithThoseThatDo(t *testing.T) {
	for _, others := range []Claim{{}, {Mirror: 1000, Leaf: true, Unfed: true}} {
		claim := func(n uint64) Claim {
			if n > 550 { // these ask last
				return Claim{Mirror: n, Unfed: true}
			}
			return others
		}
		if got := copiesGiven(new(Ration), 600, claim, 3, time.Unix(1e9, 0), 5*time.Minute); got > 3 {
			t.Errorf("%+v: %d copies", others, got)
		}
	}
}

func TestALoneMirrorIsServedOnceAFloodIsOver(t *testing.T) {
	var r Ration
	start := time.Unix(1e9, 0)
	copiesGiven(&r, 600, func(n uint64) Claim { return Claim{Mirror: n} }, 3, start, time.Minute)
	lone := func(uint64) Claim { return Claim{Mirror: 1000} }
	if copiesGiven(&r, 1, lone, 3, start.Add(time.Minute), starvedFor+time.Second) != 1 {
		t.Error("it was refused")
	}
}

func TestARationsMemoryIsBounded(t *testing.T) {
	var r Ration
	ids := make([]object.ID, 3*rememberedObjects)
	for i := range ids {
		binary.BigEndian.PutUint32(ids[i][:], uint32(i))
	}
	r.Admit(Claim{}, ids, 1, 1, time.Unix(1e9, 0))
	if kept := len(r.copies.newer) + len(r.copies.older); kept > 2*rememberedObjects {
		t.Errorf("it remembers %d objects", kept)
	}
}

func TestAFleetThatIsAlreadyStarvedGetsAtMostFiveCopiesBesideItsSeeds(t *testing.T) {
	now := time.Unix(1e9, 0)
	for nodes := 1; nodes <= rationCopies; nodes++ {
		var r Ration
		for n := range uint64(fewStarved + 1) {
			r.Admit(Claim{Mirror: n + 1}, []object.ID{{2}}, 1, nodes, now)
		}
		each := copiesGiven(&r, 600, func(n uint64) Claim { return Claim{Mirror: n} }, nodes, now, time.Minute)
		if each == 0 || each*nodes > rationCopies {
			t.Errorf("each of %d nodes sent %d copies", nodes, each)
		}
	}
}

func TestEveryGroupsHolderGetsItsShareWhileTheFleetIsStarved(t *testing.T) {
	var r Ration
	now := time.Unix(1e9, 0)
	for n := range uint64(fewStarved + 1) {
		r.Admit(Claim{Mirror: n + 1}, []object.ID{{2}}, 1, 3, now)
	}
	holder := func(n uint64) Claim { return Claim{Mirror: n, Share: true} }
	if got := copiesGiven(&r, 600, holder, 3, now, time.Second); got != originCopies {
		t.Errorf("%d holders got it", got)
	}
}

// Other mirrors are starved all the while, of another object, so the ration never lifts.
func TestMirrorsWithNoNumberAreRationedButNotStarvedForGood(t *testing.T) {
	for _, c := range []struct {
		mirrors, nodes int
		length         time.Duration
		want           int
	}{
		{600, 3, 5 * time.Minute, 1}, // a third of five, rounded down
		{600, 3, 7 * time.Minute, 2},
		{8, 1, 5 * time.Minute, 7},
		{8, 1, 7 * time.Minute, 8},
	} {
		var r Ration
		given := 0
		start := time.Unix(1e9, 0)
		for now := start; now.Sub(start) < c.length; now = now.Add(time.Second) {
			for n := range uint64(fewStarved + 1) {
				r.Admit(Claim{Mirror: n + 1}, []object.ID{{2}}, 1, c.nodes, now)
			}
			for range c.mirrors - given {
				if r.Admit(Claim{}, []object.ID{{1}}, 1, c.nodes, now) {
					given++
				}
			}
		}
		if given != c.want {
			t.Errorf("%+v: %d copies", c, given)
		}
	}
}

func TestMirrorsWithNoPeersLeaveTheHoldersTheirCopies(t *testing.T) {
	var r Ration
	now, ids := time.Unix(1e9, 0), []object.ID{nthObject(0)}
	for n := range uint64(40) {
		r.Admit(Claim{Alone: true}, ids, 1, 3, now)
		r.Admit(Claim{Mirror: n + 1}, ids, 1, 3, now) // so the fleet is starved
	}
	for holder := range uint64(2) {
		if !r.Admit(Claim{Mirror: 100 + holder, Share: true}, ids, 1, 3, now) {
			t.Errorf("holder %d was refused its share", holder)
		}
	}
}
