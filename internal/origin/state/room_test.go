package state

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func (f *fixture) publishWith(paths checkpoint.PathRules) {
	f.t.Helper()
	c := f.change(admin, "")
	c.Publish.Next.Tombstones, c.Publish.Next.SuiteDates = paths.Tombstones, paths.SuiteDates
	check(f.t, f.Apply(c).Err)
}

func suites(from, to int) (rules checkpoint.PathRules) {
	for i := from; i < to; i++ {
		rules.SuiteDates = append(rules.SuiteDates, checkpoint.SuiteDate{Folder: checkpoint.HashPath(fmt.Sprint(i)), Unix: int64(1.8e9 + i)})
	}
	return rules
}

func TestAFullBudgetStopsNoOther(t *testing.T) {
	f := newFixture(t)
	registrar := credential.Identity{Role: credential.Registrar, Name: "team", Key: "k2"}
	f.must(Command{By: admin, Grant: &control.Grant{Name: registrar.Name, Role: registrar.Role, Key: registrar.Key}})
	var deleted checkpoint.PathRules
	for i := range checkpoint.ForTombstones.Limit() / checkpoint.PathRecordSize {
		deleted.Tombstones = append(deleted.Tombstones, checkpoint.Tombstone{Path: checkpoint.HashPath(fmt.Sprint(i))})
	}
	f.publishWith(deleted)
	if used, size := f.Paths().Size(), f.Checkpoint().Signed().Size; size <= checkpoint.MaxSize/4 || used > size || used < size-1000 {
		t.Fatalf("tombstones take %d bytes of %d", used, size)
	}
	f.must(Command{By: registrar, Grant: &control.Grant{Name: "new", Role: credential.Mirror, Key: object.Sum(nil).String()}})
	if restored := f.restored(); restored.Paths().Size() != f.Paths().Size() {
		t.Errorf("after a snapshot they take %d", restored.Paths().Size())
	}
}

func TestTheAdminHasRoomInABudgetThatAnEarlierReleaseOverfilled(t *testing.T) {
	f := newFixture(t)
	owner, registrar := newWarrantor(credential.Admin, "admin"), newWarrantor(credential.Registrar, "team")
	f.must(f.change(admin, ""))
	f.must(Command{By: admin, Grant: &control.Grant{Name: registrar.Name, Role: registrar.Role, Key: registrar.Key}})
	inherit := func(from, to int) {
		draft, warrant := f.nextCheckpoint(), owner.sign(object.ID{})
		for i := from; i < to; i++ {
			warrant.Subject = object.Sum(fmt.Append(nil, i))
			draft.AddWarrant(warrant)
			if from == 0 {
				draft.SetGrant(checkpoint.Grant{Key: checkpoint.HashKey(fmt.Sprint(i)), Name: fmt.Sprintf("%064d", i), Role: string(credential.Mirror)})
			}
		}
		var err error
		f.checkpoint, err = draft.Sign(f.chain, f.signer)
		check(t, err)
	}
	grant := func(by credential.Identity, name string) error {
		return f.do(Command{By: by, Grant: &control.Grant{Name: name, Role: credential.Mirror, Key: object.Sum([]byte(name)).String()}}).Err
	}
	signs := func(content string) bool {
		subject := f.order(content)
		f.do(owner.countersign(subject))
		_, kept := f.checkpoint.Warrant(subject)
		return kept
	}

	inherit(0, 35_000)
	for _, b := range []checkpoint.Budget{checkpoint.ForGrants, checkpoint.ForWarrants} {
		if f.checkpoint.Used(b) < b.Limit() {
			t.Fatalf("budget %d has room", b)
		}
	}
	if !signs("first") || grant(admin, "a") != nil || grant(registrar.Identity, "b") == nil {
		t.Error("the admin, and nobody else, must have the room that the other budgets leave")
	}
	inherit(35_000, 100_000)
	if !signs("second") || grant(admin, "c") == nil {
		t.Error("the last room must go to warrants")
	}
	inherit(100_000, 120_000)
	if signs("third") {
		t.Error("the budgets have passed their sum")
	}
}

func TestSuitesNeverRunOutOfRoom(t *testing.T) {
	f := newFixture(t)
	const count, atOnce = 120_000, 20_000
	for from := 0; from < count; from += atOnce {
		f.publishWith(suites(from, from+atOnce))
	}
	if size := f.Checkpoint().Signed().Size; size > 2*checkpoint.ForSuiteDates.Limit()+100<<10 {
		t.Errorf("the checkpoint has %d bytes", size)
	}
	for _, i := range []int{0, 30_000, count - 1000, count - 1} {
		if date, _ := f.Checkpoint().SuiteDate(fmt.Sprint(i)); date != int64(1.8e9+i) {
			t.Errorf("suite %d has the date %d", i, date)
		}
	}
	all, err := f.Checkpoint().Contents()
	if check(t, err); len(all.Paths.SuiteDates) < 80_000 || !f.Checkpoint().Lacking(all.Paths).IsEmpty() {
		t.Errorf("a recovery would find %d dates", len(all.Paths.SuiteDates))
	}
}
