package pathlist

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/fail"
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
