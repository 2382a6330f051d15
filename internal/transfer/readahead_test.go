package transfer

import (
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

func TestRequestsAreForgottenOnlyAfterTheyHaveArrived(t *testing.T) {
	const slack = keptAfterArrival / stepLead // in steps
	p := requestedSet{keys: map[requestKey]bool{}}
	for n := range int64(3 * slack) {
		id := object.ID{byte(n), byte(n >> 8)}
		p.keys[keyOf(id, false)], p.keys[keyOf(id, true)] = true, true
		arrived := n / 2
		p.advance(step{blobs: fetch.Unsized(id), seals: []object.ID{id}}, arrived, true)
		if want := max(arrived-slack, 0); p.forgotten != want || int64(len(p.keys)) != 2*(n+1-want) {
			t.Fatalf("with %d of %d steps arrived, %d are forgotten and %d objects kept", arrived, n+1, p.forgotten, len(p.keys))
		}
	}
	if p.advance(step{}, 3*slack, false); len(p.keys) > 0 {
		t.Errorf("%d objects are kept for no reader", len(p.keys))
	}
}

func TestALookupOlderThanAForgottenStepIsNotBelieved(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	licence := object.New([]byte("licence"))
	folder := l.publish(1, map[string][]byte{"licence": licence.Plain})
	check(t, s.Put(l.objects[folder]))
	w := &walker{ahead: new(lookahead), fetcher: fetcher{store: s}, cutoff: 1, requested: requestedSet{keys: map[requestKey]bool{}}}
	w.nodes = &nodeLoader{fetcher: w.fetcher}
	early := refInfo{Ref: manifest.Ref{ID: folder, Node: true}}
	if w.fill(t.Context(), &early, readerReach); len(early.children) != 1 || !early.children[0].checked || early.children[0].held {
		t.Fatalf("the lookup gave %+v", early)
	}

	check(t, s.Put(licence))
	w.requested.forgotten = 1
	if covered, err := w.visit(t.Context(), &early, 0); !covered || err != nil || len(w.next.blobs) > 0 {
		t.Errorf("covered is %v, and %d blobs are wanted again: %v", covered, len(w.next.blobs), err)
	}
}
