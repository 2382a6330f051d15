package plan

import (
	"fmt"
	"strings"

	"github.com/harborline/slipway/internal/origin/state"
)

// lessCarriedOut lets the command of an interrupted recovery be run again. The version that it names
// may have lost its number by then, and live on only as the content of that recovery's first version.
func (c Choices) lessCarriedOut(log LogState) Choices {
	adopted, _, _ := strings.Cut(c.Adopt, ":")
	retained := map[uint64]bool{}
	for _, root := range log.Roots {
		retained[root.Version] = true
		content, recovered := state.RecoveredFrom(root.Root)
		if !recovered {
			continue
		}
		if adopted == fmt.Sprint(content) {
			c.Adopt = ""
		}
		if content <= c.UpTo && c.UpTo < root.Version && c.UpTo > 0 && !retained[content] {
			c.UpTo = root.Version
		}
	}
	return c
}
