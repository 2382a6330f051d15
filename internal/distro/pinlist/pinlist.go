// Package pinlist writes lists of version-pinned URLs in the forms that stock
// package managers read. A path is escaped, so it can't add a line or a setting.
package pinlist

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// Tool is a program that reads a list.
type Tool string

// The tools. Plain is one URL a line, for scripts.
const (
	Apt    Tool = "apt"
	Dnf    Tool = "dnf"
	Pacman Tool = "pacman"
	Plain  Tool = "urls"
	// PacmanWrapper is pacman, for the pins that its wrapper moves.
	PacmanWrapper Tool = "pacman's wrapper"
	// DnfAction is dnf 5, whose action gets a path with no variables left in it.
	DnfAction Tool = "dnf's action"
)

// WrapperSuffix ends each URL of a PacmanWrapper list, and doesn't change its meaning. In a config
// that pacman-conf has flattened, nothing else tells such a pin from a version that the user has chosen.
const WrapperSuffix = "/."

// ParseTool returns the tool of that name.
func ParseTool(name string) (Tool, error) {
	if !slices.Contains([]Tool{Apt, Dnf, Pacman, Plain}, Tool(name)) {
		return "", fail.As(fail.ErrUsage, "there is no list for %q: choose apt, dnf, pacman or urls", name)
	}
	return Tool(name), nil
}

// UpdateCommand returns what a user runs to get a new pin and a new index.
func (t Tool) UpdateCommand() string {
	switch t {
	case Apt:
		return "apt-get update"
	case Dnf, DnfAction:
		return "dnf makecache --refresh"
	case Pacman, PacmanWrapper:
		return "pacman -Syu"
	}
	return "slipway pin"
}

// FixedPart returns dir up to the first name that holds one of the tool's
// variables, such as pacman's $repo.
func (t Tool) FixedPart(dir string) string {
	if before, _, variable := strings.Cut(dir, "$"); variable && (t == Dnf || t == Pacman || t == PacmanWrapper) {
		return before[:max(0, strings.LastIndexByte(before, '/'))]
	}
	return dir
}

// dnfVariable matches dnf's braced variables: ${name}, ${name:-default} and ${name:+other}.
var dnfVariable = regexp.MustCompile(`\$%7B([\w:+.$-]+)%7D`)

// Escape returns a folder's path as part of a URL, with a slash after each name.
// The tool's variables are left for it to fill in.
func (t Tool) Escape(dir string) (escaped string) {
	for name := range strings.FieldsFuncSeq(dir, func(r rune) bool { return r == '/' }) {
		escaped += url.PathEscape(name) + "/"
	}
	if t == Dnf {
		return dnfVariable.ReplaceAllString(escaped, "$${$1}")
	}
	return escaped
}

// URLs returns, for each server, the URL of a folder in a version. Each ends in a slash.
func (t Tool) URLs(servers []string, version uint64, dir string) (urls []string) {
	suffix := fmt.Sprintf("/v/%d/%s", version, t.Escape(dir))
	for _, server := range servers {
		urls = append(urls, server+suffix)
	}
	return urls
}

// Format returns the text of the tool's list, which it tries in this order.
func (t Tool) Format(urls []string) string {
	var text strings.Builder
	for i, u := range urls {
		switch t {
		case Apt:
			fmt.Fprintf(&text, "%s\tpriority:%d\n", u, i+1)
		case Pacman:
			fmt.Fprintf(&text, "Server = %s\n", strings.TrimSuffix(u, "/"))
		case PacmanWrapper:
			fmt.Fprintf(&text, "Server = %s\n", strings.TrimSuffix(u, "/")+WrapperSuffix)
		default:
			fmt.Fprintln(&text, u)
		}
	}
	return text.String()
}
