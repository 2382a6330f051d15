package state

import (
	"crypto/ed25519"
	"encoding/hex"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// A warrantor is a key that can sign.
type warrantor struct {
	credential.Identity
	public ed25519.PublicKey
	secret ed25519.PrivateKey
}

func newWarrantor(role credential.Role, name string) warrantor {
	seed := object.Sum([]byte(name))
	secret := ed25519.NewKeyFromSeed(seed[:])
	public := secret.Public().(ed25519.PublicKey)
	return warrantor{credential.Identity{Role: role, Name: name, Key: hex.EncodeToString(public)}, public, secret}
}

func (w warrantor) sign(subject object.ID) checkpoint.Warrant {
	return checkpoint.NewWarrant(subject, func(message []byte) (ed25519.PublicKey, []byte) { return w.public, ed25519.Sign(w.secret, message) })
}

func (w warrantor) countersign(subject object.ID) Command {
	return Command{By: w.Identity, Warrants: []checkpoint.Warrant{w.sign(subject)}}
}

func revocationOf(key credential.Identity) object.ID {
	return checkpoint.RevocationSubject(checkpoint.HashKey(key.Key))
}

func (f *fixture) order(content string) object.ID {
	f.must(Command{By: admin, Takedown: &Takedown{Order: trust.Order{File: object.Sum([]byte(content)), Reason: "bad"}, Head: f.Head().Version}})
	return checkpoint.OrderSubject(f.takedowns.Orders[len(f.takedowns.Orders)-1])
}

func (f *fixture) heedWarrants(lost *fixture, adminKey ed25519.PublicKey) {
	for _, c := range f.WarrantedCommands(lost.Checkpoint(), adminKey) {
		if c.Takedown != nil {
			c.Takedown.Head = f.Head().Version
		}
		f.must(c)
	}
}

func TestOnlyTheAdminsWarrantBringsAnOrderBackAndOnlyOnce(t *testing.T) {
	owner, thief := newWarrantor(credential.Admin, "admin"), newWarrantor(credential.Admin, "thief")
	lost := newFixture(t)
	lost.must(lost.change(admin, ""))
	lost.must(owner.countersign(lost.order("lifted since")))
	f := lost.inNextEpoch(Restart{})
	f.must(Command{By: admin, Lift: 1})

	lost.order("unsigned")
	lost.must(thief.countersign(lost.order("forged")))
	lost.must(owner.countersign(lost.order("lifted there")))
	lost.must(Command{By: admin, Lift: 4})
	for range 5 { // so that its stamp is beyond the recovered origin's
		lost.must(lost.change(admin, ""))
	}
	lost.must(owner.countersign(lost.order("real")))
	f.heedWarrants(lost, owner.public)
	for content, want := range map[string]bool{"lifted since": false, "unsigned": false, "forged": false, "lifted there": false, "real": true} {
		if f.isDown(content) != want {
			t.Errorf("%q is taken down: %v", content, !want)
		}
	}
	f.must(Command{By: admin, Lift: 2})
	if again := f.restored().WarrantedCommands(lost.Checkpoint(), owner.public); len(again) > 0 {
		t.Errorf("shown again, it gives %+v", again)
	}
}

func TestWhoseWarrantBringsARevocationBack(t *testing.T) {
	owner := newWarrantor(credential.Admin, "admin")
	registrar, stolen := newWarrantor(credential.Registrar, "registrar"), newWarrantor(credential.Registrar, "stolen")
	lost := newFixture(t)
	for _, key := range []credential.Identity{registrar.Identity, stolen.Identity, mirrorKey("a", "a"), mirrorKey("b", "b"), mirrorKey("c", "c"), mirrorKey("d", "d")} {
		lost.must(grantTo(key))
	}
	f := lost.inNextEpoch(Restart{})
	f.must(Command{By: admin, Revoke: stolen.Name})

	lost.must(owner.countersign(revocationOf(mirrorKey("a", "a"))))
	lost.must(registrar.countersign(revocationOf(mirrorKey("a", "a")))) // which must not replace the admin's
	lost.must(registrar.countersign(revocationOf(mirrorKey("b", "b"))))
	lost.must(stolen.countersign(revocationOf(mirrorKey("c", "c"))))
	lost.must(owner.countersign(revocationOf(registrar.Identity))) // whose revocation then failed
	for _, name := range []string{"a", "b", "c", "d", builder.Name} {
		lost.must(Command{By: admin, Revoke: name})
	}
	forged := registrar.sign(revocationOf(builder))
	lost.must(Command{Settled: &forged})
	if kept, _ := lost.Checkpoint().Warrant(revocationOf(mirrorKey("a", "a"))); !kept.IsBy(owner.public) {
		t.Error("the admin's warrant was replaced")
	}
	f.heedWarrants(lost, owner.public)
	for key, want := range map[credential.Identity]bool{mirrorKey("a", "a"): true, mirrorKey("b", "b"): true, mirrorKey("c", "c"): false, mirrorKey("d", "d"): false, builder: false, registrar.Identity: false} {
		if f.Revoked(key) != want {
			t.Errorf("%s is revoked: %v", key.Name, !want)
		}
	}
}

func TestOnlyTheAdminsWarrantBringsAPatternBack(t *testing.T) {
	owner, thief := newWarrantor(credential.Admin, "admin"), newWarrantor(credential.Admin, "thief")
	lost := newFixture(t)
	lost.must(lost.change(admin, ""))
	f := lost.inNextEpoch(Restart{})
	lost.must(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"forged", "real", "unsigned"}, Head: lost.Head().Version}})
	lost.must(thief.countersign(checkpoint.PatternSubject("forged")))
	lost.must(owner.countersign(checkpoint.PatternSubject("real")))
	if f.Checkpoint().Covers(lost.Checkpoint()) {
		t.Error("a mirror need not keep the checkpoint that has the patterns")
	}
	late := f.WarrantedPatterns(lost.Checkpoint(), owner.public)
	if len(late) != 1 || late[0].Pattern != "real" {
		t.Fatalf("these would come back: %+v", late)
	}
	f.must(late[0].Settle)
	if again := f.WarrantedPatterns(lost.Checkpoint(), owner.public); len(again) > 0 {
		t.Errorf("these would come back again: %+v", again)
	}
}

func TestALateCheckpointTakesFilesDownOnceAndLiftsNothing(t *testing.T) {
	owner := newWarrantor(credential.Admin, "admin")
	lost := newFixture(t)
	takeDown := func(content string) { lost.must(owner.countersign(lost.order(content))) }
	heed := func(f *fixture) {
		f.heedWarrants(lost, owner.public)
		f.heed(lost)
	}
	lost.must(lost.change(admin, ""))
	takeDown("lifted late")
	takeDown("down again")
	lost.must(Command{By: admin, Lift: 2})
	f := lost.inNextEpoch(Restart{HeedsFrom: 1})
	lost.must(Command{By: admin, Lift: 1})
	takeDown("down again")
	takeDown("new")
	heed(f)
	for _, file := range []string{"lifted late", "down again", "new"} {
		if !f.isDown(file) {
			t.Errorf("%q is up", file)
		}
	}
	order, _ := f.takedowns.Latest(object.Sum([]byte("new")))
	f.must(Command{By: admin, Lift: order.ID})
	f = f.restored()
	if heed(f); f.isDown("new") {
		t.Error("the order came back after the admin had lifted it")
	}
	f = f.inNextEpoch(Restart{HeedsFrom: 1})
	if heed(f); f.isDown("new") {
		t.Error("the lifted order came back after another recovery")
	}
}
