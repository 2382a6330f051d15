package control

import (
	"testing"
	"time"
)

// A late reply to an earlier probe would otherwise cost a round trip to ask the leader again.
func TestALeadersFullStatementOutlastsOnlyBrieferOnesThatAgree(t *testing.T) {
	simulate(t, func(t *testing.T, _ fixture) {
		self := vote{address: "node", id: "1"}
		for _, c := range []struct {
			after time.Duration
			next  vote
			kept  bool
		}{{statementLife / 2, self, true}, {statementLife, self, false}, {0, vote{id: "2"}, false}, {0, vote{}, false}} {
			var all canvass
			all.note("node", statement{vote: self, leadership: &Leadership{}})
			first := all.latest("node")
			time.Sleep(c.after)
			all.note("node", statement{vote: c.next})
			said := all.latest("node")
			if kept := said.leadership != nil; kept != c.kept || (kept && !said.at.Equal(first.at)) || said.vote != c.next || said.serial != 2 {
				t.Errorf("%+v left %+v", c, said)
			}
		}
	})
}
