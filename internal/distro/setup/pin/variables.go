package pin

import (
	"context"
	"errors"
	"iter"
	"path"
	"regexp"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
)

// toolVariable matches a variable of dnf or pacman, once regexp.QuoteMeta has escaped it.
var toolVariable = regexp.MustCompile(`\\\$(\\\{[^}]*\}|\w+)`)

// Matches yields the paths beneath dir that a pattern stands for, with any values of the variables in it.
func Matches(ctx context.Context, s *session.Session, dir, pattern string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if _, err := match(ctx, s, dir, pattern, func(path string) bool { return yield(path, nil) }); err != nil {
			yield("", err)
		}
	}
}

// match reports whether found has asked to go on.
func match(ctx context.Context, s *session.Session, dir, pattern string, found func(string) bool) (more bool, _ error) {
	item, err := s.Resolve(ctx, dir)
	switch {
	case errors.Is(err, fail.ErrNotFound):
		return true, nil
	case err != nil:
		return false, err
	case pattern == "":
		return found(dir), nil
	case item.Kind != manifest.Dir:
		return true, nil
	}
	name, rest, _ := strings.Cut(pattern, "/")
	if !strings.Contains(name, "$") {
		return match(ctx, s, path.Join(dir, name), rest, found)
	}
	names, err := regexp.Compile("^" + toolVariable.ReplaceAllString(regexp.QuoteMeta(name), ".*") + "$")
	if err != nil {
		return false, err
	}
	for entry, err := range s.List(ctx, item) {
		if err != nil {
			return false, err
		}
		if entry.Kind == manifest.File && rest != "" || !names.MatchString(entry.Name) {
			continue
		}
		if more, err := match(ctx, s, path.Join(dir, entry.Name), rest, found); !more {
			return false, err
		}
	}
	return true, nil
}

// lacksAMatch is a [session.Needs.Lacks] for a folder whose variables only the tool can fill in.
func lacksAMatch(pattern string) func(ctx context.Context, older, newest *session.Session) bool {
	return func(ctx context.Context, older, newest *session.Session) bool {
		for folder, err := range Matches(ctx, newest, "", pattern) {
			if err != nil {
				return false
			}
			if _, err := older.Resolve(ctx, folder); errors.Is(err, fail.ErrNotFound) {
				return true
			}
		}
		return false
	}
}
