package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// inNextEpoch returns a copy of the state under the key of a recovery.
func (f *fixture) inNextEpoch(r Restart) *fixture {
	next := f.restored()
	secret, key := newKey(f.t)
	list, err := f.root.SignKeyList(f.chain.Latest().Recover(key.Public(), f.Head().Version))
	check(f.t, err)
	chain, err := f.chain.Extend(list)
	check(f.t, err)
	check(f.t, next.adopt(chain, secret))
	check(f.t, next.restartCheckpoints(r))
	next.must(next.change(admin, ""))
	return next
}

func (f *fixture) lateCommands(lost *fixture) []Command {
	return f.LateCommands(lost.Checkpoint().Position(), lost.contents())
}

func (f *fixture) heed(lost *fixture) {
	for _, c := range f.lateCommands(lost) {
		f.must(c)
	}
}

func (f *fixture) isDown(content string) bool {
	return f.takedowns.Check(object.Sum([]byte(content))) != nil
}

func mirrorKey(name, key string) credential.Identity {
	return credential.Identity{Role: credential.Mirror, Name: name, Key: key}
}

func TestWhatALateCheckpointDoesToKeys(t *testing.T) {
	lost := newFixture(t)
	lost.must(grantTo(mirrorKey("moved", "moved 1")))
	lost.must(grantTo(mirrorKey("banned", "banned 1")))
	f := lost.inNextEpoch(Restart{HeedsFrom: 1})
	for _, c := range []Command{
		{By: admin, Revoke: builder.Name},
		{By: admin, Revoke: "moved"}, grantTo(mirrorKey("moved", "moved 2")),
		{By: admin, Revoke: "banned"}, grantTo(mirrorKey("banned", "banned 2")),
		grantTo(mirrorKey("new", "new")), grantTo(mirrorKey("twice", "twice 1")),
		grantTo(credential.Identity{Role: credential.Publisher, Name: "publisher", Key: "publisher"}),
	} {
		lost.must(c)
	}
	f.must(grantTo(mirrorKey("twice", "twice 2")))
	f.must(Command{By: admin, Revoke: "banned"})
	f.must(Command{By: admin, Revoke: "moved"}) // as its warrant would
	f.Late.Names = []string{"banned"}
	f.heed(lost)

	got := map[checkpoint.KeyHash]checkpoint.GrantState{}
	for _, g := range f.contents().Grants {
		got[g.Key] = g.State
	}
	for key, want := range map[string]checkpoint.GrantState{
		builder.Key: checkpoint.InForce, "publisher": checkpoint.Suspended, "new": checkpoint.InForce,
		"moved 1": checkpoint.Revoked, "moved 2": checkpoint.InForce, "banned 2": checkpoint.Revoked,
		"twice 1": checkpoint.Revoked, "twice 2": checkpoint.InForce,
	} {
		if state, known := got[checkpoint.HashKey(key)]; !known || state != want {
			t.Errorf("key %q: known %v, state %d, want %d", key, known, state, want)
		}
	}
	if again := f.lateCommands(lost); len(again) > 0 {
		t.Errorf("shown again, it asks for %d commands", len(again))
	}
}

func TestARetiredKeysWordAloneRevokesAndWithholdsNothingButIsReported(t *testing.T) {
	thief := newFixture(t)
	thief.must(thief.takedownOf("true"))
	f := thief.inNextEpoch(Restart{HeedsFrom: 1})
	thief.must(Command{By: admin, Lift: 1})
	thief.must(thief.takedownOf("sound"))
	thief.must(Command{By: admin, Revoke: builder.Name})
	f.heed(thief)
	if !f.isDown("true") || f.isDown("sound") {
		t.Errorf("the orders are %+v", f.takedowns.Orders)
	}
	f.must(f.change(builder, ""))
	if acts := f.Unwarranted(thief.Checkpoint().Position(), thief.contents()); len(acts) != 2 {
		t.Errorf("it reports %q", acts)
	}
}

func TestTheListOfTakedownsMakesRoomForMore(t *testing.T) {
	f := newFixture(t)
	f.must(Command{Raise: Version9})
	var orders []trust.Order
	for id := range uint64(980) {
		orders = append(orders, trust.Order{ID: id + 1, File: object.Sum(fmt.Append(nil, id)), Reason: strings.Repeat("я", 512), Versions: []uint64{1}})
	}
	check(t, f.signOrders(orders))
	for i := range 20 {
		order := f.takedownOf(fmt.Sprint("later ", i))
		order.Takedown.Order.Reason = orders[0].Reason
		f.must(order)
	}
	if all := f.takedowns.Orders; !f.isDown("0") || !f.isDown("later 19") || all[len(all)-1].Reason != orders[0].Reason {
		t.Error("an order is lost, or the last one's reason")
	}
}

func TestARetiredKeyHasNoSayAfterATheftOrARotation(t *testing.T) {
	thief := newFixture(t)
	told, rotated := thief.inNextEpoch(Restart{}), thief.inNextEpoch(Restart{HeedsFrom: 1})
	recoveredTwice := told.inNextEpoch(Restart{HeedsFrom: 2})
	thief.must(Command{By: admin, Revoke: builder.Name})
	thief.must(grantTo(mirrorKey("thief", "thief")))
	underWay := rotated.lateCommands(thief)[0]
	rotated.must(rotated.rotation(rotated.Head().Version))
	rotated.fails(underWay, errNotHeeded)
	for _, f := range []*fixture{told, rotated, recoveredTwice} {
		f.heed(thief)
		f.must(Command{Witness: thief.Checkpoint().Signed().Note})
		f.must(f.change(builder, ""))
	}
}

func TestKnownTheListOfTakedownsHasNoEnd(t *testing.T) {
	f := newFixture(t)
	f.must(Command{Raise: Version9})
	var orders []trust.Order
	for id := range uint64(50_000) {
		orders = append(orders, trust.Order{ID: id + 1, File: object.Sum(fmt.Append(nil, id)), Reason: "law", Versions: []uint64{1}})
	}
	testbug.Known(t, "full-list-of-takedowns-refuses-all-more", f.signOrders(orders))
}
