package pathlist

import (
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/fail"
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
	stepsPerPath = 1 << 14 // enough for about 100 patterns like "*.tmp"
	compileSteps = 256     // for each byte of a pattern
)

// A Budget bounds the memory and time that someone else's patterns take. Its zero value is ready for use.
type Budget struct{ overdrawn int64 }

// A cost is the sum of what some patterns may take.
type cost struct {
	bytes, lines int
	// These are the steps for each byte of a path's last name, and of all of it.
	perNameByte, perPathByte int64
}

// add counts a pattern. A matcher may be at every place from its first star on at once.
func (c *cost) add(p pattern) {
	_, afterStar, _ := strings.Cut(p.text, "*")
	if p.deep {
		c.perPathByte += 1 + int64(len(afterStar))
	} else {
		c.perNameByte += 1 + int64(len(afterStar))
	}
}

// NewRules is like the function of that name.
func (b *Budget) NewRules(commandLine []string) (*Rules, error) {
	return b.compile(&Rules{}, strings.Join(commandLine, "\n"), func() (*Rules, error) { return NewRules(commandLine) })
}

// With is like [Rules.With].
func (b *Budget) With(above *Rules, dir, text string) (*Rules, error) {
	return b.compile(above, text, func() (*Rules, error) { return above.With(dir, strings.NewReader(text)) })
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
	for _, patterns := range [][]pattern{rules.overrides, rules.patterns} {
		for _, p := range patterns {
			rules.cost.add(p)
		}
	}
	return rules, nil
}

// match pays for judging one path.
func (b *Budget) match(rules *Rules, path, name string) error {
	if b == nil || rules == nil {
		return nil
	}
	const perPattern = 8
	c := rules.cost
	return b.spend(int64(perPattern*c.lines) + c.perNameByte*int64(len(name)) + c.perPathByte*int64(len(path)) - stepsPerPath)
}

func (b *Budget) spend(steps int64) error {
	b.overdrawn += steps
	if b.overdrawn > freeSteps {
		return fail.As(ErrTooCostly, "the patterns and ignore files would take the origin too long to match against so many paths")
	}
	return nil
}
