package pathlist

import (
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/harborline/slipway/internal/manifest"
)

// A pattern is one line in gitignore's syntax.
type pattern struct {
	expression *regexp.Regexp
	dir        string // that it is relative to
	anchored   bool   // it matches a path from dir, and not a name at any depth
	deep       bool   // that path may have several names
	dirsOnly   bool
	negated    bool
}

// matches judges a name in dir, which lies within the pattern's own.
func (p pattern) matches(dir, name string, isDir bool) bool {
	switch {
	case p.dirsOnly && !isDir:
		return false
	case p.deep:
		return p.expression.MatchString(strings.TrimPrefix(manifest.Join(dir, name)[len(p.dir):], "/"))
	case p.anchored && dir != p.dir:
		return false
	}
	return p.expression.MatchString(name)
}

// compilePattern reads a pattern that is relative to dir. Git passes over a
// malformed one. Here that would publish what was meant to stay out, so it is an error.
func compilePattern(dir, text string) (p pattern, err error) {
	for strings.HasSuffix(text, " ") && !strings.HasSuffix(text, `\ `) {
		text = text[:len(text)-1]
	}
	text, p.negated = strings.CutPrefix(text, "!")
	text, p.dirsOnly = strings.CutSuffix(text, "/")
	p.anchored = strings.Contains(text, "/")
	text = strings.TrimPrefix(text, "/")
	p.deep = strings.Contains(text, "/") || (p.anchored && text == "**")
	p.dir = dir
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
		case part == "**" && last:
			expression += ".+"
		case part == "**":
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

var (
	// globToken is an escaped character, a set in brackets, or any one character.
	globToken = regexp.MustCompile(`(?s)\\.|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|.`)
	// setToken is a named class, an escaped character, or any one character.
	setToken = regexp.MustCompile(`(?s)\[:[a-z]+:\]|\\.|.`)
)

// translateGlob turns the pattern for one name into a regular expression.
func translateGlob(glob string) (string, error) {
	var out strings.Builder
	for _, token := range globToken.FindAllString(glob, -1) {
		switch {
		case token == "*":
			out.WriteString("[^/]*")
		case token == "?":
			out.WriteString("[^/]")
		case token == "[":
			return "", errors.New(`the pattern has "[" with no "]"; write \[ for the character`)
		case token == `\`:
			return "", errors.New(`a name in the pattern ends with a backslash; folders are separated by "/"`)
		case token[0] == '[':
			out.WriteString(translateSet(token[1 : len(token)-1]))
		default:
			out.WriteString(regexp.QuoteMeta(strings.TrimPrefix(token, `\`)))
		}
	}
	return out.String(), nil
}

func translateSet(set string) string {
	negated := strings.HasPrefix(set, "!") || strings.HasPrefix(set, "^")
	if negated {
		set = set[1:]
	}
	set = setToken.ReplaceAllStringFunc(set, func(token string) string {
		if strings.HasPrefix(token, "[:") || token == `\-` {
			return token
		}
		return regexp.QuoteMeta(strings.TrimPrefix(token, `\`))
	})
	if negated {
		return "[^/-/" + set + "]" // the slash is a range, so that a dash after it stands for itself
	}
	return "[" + set + "]"
}
