package state

import (
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/credential"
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
		if c.Takedown != nil {
			c.Takedown.Head = f.Head().Version
		}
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
	f.heed(lost)

	got := map[checkpoint.KeyHash]checkpoint.GrantState{}
	for _, g := range f.contents().Grants {
		got[g.Key] = g.State
	}
	for key, want := range map[string]checkpoint.GrantState{
		builder.Key: checkpoint.Revoked, "publisher": checkpoint.Suspended, "new": checkpoint.InForce,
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

func TestALateCheckpointTakesFilesDownOnceAndLiftsNothing(t *testing.T) {
	lost := newFixture(t)
	lost.must(lost.takedownOf("lifted late"))
	lost.must(lost.takedownOf("down again"))
	lost.must(Command{By: admin, Lift: 2})
	f := lost.inNextEpoch(Restart{HeedsFrom: 1})
	lost.must(Command{By: admin, Lift: 1})
	lost.must(lost.takedownOf("down again"))
	lost.must(lost.takedownOf("new"))
	f.heed(lost)
	for _, file := range []string{"lifted late", "down again", "new"} {
		if !f.isDown(file) {
			t.Errorf("%q is up", file)
		}
	}
	f.must(Command{By: admin, Lift: 4})
	f = f.restored()
	f.heed(lost)
	if f.isDown("new") {
		t.Error("the order came back after the admin had lifted it")
	}
	f.Late.Orders = nil // as after another recovery with no log
	f.heed(lost)
	if f.isDown("new") {
		t.Error("the order came back after a later one was lifted")
	}
}

func TestARetiredKeyHasNoSayAfterATheftOrARotation(t *testing.T) {
	thief := newFixture(t)
	told, rotated := thief.inNextEpoch(Restart{}), thief.inNextEpoch(Restart{HeedsFrom: 1})
	recoveredTwice := told.inNextEpoch(Restart{HeedsFrom: 2})
	thief.must(Command{By: admin, Revoke: builder.Name})
	underWay := rotated.lateCommands(thief)[0]
	rotated.must(rotated.rotation(rotated.Head().Version))
	rotated.fails(underWay, errNotHeeded)
	for _, f := range []*fixture{told, rotated, recoveredTwice} {
		f.heed(thief)
		f.must(Command{Witness: thief.Checkpoint().Signed().Note})
		f.must(f.change(builder, ""))
	}
}
