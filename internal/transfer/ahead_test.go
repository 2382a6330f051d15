package transfer

import (
	"testing"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

func TestPromisesAreForgottenOnlyAfterTheyHaveArrived(t *testing.T) {
	const slack = promiseSlack / stepLead // in steps
	p := promises{made: map[promise]bool{}}
	for n := range int64(3 * slack) {
		id := object.ID{byte(n), byte(n >> 8)}
		p.made[promise{id, false}], p.made[promise{id, true}] = true, true
		arrived := n / 2
		p.advance(step{blobs: fetch.Unsized(id), seals: []object.ID{id}}, arrived, true)
		if want := max(arrived-slack, 0); p.forgotten != want || int64(len(p.made)) != 2*(n+1-want) {
			t.Fatalf("with %d of %d steps arrived, %d are forgotten and %d promises kept", arrived, n+1, p.forgotten, len(p.made))
		}
	}
	if p.advance(step{}, 3*slack, false); len(p.made) > 0 {
		t.Errorf("%d promises are kept for no reader", len(p.made))
	}
}

func TestASketchOlderThanAForgottenStepIsNotBelieved(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	licence := object.New([]byte("licence"))
	folder := l.publish(1, map[string][]byte{"licence": licence.Plain})
	check(t, s.Put(l.objects[folder]))
	w := &walker{supply: supply{store: s}, cutoff: 1, promises: promises{made: map[promise]bool{}}}
	w.nodes = &scouted{supply: w.supply}
	early := sketch{Ref: manifest.Ref{ID: folder, Node: true}}
	if w.fill(t.Context(), &early, readerReach); len(early.children) != 1 || !early.children[0].asked || early.children[0].held {
		t.Fatalf("the sketch is %+v", early)
	}

	check(t, s.Put(licence))
	w.promises.forgotten = 1
	if covered, err := w.visit(t.Context(), &early, 0); !covered || err != nil || len(w.next.blobs) > 0 {
		t.Errorf("covered is %v, and %d blobs are wanted again: %v", covered, len(w.next.blobs), err)
	}
}
