package e2e

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	codeBlock    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan     = regexp.MustCompile("`([^`\n]+)`")
	markdownLink = regexp.MustCompile(`]\(([^):]+)\)`) // without a scheme
	heading      = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor  = regexp.MustCompile(`[^\w -]`)
)

func filesEndingIn(suffix string, dirs ...string) (paths []string) {
	for _, dir := range dirs {
		must(0, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, suffix) {
				paths = append(paths, path)
			}
			return err
		}))
	}
	return paths
}

// programStrings returns the program's string literals, a line each. Those that + joins count as one.
func programStrings() string {
	var all strings.Builder
	for _, path := range filesEndingIn(".go", "../cmd/slipway", "../internal") {
		if strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/testutil/") {
			continue
		}
		source := must(os.ReadFile(path))
		var s scanner.Scanner
		s.Init(token.NewFileSet().AddFile(path, -1, len(source)), source, nil, 0)
		var joined string
		for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
			if kind == token.STRING {
				joined += must(strconv.Unquote(text))
			} else if kind != token.ADD && joined != "" {
				all.WriteString(joined + "\n")
				joined = ""
			}
		}
	}
	return all.String()
}

func TestTheErrorsPageQuotesTheProgram(t *testing.T) {
	t.Parallel()
	program := programStrings()
	cells := regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(string(must(os.ReadFile("../docs/reference/errors.md"))), -1)
	if len(cells) == 0 {
		t.Fatal("the page quotes nothing")
	}
	for _, quote := range codeSpan.FindAllStringSubmatch(strings.Join(cells, "\n"), -1) {
		if !regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(quote[1]), "…", `%\S+( %\S+)?`)).MatchString(program) {
			t.Errorf("docs/reference/errors.md quotes %s, which the program doesn't say", quote[0])
		}
	}
}

func TestTheManualHasNoDeadLink(t *testing.T) {
	t.Parallel()
	packaged := filepath.Join(t.TempDir(), "doc")
	if out, err := exec.CommandContext(t.Context(), "../packaging/manual", packaged).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	prose := func(page string) string { return codeBlock.ReplaceAllString(string(must(os.ReadFile(page))), "") }
	anchors := map[string][]string{}
	hasAnchor := func(page, anchor string) bool {
		if anchors[page] == nil {
			for _, title := range heading.FindAllStringSubmatch(prose(page), -1) {
				anchors[page] = append(anchors[page], strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-"))
			}
		}
		return slices.Contains(anchors[page], anchor)
	}
	for _, page := range filesEndingIn(".md", "../README.md", "../CHANGELOG.md", "../docs", packaged) {
		for _, link := range markdownLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(page), ""), -1) {
			path, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if path != "" {
				target = filepath.Join(filepath.Dir(page), path)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", page, link[1], err)
			} else if anchor != "" && !hasAnchor(target, anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, link[1])
			}
		}
	}
}
