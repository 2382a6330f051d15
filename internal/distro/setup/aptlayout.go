package setup

import (
	"context"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// pathFinder is [tree.hasAny].
type pathFinder func(ctx context.Context, dir, pattern string) (bool, error)

// suiteLayout compares what a Release file names with the folders beside it.
type suiteLayout struct {
	has pathFinder
	dir string
}

// folderOf returns the name by which apt finds a component. A Release may put a prefix
// before it, as Debian's security suites say updates/main for main.
func (s suiteLayout) folderOf(ctx context.Context, component string) (string, error) {
	for name := component; name != ""; _, name, _ = strings.Cut(name, "/") {
		// Debian links updates to ".", but lists no file under that name.
		loops, err := s.has(ctx, s.dir, path.Join(path.Dir(name), name))
		if err != nil {
			return "", err
		}
		if loops && strings.Contains(name, "/") {
			continue
		}
		if found, err := s.has(ctx, s.dir, name); found || err != nil {
			return name, err
		}
	}
	return strings.TrimPrefix(component, "updates/"), nil
}

// leftOut returns the architectures that apt is to pass over. A suite that lacks them all is broken, and apt is left to say so.
func (s suiteLayout) leftOut(ctx context.Context, components, architectures []string) ([]string, error) {
	missing, err := s.missing(ctx, components, architectures)
	if len(missing) == len(architectures) {
		return nil, err
	}
	return missing, err
}

// missing returns the architectures that none of the components has.
func (s suiteLayout) missing(ctx context.Context, components, architectures []string) (missing []string, err error) {
	for _, architecture := range architectures {
		found := false
		for i := 0; i < len(components) && !found; i++ {
			if found, err = s.has(ctx, s.dir, path.Join(components[i], "binary-"+architecture)); err != nil {
				return nil, err
			}
		}
		if !found {
			missing = append(missing, architecture)
		}
	}
	return missing, nil
}

// checkWithoutRelease accepts an unsigned flat suite that has only a list of packages.
// It returns noRelease if there is no such list either.
func checkWithoutRelease(ctx context.Context, has pathFinder, r *Request, suite string, noRelease error) error {
	for _, compression := range []string{"", ".gz", ".xz", ".bz2", ".lzma", ".lz4", ".zst"} {
		switch found, err := has(ctx, r.Path, path.Join(suite, "Packages"+compression)); {
		case err != nil:
			return err
		case found && r.Unsigned:
			return nil
		case found:
			return fail.As(fail.ErrNotFound, "the repository has no Release file, so apt can't check a signature: give --unsigned to trust it")
		}
	}
	return noRelease
}
