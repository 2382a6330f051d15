package state

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/trust"
)

func TestARecoveryAdoptsOneHistory(t *testing.T) {
	// Both histories go on from version 1 to 5.
	log := newFixture(t)
	log.must(log.change(admin, ""))
	histories := map[byte]*fixture{'a': log.restored(), 'b': log.restored()}
	for range 4 {
		histories['a'].must(histories['a'].change(admin, ""))
		histories['b'].must(histories['b'].change(builder, ""))
	}
	for _, test := range []struct {
		shown   []string
		adopted string
		forked  uint64
	}{
		{[]string{"a2", "a3", "a3", "a5"}, "[a2 a3 a5]", 0},
		{[]string{"b2", "b3", "a4", "a5"}, "[a4 a5]", 2},
		{[]string{"a2", "b2", "a3", "b3", "a4"}, "[a2 a3 a4]", 2},
		{[]string{"a2", "b3", "a4"}, "[a2 a4]", 3},
	} {
		evidence := Evidence{Committed: 1}
		names := map[trust.Root]string{}
		for _, name := range test.shown {
			root, _ := histories[name[0]].Root(uint64(name[1] - '0'))
			names[root.Root] = name
			evidence.Signed = append(evidence.Signed, root)
		}
		plan := log.PlanRecovery(evidence)
		var adopted []string
		for _, root := range plan.Adopted {
			adopted = append(adopted, names[root.Root])
		}
		if fmt.Sprint(adopted) != test.adopted || plan.Forked != test.forked {
			t.Errorf("of %v it adopted %v, with a fork at %d", test.shown, adopted, plan.Forked)
		}
	}
}

// newFork returns two histories that share versions 1 and 2. The log's ends at 5, and the other at 8.
func newFork(t *testing.T) (log, other *fixture) {
	log = newFixture(t)
	log.must(log.change(admin, ""))
	log.must(log.change(admin, ""))
	other = log.restored()
	for range 3 {
		log.must(log.change(admin, ""))
		other.must(other.change(builder, ""))
		other.must(other.change(builder, ""))
	}
	return log, other
}

func TestARecoverySaysHowEarlyAForkMayHaveBegun(t *testing.T) {
	log, other := newFork(t)
	for _, test := range []struct {
		shown, shared  []uint64
		forked, parted uint64
	}{
		{[]uint64{3, 8}, nil, 3, 0},
		{[]uint64{4, 8}, []uint64{2}, 3, 0},
		{[]uint64{5, 8}, []uint64{0, 2, 5}, 4, 3},
		{[]uint64{6}, nil, 5, 1},
	} {
		evidence := Evidence{Committed: 5, Signed: log.Roots(), Shared: test.shared}
		for _, version := range test.shown {
			root, _ := other.Root(version)
			evidence.Signed = append(slices.Clip(evidence.Signed), root)
		}
		if plan := log.PlanRecovery(evidence); plan.Forked != test.forked || plan.Parted != test.parted {
			t.Errorf("%+v: a fork at %d, or as early as %d", test, plan.Forked, plan.Parted)
		}
	}
}

func TestKnownAForkIsFoundAcrossAGap(t *testing.T) {
	log, other := newFork(t)
	var fault error
	if plan := log.PlanRecovery(Evidence{Committed: 5, Signed: []trust.SignedRoot{other.Head()}}); plan.Forked == 0 {
		fault = errors.New("the log passes for one that is merely behind")
	}
	testbug.Known(t, "new-forked-id-says-landed", fault)
}

func TestALongChainOfKeysComesInRepliesThatFit(t *testing.T) {
	t.Parallel()
	const lists, maxReply = 650, 16 << 20
	f := newFixture(t)
	for f.chain.Seq() < lists {
		_, key := newKey(t)
		note, err := f.root.SignKeyList(f.chain.Latest().Rotate(key.Public(), 0))
		check(t, err)
		f.chain, err = f.chain.Extend(note)
		check(t, err)
	}
	got := f.first
	for keys := (control.Keys{More: true}); keys.More; {
		keys = f.Keys(control.KeysQuery{After: got.Seq()})
		reply, err := json.Marshal(keys)
		if err != nil || len(reply) > maxReply {
			t.Fatalf("a reply of %d bytes: %v", len(reply), err)
		}
		got, err = Extend(got, keys.Lists)
		check(t, err)
	}
	if all := f.Keys(control.KeysQuery{}); got.Seq() != lists || len(all.Lists) != lists {
		t.Errorf("got %d lists in pages, and %d at once", got.Seq(), len(all.Lists))
	}
}

func TestAnAcknowledgedNumberIsKeptThoughNothingShowsItsCommit(t *testing.T) {
	log := newFixture(t)
	log.must(log.change(admin, ""))
	log.must(log.change(admin, ""))
	var fault error
	if plan := log.PlanRecovery(Evidence{Committed: 1}); plan.Certain < 2 {
		fault = errors.New("version 2 loses its number")
	}
	testbug.Known(t, "030-acknowledged-number-lost", fault)
}

func TestAThiefsVersionIsNotAdoptedWithoutUpTo(t *testing.T) {
	log := newFixture(t)
	log.must(log.change(admin, ""))
	thief := log.restored()
	thief.must(thief.change(admin, ""))
	var fault error
	if plan := log.PlanRecovery(Evidence{Committed: 1, Elected: true, Signed: thief.Roots()}); len(plan.Adopted) > 0 {
		fault = errors.New("a version that the origin never accepted is adopted")
	}
	testbug.Known(t, "limit-recover-adopts-stolen-versions", fault)
}
