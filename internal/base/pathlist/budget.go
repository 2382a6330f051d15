package pathlist

import (
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// ErrTooCostly marks patterns that a [Budget] refuses.
var ErrTooCostly = errors.New("patterns too costly")

// Limits on the patterns that are in force in one folder. They take up to about 40 MB.
const (
	maxPatterns = 10_000
	// MaxPatternBytes counts comments too.
	MaxPatternBytes = 256 << 10
)

// A step is one byte of a path against one place in a pattern: at worst about 10 ns, and mostly far less.
const (
	freeSteps    = 1 << 30
	stepsPerPath = 1 << 14 // enough for several hundred usual patterns
	compileSteps = 256     // for each byte of a pattern
)

// A Budget bounds the memory and time that someone else's patterns take. Its zero value is ready for use.
type Budget struct{ overdrawn int64 }

// A cost is the size of the text that some rules came from.
type cost struct{ bytes, lines int }

// steps bounds the work of matching a name in dir. A matcher may be at every place from its first star on at once.
func (p pattern) steps(dir, name string) int64 {
	length := int64(len(name))
	if p.deep {
		length += int64(len(dir))
	}
	steps := 2 + length/4
	if p.mayMatch(dir, name) {
		_, afterStar, _ := strings.Cut(p.text, "*")
		steps += length * int64(1+len(afterStar))
	}
	return steps
}

// NewRules is like the function of that name.
func (b *Budget) NewRules(commandLine []string) (*Rules, error) {
	return b.compile(&Rules{}, strings.Join(commandLine, "\n"), func() (*Rules, error) { return NewRules(commandLine) })
}

// With is like [Rules.With].
func (b *Budget) With(above *Rules, dir, text string) (*Rules, error) {
	return b.compile(above, text, func() (*Rules, error) { return above.With(dir, strings.NewReader(text)) })
}

// WithFile is With for a file of another name, by its path.
func (b *Budget) WithFile(above *Rules, path, text string) (*Rules, error) {
	return b.compile(above, text, func() (*Rules, error) { return above.withFile(path, strings.NewReader(text)) })
}

func (b *Budget) compile(above *Rules, text string, compile func() (*Rules, error)) (*Rules, error) {
	size := cost{
		bytes: above.cost.bytes + len(text) + len(above.patterns), // which are copied
		lines: above.cost.lines + 1 + strings.Count(text, "\n") + strings.Count(text, "\r") - strings.Count(text, "\r\n"),
	}
	if size.bytes > MaxPatternBytes || size.lines > maxPatterns {
		return nil, fail.As(ErrTooCostly, "the patterns and ignore files that are in force in one folder are over the limit of %d lines or 256 KiB", maxPatterns)
	}
	if err := b.spend(int64(compileSteps*len(text) + 8*size.lines)); err != nil {
		return nil, err
	}
	rules, err := compile()
	if err != nil {
		return nil, err
	}
	rules.cost = size
	return rules, nil
}

// match pays for judging a name in dir.
func (b *Budget) match(rules *Rules, dir, name string) error {
	if b == nil || rules == nil {
		return nil
	}
	steps := int64(-stepsPerPath)
	for _, patterns := range [][]pattern{rules.overrides, rules.patterns} {
		for _, p := range patterns {
			steps += p.steps(dir, name)
		}
	}
	return b.spend(steps)
}

func (b *Budget) spend(steps int64) error {
	b.overdrawn += steps
	if b.overdrawn > freeSteps {
		return fail.As(ErrTooCostly, "the patterns and ignore files would take the origin too long to match against so many paths")
	}
	return nil
}
