package record

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

func TestALargeAdditionIsRecordedByItsFolders(t *testing.T) {
	for pattern, want := range map[string]control.Path{"pool/main/%06d": "pool/main/", "%06d": "/"} {
		staged, err := Staged(func(yield func(manifest.Change, error) bool) {
			for i := range 20_000 {
				yield(manifest.Change{Path: fmt.Sprintf(pattern, i)}, nil)
			}
		})
		act := control.Act{Staged: staged}
		noteStaged(&act, control.RecordQuery{Path: control.Path(fmt.Sprintf(pattern, 7))})
		if err != nil || !slices.Equal(act.Paths, []control.Path{want}) {
			t.Errorf("%s is found as %.200q: %v", pattern, act.Paths, err)
		}
	}
}
