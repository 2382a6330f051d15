package origin

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/consensus"
)

func TestPublishesWhileANodeWasDownDoNotCountAgainstIt(t *testing.T) {
	var p placement
	now := time.Now()
	publish := func(nearest string, count int) {
		for range count {
			p.note(nearest, now)
		}
	}
	p.notePresent([]consensus.MemberStatus{{Reachable: true}, {Reachable: true}, {}})
	publish("", nearestKept)
	p.notePresent([]consensus.MemberStatus{{Reachable: true}, {Reachable: true}, {Reachable: true}})
	publish("3", 1)
	for _, c := range []struct {
		after     time.Duration
		uploading bool
		want      string
	}{{0, false, ""}, {moveLull, false, "3"}, {moveLull, true, ""}, {movePatience, true, "3"}} {
		if got := p.due(now.Add(c.after), c.uploading); got != c.want {
			t.Errorf("%+v gave %q", c, got)
		}
	}
}

func TestOnePublishMovesTheLeadOnlyWhileAMemberIsDown(t *testing.T) {
	for down, want := range map[bool]string{true: "2", false: ""} {
		var p placement
		now := time.Now()
		p.notePresent([]consensus.MemberStatus{{Reachable: true}, {Reachable: true}, {Reachable: !down}})
		p.note("2", now)
		if got := p.due(now.Add(moveLull), false); got != want {
			t.Errorf("with down %v, got %q", down, got)
		}
	}
}
