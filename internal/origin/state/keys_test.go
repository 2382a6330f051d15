package state

import (
	"encoding/json"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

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
