package serve

import (
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/progress"
)

// plainProblems makes each problem one printable line, and drops any that
// another already says. Their causes may quote other servers.
func plainProblems(problems []string) []string {
	var plain []string
	for _, problem := range problems {
		problem = progress.Printable(strings.Join(strings.Fields(problem), " "))
		if slices.ContainsFunc(plain, func(earlier string) bool { return strings.Contains(earlier, problem) }) {
			continue
		}
		plain = slices.DeleteFunc(plain, func(earlier string) bool { return strings.Contains(problem, earlier) })
		plain = append(plain, problem)
	}
	return plain
}
