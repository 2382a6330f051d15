package state

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func grantTo(to credential.Identity) Command {
	return Command{By: admin, Grant: &control.Grant{Name: to.Name, Role: to.Role, Key: to.Key}}
}

func (f *fixture) takedownOf(content string) Command {
	order := trust.Order{File: object.Sum([]byte(content)), Reason: "malware"}
	return Command{By: admin, Takedown: &Takedown{Order: order, Head: f.Head().Version}}
}

func (f *fixture) contents() checkpoint.Contents {
	all, err := f.Contents()
	check(f.t, err)
	return all
}

// downgraded returns the state as release 0.5.0 would have it.
func (f *fixture) downgraded() *fixture {
	old := f.restored()
	old.Version, old.checkpoint = 0, nil
	return old
}

// The checkpoint is kept up by changes. It must say what a new one would, on a node that restarts too.
func TestTheCheckpointFollowsTheState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		other := f.restored()
		for step := range rapid.IntRange(1, 30).Draw(t, "steps") {
			name := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "name")
			noOp := f.change(admin, fmt.Sprint("no-op ", step))
			noOp.Publish.Next = nil
			command := rapid.SampledFrom([]Command{
				f.change(admin, ""), f.change(builder, name), noOp, f.takedownOf(name), {By: admin, Lift: 1},
				grantTo(credential.Identity{Role: credential.Mirror, Name: name, Key: fmt.Sprint("key ", step)}),
				{By: admin, Revoke: name}, f.rotation(f.Head().Version), f.tick(time.Second),
				{Cluster: &checkpoint.Cluster{Name: name, Removed: []uint64{1}}},
			}).Draw(t, "command")
			before := f.Checkpoint()
			f.do(command)
			other = other.restored()
			other.do(command)

			got, want := f.contents(), f.firstContents(Restart{})
			got.Dates = nil // which only the checkpoint has
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("the checkpoint has %+v, and the state %+v", got, want)
			}
			if signed := f.Checkpoint().Signed(); signed.Version != f.Head().Version || signed.KeySeq != f.chain.Seq() {
				t.Fatalf("it is of version %d and key list %d", signed.Version, signed.KeySeq)
			}
			if !bytes.Equal(f.Checkpoint().Encode(0), other.Checkpoint().Encode(0)) {
				t.Fatalf("two nodes signed different checkpoints")
			}
			if _, lacks := f.LacksCheckpoint(before.Signed().Note); lacks || (command.Tick != nil && before != f.Checkpoint()) {
				t.Fatalf("checkpoint %v was followed by %v", before.Position(), f.Checkpoint().Position())
			}
		}
	})
}

func TestACheckpointHoldsNoSecret(t *testing.T) {
	f := newFixture(t)
	f.must(grantTo(credential.Identity{Role: credential.Mirror, Name: "m", Key: "the-public-key"}))
	f.must(f.change(builder, "the-id"))
	for _, hidden := range []string{f.Secret[len(f.Secret)-20:], "the-public-key", "the-id"} {
		if bytes.Contains(f.Checkpoint().Encode(0), []byte(hidden)) {
			t.Errorf("it has %q", hidden)
		}
	}
}

func TestNothingNewIsWrittenUntilTheClusterVersionIsRaised(t *testing.T) {
	formatOf := func(data []byte, err error) ClusterVersion {
		check(t, err)
		var got struct{ Format ClusterVersion }
		check(t, json.Unmarshal(data, &got))
		return got.Format
	}
	f := newFixture(t).downgraded()
	publish := f.change(builder, "early")
	f.must(publish)
	if f.Checkpoint() != nil || formatOf(f.Snapshot()) != Version5 || formatOf(publish.Encode()) != Version5 {
		t.Fatal("a node on release 0.5.0 couldn't follow")
	}
	raise := Command{Raise: Version6}
	f.must(raise)
	if formatOf(raise.Encode()) != Version6 || formatOf(f.Snapshot()) != Version6 {
		t.Error("a node on release 0.5.0 would go on without the checkpoint")
	}
	if all := f.contents(); len(all.IDs) != 1 || len(all.Grants) != 1 || f.Checkpoint().Signed().Version != 1 {
		t.Errorf("the first checkpoint has %+v", all)
	}
}

func TestACheckpointThatTheOriginLacksStopsPublishing(t *testing.T) {
	f := newFixture(t)
	backup := f.restored()
	f.must(Command{By: admin, Revoke: builder.Name})
	shown := f.Checkpoint().Signed().Note
	for publishes := range 3 { // it is then ahead of the backup's, level with it, and behind
		old := backup.restored()
		for range publishes {
			old.must(old.change(builder, ""))
		}
		old.must(Command{Witness: shown})
		old.fails(old.change(builder, ""), nil)
		if at := old.restored().HaltedAt; at != f.Checkpoint().Position() {
			t.Errorf("it was halted at %v", at)
		}
	}
	f.must(Command{Witness: backup.Checkpoint().Signed().Note})
	f.must(f.change(admin, ""))
}

func TestAGrantFromACheckpointActsLikeAnyOther(t *testing.T) {
	f := newFixture(t)
	other := credential.Identity{Role: credential.Publisher, Name: "other", Key: "k2"}
	hashed := checkpoint.Grant{Key: checkpoint.HashKey(other.Key), State: checkpoint.Suspended, Name: other.Name, Role: "publisher", Prefixes: []string{"pool"}}
	f.restoreGrant(hashed, time.Time{})
	f.fails(f.change(other, ""), nil)
	f.must(Command{By: admin, Grant: &f.SuspendedGrants()[0]})
	if g, err := f.Authorize(other, control.MayAdd); err != nil || !slices.Equal(g.Prefixes, []control.Path{"pool"}) {
		t.Fatalf("after it was resumed: %+v, %v", g, err)
	}
	f.fails(f.change(credential.Identity{Role: other.Role, Name: other.Name, Key: "k3"}, ""), control.ErrDenied)

	f.must(Command{By: admin, Revoke: other.Name})
	f.must(grantTo(other)) // a delayed copy of the first grant
	hashed.State = checkpoint.InForce
	f.restoreGrant(hashed, time.Time{})
	f.fails(f.change(other, ""), control.ErrDenied)
}
