package state

import (
	"encoding/base64"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/trust"
)

func TestARootNamesEveryNamedVersionInItsRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		want := map[string]trust.Named{}
		for i := range rapid.IntRange(1, 40).Draw(t, "requests") {
			name := rapid.SampledFrom([]string{"", fmt.Sprint(i)}).Draw(t, "name")
			c := f.change(builder, name)
			switch rapid.IntRange(0, 3).Draw(t, "kind") {
			case 0:
				c.Publish.Refusal = &control.Failure{Message: "no"}
				f.fails(c, nil)
				continue
			case 1:
				c.Publish.Next = nil
			}
			if outcome := f.must(c); name != "" {
				want[digest(builder.Name, "name", name)] = trust.Named{Version: outcome.Version, Made: outcome.Made}
			}
			if c.Publish.Next != nil {
				checkNames(t, f.Head(), want)
			}
		}
	})
}

func checkNames(t failer, root trust.SignedRoot, want map[string]trust.Named) {
	names, found := root.Names()
	if len(names.Landed) != min(len(want), namesPerRoot) {
		t.Fatalf("version %d has %d of %d names", root.Version, len(names.Landed), len(want))
	}
	given := map[string]bool{}
	for _, named := range names.Landed {
		name := base64.RawStdEncoding.EncodeToString(named.Digest[:])
		given[name] = true
		if w, known := want[name]; !known || w.Version != named.Version || w.Made != named.Made {
			t.Fatalf("version %d has %+v, want %+v", root.Version, named, w)
		}
	}
	for name, w := range want {
		if found && w.Made && w.Version >= names.From && !given[name] {
			t.Fatalf("version %d has the names from %d on, but not that of %d", root.Version, names.From, w.Version)
		}
	}
}

func TestARootClaimsNoNamesFromBeforeARecovery(t *testing.T) {
	var q requests
	q.land("ci", "1", "before", record{Version: 5, Made: true})
	q.land("ci", "2", "after", record{Version: trust.EpochSize + 2, Made: true})
	if names := q.latestNames(trust.EpochSize+3, ""); names.From != trust.EpochSize+2 || len(names.Landed) != 1 {
		t.Errorf("got %+v", names)
	}
}
