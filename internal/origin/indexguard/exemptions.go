package indexguard

import (
	"errors"
	"io"
	"strings"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// Exemptions are the paths that a tree's [indexfile.PartialFile] files match. They are not safe for concurrent use.
type Exemptions struct {
	read   func(path string, text io.Writer, most int64) error
	filter *pathlist.Filter
}

// NewExemptions takes a function that copies up to so many bytes of a file, and nothing if the tree lacks it.
func NewExemptions(read func(path string, text io.Writer, most int64) error) *Exemptions {
	return &Exemptions{read: read}
}

// Has returns a [Fault] for a file of patterns that is malformed.
func (e *Exemptions) Has(name string) (bool, error) {
	if manifest.CheckPath(name) != nil {
		return false, nil //nolint:nilerr // no pattern matches a path outside the tree
	}
	if e.filter == nil {
		e.filter = &pathlist.Filter{Rules: new(pathlist.Rules), Enter: e.enter, Budget: new(pathlist.Budget)}
	}
	exempt, err := e.filter.Excludes(name, false)
	if errors.Is(err, pathlist.ErrTooCostly) {
		return false, faultf("use fewer", "the patterns in %s take too long to match", indexfile.PartialFile)
	}
	return exempt, err
}

func (e *Exemptions) enter(dir string, above *pathlist.Rules) (*pathlist.Rules, error) {
	var text strings.Builder
	name := manifest.Join(dir, indexfile.PartialFile)
	if err := e.read(name, &text, pathlist.MaxPatternBytes+1); err != nil || text.Len() == 0 {
		return above, err
	}
	rules, err := e.filter.Budget.WithFile(above, name, text.String())
	if errors.Is(err, pathlist.ErrTooCostly) {
		return nil, faultf("use fewer", "%q: %v", name, err)
	} else if err != nil {
		return nil, faultf("correct it", "%v", err)
	}
	return rules, nil
}

func (c *check) readPartial(name string, text io.Writer, most int64) error {
	file, err := c.now.find(name)
	if file.Kind != manifest.File {
		return err
	}
	content := c.after.open(c.ctx, file.Entry)
	defer content.stop()
	if _, err := io.Copy(text, io.LimitReader(content, most)); err != nil {
		was, _ := c.previous.find(name) // for which the first error will do
		return &UnavailableError{Path: name, Changed: was.Sum != file.Sum, Err: err}
	}
	return nil
}

func hasPartialFile(names indexfile.Names) bool {
	return names.Has(indexfile.FileName(indexfile.PartialFile))
}
