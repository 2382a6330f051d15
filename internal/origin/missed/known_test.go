package missed

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A mirror skips versions, so the record may not put a step down to its last publisher alone.
func TestAStepSaysWhetherItHasSkippedVersions(t *testing.T) {
	known := Known{
		History: History{Keys: trust.KeyList{Keys: []trust.OnlineKey{{First: 1, Last: 2}, {First: FirstOf(1), Last: FirstOf(2) - 1}}}},
		Roots:   []trust.SignedRoot{{Root: trust.Root{Version: FirstOf(1)}}},
	}
	for _, test := range []struct {
		gap  Gap
		want []bool
	}{
		{Gap{Base: Version{Number: 2}, Versions: []Version{{Number: 3}, {Number: 9}, {Number: 10}}}, []bool{false, true, false}},
		{Gap{Base: Version{Number: 2}, Versions: []Version{{Number: 4}}}, []bool{true}},
		{Gap{Versions: []Version{{Number: 3}}}, []bool{false}},
		{Gap{Versions: []Version{{Number: 5}}}, []bool{true}},
	} {
		var got []bool
		for _, step := range known.Plan(test.gap).Steps {
			got = append(got, step.Skips)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%+v: got %v, want %v", test.gap, got, test.want)
		}
	}
}

func TestAVersionIsMissedThoughItsKeysRangeCoversIt(t *testing.T) {
	secret, _, err := note.GenerateKey(nil, "online")
	if err != nil {
		t.Fatal(err)
	}
	signer := testrepo.Must(trust.NewSigner(secret))
	chain := testrepo.Must(trust.NewChain("test", signer.Public()))
	chain = testrepo.Must(chain.Extend(testrepo.Must(signer.SignKeyList(trust.FirstKeyList("test", signer.Public())))))
	root := func(n uint64) object.ID { return object.Sum(fmt.Append(nil, n)) }
	for _, since := range []uint64{1, checkpoint.Recent} { // so that the checkpoint no longer names the old epoch
		draft := (*checkpoint.Checkpoint)(nil).Next()
		draft.Add(checkpoint.Contents{
			Versions:   []checkpoint.Version{{Number: 1, Root: root(1)}, {Number: 2, Root: root(2)}},
			Recoveries: []checkpoint.Recovery{{Epoch: 1, Stamp: 1, WantsMissed: true, LacksFrom: 3}},
		})
		for n := range since {
			draft.AddVersion(checkpoint.Version{Number: FirstOf(1) + n, Root: root(n)})
		}
		// The log ended in a version 3 that was never committed.
		history := History{chain.Latest().Recover("next", 3), testrepo.Must(draft.Sign(chain, signer))}
		if !history.HasAllOf(2, root(2)) || history.HasAllOf(3, root(3)) || (since == 1 && history.HasAllOf(2, root(9))) {
			t.Errorf("%d versions later, it mistakes what was kept", since)
		}
	}
}
