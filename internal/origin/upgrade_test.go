package origin

import (
	"testing"

	"github.com/harborline/slipway/internal/origin/state"
)

func TestTheClusterVersionWaitsForEveryMember(t *testing.T) {
	t.Parallel()
	on := func(v state.ClusterVersion) memberAnswer {
		return memberAnswer{answered: true, memberProgress: memberProgress{Follows: v}}
	}
	for name, c := range map[string]struct {
		other memberAnswer
		want  state.ClusterVersion
	}{
		"upgraded":           {on(state.NewestVersion), state.NewestVersion},
		"silent":             {memberAnswer{}, state.Version8},
		"on release 0.8.0":   {on(state.Version8), state.Version8},
		"on a later release": {on(state.NewestVersion + 1), state.NewestVersion},
	} {
		if got := commonVersion([]memberAnswer{on(state.NewestVersion), c.other}); got != c.want {
			t.Errorf("with a member that is %s: version %d, want %d", name, got, c.want)
		}
	}
}
