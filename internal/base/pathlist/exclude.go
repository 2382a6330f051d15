package pathlist

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// IgnoreFile lists patterns to leave out of the directory that it is in.
const IgnoreFile = ".slipwayignore"

// TokenDir holds what ties a checked-out tree to its record. It is left out wherever it lies, whatever the rules.
const TokenDir = ".slipway-copy"

// volumeDebris is excluded unless a pattern says otherwise. The top of an ext4
// volume has this directory, for the fragments that fsck finds.
const volumeDebris = "/lost+found/"

// Rules say which paths a publish leaves out. As in git, the last pattern that
// matches decides, a deeper file overrides those above it, and the command line
// overrides them all. Rules are immutable, and nil excludes only [TokenDir].
type Rules struct {
	patterns, overrides []pattern
	lenient             bool
	transcript          *Transcript // or nil
	cost                cost        // zero unless a [Budget] made them
}

// NewRules returns the rules that hold before any ignore file is read.
func NewRules(commandLine []string) (*Rules, error) {
	debris, err := compilePattern("", volumeDebris)
	if err != nil {
		return nil, err
	}
	r := &Rules{patterns: []pattern{debris}}
	for _, text := range commandLine {
		p, err := compilePattern("", text)
		if strings.ContainsAny(text, "\r\n") {
			err = errors.New("the pattern has a line end; give each pattern its own flag")
		}
		if err != nil {
			return nil, fail.As(fail.ErrUsage, "--exclude %q: %w", text, err)
		}
		r.overrides = append(r.overrides, p)
	}
	return r, nil
}

// Lenient returns the same rules, but ones that take what they can of a malformed line.
func (r *Rules) Lenient() *Rules {
	if r == nil {
		return nil
	}
	lenient := *r
	lenient.lenient = true
	return &lenient
}

// LenientRules returns the rules of an empty command line, which take what they can of a
// malformed line. They are for a checkout, which may be what brings its correction.
func LenientRules() *Rules {
	rules, _ := NewRules(nil) // only the command line can be at fault
	return rules.Lenient()
}

// CommandLine returns just the rules that no ignore file can override.
func (r *Rules) CommandLine() *Rules {
	if r == nil {
		return nil
	}
	return &Rules{overrides: r.overrides}
}

// With returns the rules that hold inside dir, given its ignore file.
func (r *Rules) With(dir string, file io.Reader) (*Rules, error) {
	return r.withFile(manifest.Join(dir, IgnoreFile), file)
}

func (r *Rules) withFile(name string, file io.Reader) (*Rules, error) {
	if r == nil {
		return nil, nil
	}
	dir := manifest.Parent(name)
	text, err := io.ReadAll(io.LimitReader(config.Text(file), config.MaxSize+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%q: %w", name, err)
	case len(text) > config.MaxSize:
		return nil, fail.As(fail.ErrUsage, "%q is over 1 MiB", name)
	case bytes.IndexByte(text, 0) >= 0:
		return nil, fail.As(fail.ErrUsage, "%q holds a NUL byte: save it as UTF-8", name)
	}
	r.transcript.note(dir, string(text))
	inside := &Rules{patterns: slices.Clone(r.patterns), overrides: r.overrides, lenient: r.lenient, transcript: r.transcript}
	for i, line := range splitIgnoreFile(string(text)) {
		comment := strings.HasPrefix(line, "#") && !strings.Contains(line, "\r") // which may hide a pattern
		if strings.TrimSpace(line) == "" || comment {
			continue
		}
		p, err := compilePattern(dir, line)
		if err == nil && !r.lenient {
			err = RefuseLookalike(line)
		}
		if err != nil && r.lenient {
			inside.patterns = append(inside.patterns, salvagePatterns(dir, line)...)
			continue
		}
		if err != nil {
			return nil, fail.As(fail.ErrUsage, "%q, line %d: %w", name, i+1, err)
		}
		inside.patterns = append(inside.patterns, p)
	}
	return inside, nil
}

// salvagePatterns reads a line as if its carriage returns ended lines, and passes over what is still malformed.
func salvagePatterns(dir, line string) (patterns []pattern) {
	for part := range strings.SplitSeq(line, "\r") {
		if p, err := compilePattern(dir, part); err == nil && !strings.HasPrefix(part, "#") {
			patterns = append(patterns, p)
		}
	}
	return patterns
}

// splitIgnoreFile takes a carriage return for the end of a line only before a line feed, or in a file that has none.
func splitIgnoreFile(text string) []string {
	if !strings.Contains(text, "\n") {
		return strings.Split(text, "\r")
	}
	return strings.Split(strings.ReplaceAll(text+"\n", "\r\n", "\n"), "\n")
}

// Excludes judges one name in dir. The caller must have judged dir already.
func (r *Rules) Excludes(dir, name string, isDir bool) bool {
	if name == TokenDir {
		return true
	}
	if r == nil {
		return false
	}
	for _, p := range slices.Backward(r.overrides) {
		if p.matches(dir, name, isDir) {
			if !p.negated {
				r.transcript.noteSkipped(dir, name)
			}
			return !p.negated
		}
	}
	for _, p := range slices.Backward(r.patterns) {
		if p.matches(dir, name, isDir) {
			return !p.negated
		}
	}
	return false
}

// A Filter judges whole paths. It is quickest when they come in tree order.
type Filter struct {
	Rules *Rules
	// Enter, if set, adds dir's ignore file, if it has one, to the rules.
	Enter func(dir string, rules *Rules) (*Rules, error)
	// Budget, if set, must have made all the rules.
	Budget *Budget

	trail []level // from the root to the last path's directory
}

type level struct {
	dir      string
	rules    *Rules
	excluded string // the outermost directory that is left out, at or above dir
}

// Excludes reports whether the rules leave out p or a directory above it.
func (f *Filter) Excludes(p string, isDir bool) (bool, error) {
	outermost, err := f.Outermost(p, isDir)
	return outermost != "", err
}

// Outermost returns the first path on the way to p that the rules leave out, or "".
func (f *Filter) Outermost(p string, isDir bool) (string, error) {
	dir, name := path.Split(p)
	parent, err := f.level(strings.TrimSuffix(dir, "/"))
	if err != nil {
		return "", err
	}
	if parent.excluded != "" {
		return parent.excluded, nil
	}
	if err := f.Budget.match(parent.rules, parent.dir, name); err != nil {
		return "", err
	}
	if parent.rules.Excludes(parent.dir, name, isDir) {
		return p, nil
	}
	return "", nil
}

// level makes the trail end at dir, and returns that end.
func (f *Filter) level(dir string) (_ level, err error) {
	for len(f.trail) > 0 && !manifest.Within(dir, f.trail[len(f.trail)-1].dir) {
		f.trail = f.trail[:len(f.trail)-1]
	}
	if last := len(f.trail) - 1; last >= 0 && f.trail[last].dir == dir {
		return f.trail[last], nil
	}
	next := level{dir: dir, rules: f.Rules}
	if dir != "" {
		if next.excluded, err = f.Outermost(dir, true); err != nil {
			return level{}, err
		}
		next.rules = f.trail[len(f.trail)-1].rules
	}
	if next.excluded == "" && f.Enter != nil {
		if next.rules, err = f.Enter(dir, next.rules); err != nil {
			return level{}, err
		}
	}
	f.trail = append(f.trail, next)
	return next, nil
}
