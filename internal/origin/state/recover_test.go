package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/trust"
)

func TestARecoveryKeepsANumberOnlyOnEvidence(t *testing.T) {
	// The log has versions 1 to 3, and marks 1 as committed. One history goes on
	// from there to 5. Another parts from it after 1.
	log := newFixture(t)
	log.must(log.change(admin, ""))
	other := log.restored()
	log.must(log.change(admin, ""))
	log.must(log.change(admin, "third"))
	same := log.restored()
	for range 2 {
		same.must(same.change(admin, ""))
		other.must(other.change(builder, ""))
	}
	roots := func(f *fixture, versions ...uint64) (found []trust.SignedRoot) {
		for _, version := range versions {
			root, _ := f.Root(version)
			found = append(found, root)
		}
		return found
	}

	for name, test := range map[string]struct {
		Evidence
		kept    string
		content trust.SignedRoot
		forked  uint64
		landed  bool // whether the request that made version 3 still counts as landed
	}{
		"none":                       {Evidence{Committed: 1}, "[1]", log.Head(), 0, true},
		"a majority's logs":          {Evidence{Committed: 1, Elected: true}, "[1 2 3]", log.Head(), 0, true},
		"a signed root":              {Evidence{Committed: 1, Signed: roots(log, 2)}, "[1 2]", log.Head(), 0, true},
		"a signed child":             {Evidence{Committed: 1, Signed: roots(same, 5, 4, 4)}, "[1 2 3 4 5]", same.Head(), 0, true},
		"a root beyond a gap":        {Evidence{Committed: 1, Signed: roots(same, 5)}, "[1 5]", same.Head(), 0, false},
		"entries that were replaced": {Evidence{Committed: 1, Elected: true, Signed: roots(other, 2)}, "[1 2]", roots(other, 2)[0], 0, false},
		"a fork":                     {Evidence{Committed: 3, Signed: roots(other, 3)}, "[1 2 3]", log.Head(), 2, true},
		"a limit":                    {Evidence{Committed: 3, Signed: roots(same, 4), UpTo: 2}, "[1 2]", roots(log, 2)[0], 0, false},
	} {
		f := log.restored()
		plan := f.PlanRecovery(test.Evidence)
		secret, key := newKey(t)
		list, err := f.root.SignKeyList(f.chain.Latest().Recover(key.Public(), 5))
		check(t, err)
		f.must(Command{Recover: &Recover{Lists: [][]byte{list}, Secret: secret, Plan: plan, Retention: time.Hour}})

		kept := f.Ledger.Versions()
		kept = kept[:len(kept)-1]
		if fmt.Sprint(kept) != test.kept || plan.Content.Root != test.content.Root || f.Head().Tree != test.content.Tree || plan.Forked != test.forked {
			t.Errorf("%s: kept %v, with the content of %d and a fork at %d", name, kept, plan.Content.Version, plan.Forked)
		}
		if again := f.must(f.change(admin, "third")); again.Repeated != test.landed {
			t.Errorf("%s: the third request again: %+v", name, again)
		}
	}
}
