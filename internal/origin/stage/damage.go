package stage

import (
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/origin/state"
)

// Without returns a stage less the revisions that need some paths of its tree. A path that ends in a slash stands for all in that folder.
func Without(stage state.Stage, paths []string) state.Stage {
	lost := map[string]bool{}
	for _, path := range paths {
		folder, beneath, _ := strings.Cut(path, "/")
		if folder == preparedDir { // which can be made again
			continue
		}
		revision, _, _ := strings.Cut(beneath, "/")
		lost[revision] = true
	}
	stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r state.Revision) bool { return lost[""] || lost[nameOf(r.Number)] })
	return stage
}
