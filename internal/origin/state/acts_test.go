package state

import (
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func TestANodeThatWasUpgradedLaterTakesTheActsThatItMissed(t *testing.T) {
	early := newFixture(t)
	early.ApplyAt(5, Command{By: admin, Grant: &control.Grant{Name: "eve", Role: credential.Publisher, Key: "k2"}})
	early.ApplyAt(6, Command{By: admin, Revoke: "eve"})
	late := early.restored()
	late.Record.Pending = nil // as in a snapshot of release 0.3.0
	for _, f := range []*fixture{early, late} {
		f.ApplyAt(7, Command{By: admin, Revoke: builder.Name})
	}
	want := early.RecordSoFar()
	for _, f := range []*fixture{early, late} {
		f.must(Command{Acts: want.Pending})
		if got := f.RecordSoFar(); len(got.Pending) != 3 || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
