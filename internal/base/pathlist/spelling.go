package pathlist

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// CheckSpelling refuses a path that names nothing in a tree, if it is plainly a
// misspelling of one that does. Passing over it would leave something undone.
func CheckSpelling(tree, path string) error {
	for _, meant := range OtherSpellings(tree, path) {
		if _, err := os.Lstat(filepath.Join(tree, meant)); err == nil {
			return fail.As(fail.ErrUsage, "%q, which is not in %q; did it mean %q?", path, tree, meant)
		}
	}
	return nil
}

// CheckPattern refuses a pattern that starts with the tree's own path, as a shell completes it. It would exclude nothing.
func CheckPattern(tree, pattern string) error {
	abs, _ := filepath.Abs(tree)
	for _, spelling := range []string{filepath.Clean(tree), abs} {
		meant, found := strings.CutPrefix(pattern, spelling+"/")
		if !found || meant == "" {
			continue
		}
		if _, err := os.Lstat(filepath.Join(tree, spelling)); err != nil {
			return fail.As(fail.ErrUsage, "--exclude %q starts with the tree's own path, but a pattern is relative to the tree; did it mean %q?", pattern, "/"+meant)
		}
	}
	return nil
}

// OtherSpellings returns the paths in a tree for which this one would be a common mistake.
func OtherSpellings(tree, path string) (others []string) {
	unquoted, _ := strconv.Unquote(path) // as git lists unusual names
	abs, _ := filepath.Abs(tree)
	for _, spelling := range []string{
		strings.TrimSpace(path), unquoted, strings.Trim(path, `"'`), strings.ReplaceAll(path, `\`, "/"),
		strings.TrimPrefix(path, filepath.Clean(tree)+"/"), strings.TrimPrefix(path, filepath.Base(abs)+"/"),
	} {
		if meant, err := Clean(spelling); err == nil && spelling != "" && meant != path && !slices.Contains(others, meant) {
			others = append(others, meant)
		}
	}
	return others
}
