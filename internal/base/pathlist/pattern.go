package pathlist

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/format/manifest"
)

// A pattern is one line in gitignore's syntax.
type pattern struct {
	text       string
	expression *regexp.Regexp
	literal    string // a part of some name of every path that it matches
	dir        string // that it is relative to
	anchored   bool   // it matches a path from dir, and not a name at any depth
	deep       bool   // that path may have several names
	dirsOnly   bool
	negated    bool
}

// matches judges a name in dir, which lies within the pattern's own.
func (p pattern) matches(dir, name string, isDir bool) bool {
	switch {
	case p.dirsOnly && !isDir, !p.mayMatch(dir, name):
		return false
	case p.deep:
		name = strings.TrimPrefix(manifest.Join(dir, name)[len(p.dir):], "/")
	case p.anchored && dir != p.dir:
		return false
	}
	return p.expression.MatchString(bytesAsRunes(name))
}

// mayMatch rules out most paths, in a small part of the time that the expression takes.
func (p pattern) mayMatch(dir, name string) bool {
	return strings.Contains(name, p.literal) || (p.deep && strings.Contains(dir, p.literal))
}

// longestLiteral returns the longest run of plain bytes before a pattern's first set or escape, or after its last.
func longestLiteral(text string) (longest string) {
	if first := strings.IndexAny(text, `[\`); first >= 0 {
		text = text[:first] + "*" + text[strings.LastIndexAny(text, `[]\`)+1:]
	}
	for run := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune("*?/", r) }) {
		if len(run) > len(longest) {
			longest = run
		}
	}
	return longest
}

// bytesAsRunes makes a character of each byte, since git's patterns match bytes.
func bytesAsRunes(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return name
	}
	runes := make([]rune, len(name))
	for i := range len(name) {
		runes[i] = rune(name[i])
	}
	return string(runes)
}

// compilePattern reads a pattern that is relative to dir. Git passes over a
// malformed one. Here that would publish what was meant to stay out, so it is an error.
func compilePattern(dir, text string) (p pattern, err error) {
	p.text = text
	text = trimSpaces(text)
	text, p.negated = strings.CutPrefix(text, "!")
	text, p.dirsOnly = strings.CutSuffix(text, "/")
	p.anchored = strings.Contains(text, "/")
	text = strings.TrimPrefix(text, "/")
	p.deep = strings.Contains(text, "/") || (p.anchored && anyDepth(text))
	p.dir = dir
	p.literal = longestLiteral(text)
	if !utf8.ValidString(text) {
		return p, errors.New("the pattern is not UTF-8")
	}

	expression := "(?s)^"
	parts := strings.Split(text, "/")
	for i, part := range parts {
		last := i == len(parts)-1
		switch {
		case part == "" || part == "." || part == "..":
			return p, errors.New(`a part of the pattern is empty, "." or "..", so it matches nothing; "/name" means the top folder's`)
		case anyDepth(part) && last:
			expression += ".+"
		case anyDepth(part):
			expression += "(?:.+/)?"
		default:
			name, err := translateGlob(part)
			if err != nil {
				return p, err
			}
			expression += name
			if !last {
				expression += "/"
			}
		}
	}
	p.expression, err = regexp.Compile(expression + "$")
	return p, err
}

// trimSpaces drops the spaces at the end that no backslash escapes.
func trimSpaces(text string) string {
	trimmed := strings.TrimRight(text, " ")
	backslashes := len(trimmed) - len(strings.TrimRight(trimmed, `\`))
	if backslashes%2 == 1 && trimmed != text {
		return trimmed + " "
	}
	return trimmed
}

// anyDepth reports whether the pattern for a name is two or more stars, which stand for any run of folders.
func anyDepth(part string) bool { return len(part) >= 2 && strings.Trim(part, "*") == "" }

// translateGlob turns the pattern for one name into a regular expression.
func translateGlob(glob string) (string, error) {
	var out strings.Builder
	for rest := glob; rest != ""; {
		first := rest[0]
		rest = rest[1:]
		switch {
		case first == '*':
			out.WriteString("[^/]*")
		case first == '?':
			out.WriteString("[^/]")
		case first == '[':
			set, after, err := parseSet(rest)
			if err != nil {
				return "", err
			}
			out.WriteString(set.expression())
			rest = after
		case first == '\\' && rest == "":
			return "", errors.New(`a name in the pattern ends with a backslash; folders are separated by "/"`)
		case first == '\\':
			fmt.Fprintf(&out, `\x%02x`, rest[0])
			rest = rest[1:]
		case first == '\r' && glob != finderIcon:
			return "", errors.New("the pattern has a carriage return that ends no line; mend the file's line ends, or put that character in brackets")
		default:
			fmt.Fprintf(&out, `\x%02x`, first)
		}
	}
	return out.String(), nil
}

// finderIcon is the file in which macOS keeps a folder's icon.
const finderIcon = "Icon\r"
