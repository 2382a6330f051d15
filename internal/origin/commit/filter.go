package commit

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A filter matches a publisher's patterns, within a budget, against the paths beneath a request's scope.
type filter struct {
	store       Store
	scope       string
	commandLine []string
	files       map[string]string // the given ignore files, by directory
	published   manifest.Tree     // whose ignore files count wherever none is given
	paths       pathlist.Filter
}

func (c *Commit) newFilter(budget *pathlist.Budget, given control.Exclusions, published manifest.Tree) *filter {
	f := &filter{store: c.store, scope: string(c.Scope), commandLine: given.Patterns, files: map[string]string{}, published: published}
	f.paths.Budget = budget
	for _, file := range given.Files {
		f.files[string(file.Dir)] = string(file.Text)
	}
	return f
}

// outermost returns the outermost excluded path at or above one, or "".
func (f *filter) outermost(ctx context.Context, path string, isDir bool) (string, error) {
	relative, inScope := beneath(path, f.scope)
	if !inScope {
		return "", nil
	}
	excluded, err := f.match(ctx, relative, isDir)
	switch {
	case errors.Is(err, pathlist.ErrTooCostly):
		return "", refuse(fail.ErrUsage, "nothing was published: %w; use fewer, or remove those paths with --delete", err)
	case errors.Is(err, fail.ErrUsage):
		return "", Refusal{err}
	case err != nil:
		return "", err
	case excluded == "":
		return "", nil
	}
	return manifest.Join(f.scope, excluded), nil
}

func (f *filter) match(ctx context.Context, path string, isDir bool) (string, error) {
	if f.paths.Rules == nil {
		rules, err := f.paths.Budget.NewRules(f.commandLine)
		if err != nil {
			return "", err
		}
		f.paths.Rules = rules.Lenient() // a publish may be what mends a published file
	}
	f.paths.Enter = func(dir string, above *pathlist.Rules) (*pathlist.Rules, error) { return f.enter(ctx, dir, above) }
	return f.paths.Outermost(path, isDir)
}

func (f *filter) enter(ctx context.Context, dir string, above *pathlist.Rules) (*pathlist.Rules, error) {
	if text, given := f.files[dir]; given {
		return f.paths.Budget.With(above, dir, text)
	}
	file, err := f.published.Find(ctx, manifest.Join(f.scope, manifest.Join(dir, pathlist.IgnoreFile)))
	if err != nil {
		return nil, err
	}
	if file.Kind != manifest.File || f.store.Withdrawn(file) {
		return above, nil
	}
	text, err := readStart(ctx, f.store.Files(), file, pathlist.MaxPatternBytes+1)
	if err != nil {
		return nil, Damaged(err)
	}
	inside, err := f.paths.Budget.With(above, dir, string(text))
	if errors.Is(err, fail.ErrUsage) { // nobody can be obeying it
		return above, nil
	}
	return inside, err
}

// readStart returns a file's first chunks, until they come to size bytes.
func readStart(ctx context.Context, files Files, file manifest.Entry, size int) (start []byte, _ error) {
	for chunk, err := range manifest.Chunks(ctx, files, file, 0) {
		if err != nil {
			return nil, err
		}
		data, err := manifest.ReadChunk(ctx, files, chunk)
		if err != nil {
			return nil, err
		}
		if start == nil {
			start = data[:len(data):len(data)]
		} else {
			start = append(start, data...)
		}
		if len(start) >= size {
			break
		}
	}
	return start, nil
}
