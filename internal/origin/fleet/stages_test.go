package fleet

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
)

func TestTheAdviceSaysWhomALandingWouldLeaveBehind(t *testing.T) {
	mirror := func(weight units.Rate, p StageProgress) MirrorView {
		return MirrorView{Alive: true, Listed: true, Weight: weight, Stages: map[string]StageProgress{"s": p}}
	}
	holding, fetching := mirror(300, StageProgress{Held: 2, Stamp: 7}), mirror(100, StageProgress{Held: 1, Left: 599, Rate: 10})
	const leaves = "landing it now would leave 1 of the 2 running mirrors behind, with 25% of the readers' capacity, "
	for _, c := range []struct {
		other     MirrorView
		preparing time.Duration
		want      string
	}{
		{MirrorView{}, 0, "landing it now would leave no running mirror behind"},
		{mirror(100, StageProgress{Held: 2}), 0, "landing it now would leave no running mirror behind"},
		{holding, time.Second, "the origin is still preparing its landing, which would be slower until then"},
		{fetching, 0, leaves + "for up to 1m0s"},
		{mirror(100, StageProgress{NoRoom: true}), 0, leaves + "until they have room"},
		{mirror(100, StageProgress{Held: 2, Unprepared: true}), 0, leaves + "for a time that isn't known yet"},
		{mirror(100, StageProgress{Held: 2, Stamp: 6}), 0, leaves + "for a time that isn't known yet"},
	} {
		view := View{Mirrors: []MirrorView{holding, c.other}}
		view = view.WithStages([]checkpoint.Stage{{Name: "s", Revision: 2, Prepared: true, Stamp: 7}}, map[string]time.Duration{"s": c.preparing})
		if got := view.Stages[0].Advice(); got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}
