package pathlist

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

func filterOf(t *testing.T, files map[string]string, commandLine ...string) *Filter {
	rules, err := NewRules(commandLine)
	if err != nil {
		t.Fatal(err)
	}
	return &Filter{Rules: rules, Enter: func(dir string, rules *Rules) (*Rules, error) {
		return rules.With(dir, strings.NewReader(files[dir]))
	}}
}

func TestExclusions(t *testing.T) {
	f := filterOf(t, map[string]string{
		"":     "\ufeff*.tmp\r\n# comment\r\n\r\n/db/  \r\n!mine\r\n",
		"a":    "!keep.tmp\n/here\n",
		"db":   "!x\n",
		"\xff": "/in\n",
	}, "mine")
	for path, want := range map[string]bool{
		"x.tmp": true, "b/c/x.tmp": true, "keep.tmp": true, "a/b/keep.tmp": false, "a/here": true, "a/b/here": false,
		"db": false, "db/x": true, "a/db/x": false, "# comment": false, "mine": true, "\xff/in": true, "\xff\n.tmp": true,
		"lost+found/1": true, "a/lost+found/1": false,
	} {
		if got, err := f.Excludes(path, false); got != want || err != nil {
			t.Errorf("%q: got %v, %v", path, got, err)
		}
	}
}

func TestPatternsThatMatchNothingAreRefused(t *testing.T) {
	for _, pattern := range []string{"", "[a", `a\`, "./a", "a//b", "[z-a]", "\xff", "a\x00"} {
		if _, err := filterOf(t, map[string]string{"": "ok\n!" + pattern}).Excludes("x", false); err == nil {
			t.Errorf("%q was accepted", pattern)
		}
	}
}

func TestPatternsMeanWhatTheyDoInGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		testhost.Lacks(t, "needs git")
	}
	repo := t.TempDir()
	git := func(args ...string) string {
		command := exec.Command("git", append([]string{"-c", "core.excludesFile=" + os.DevNull}, args...)...)
		command.Dir = repo
		command.Env = []string{"GIT_CONFIG_NOSYSTEM=1"}
		out, err := command.Output()
		if err != nil {
			t.Fatal(err)
		}
		return string(out)
	}
	write := func(path, text string) {
		path = filepath.Join(repo, path)
		_ = os.MkdirAll(filepath.Dir(path), 0o755) // the write reports it
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	git("init")
	var paths []string
	for _, dir := range []string{"", "d/", "d/d/", "d/e/d/", "e/"} {
		for _, name := range []string{"a", "b", "ab", "a.b", "1", "a b", "*", "-", "]"} {
			paths = append(paths, dir+name)
			write(dir+name, "")
		}
	}
	parts := []string{
		"a", "d", "e", "d", "*", "**", "?", "a*", "*b", "a?b", "[ab]", "[!a]", "[^a-c]", "[[:digit:]]", "[]a]", "[!-a]", "[a-]", `\*`, `a\ b`, "a**",
	}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(options ...string) string { return options[random.IntN(len(options))] }
		files := map[string]string{}
		for _, dir := range []string{"", "d"} {
			for range random.IntN(4) {
				middle := pick("", "", pick(parts[:7]...)+"/")
				files[dir] += fmt.Sprintln(pick("", "", "!") + pick("", "", "/") + middle + pick(parts...) + pick("", "", "", "/", " "))
			}
			write(filepath.Join(dir, ".gitignore"), files[dir])
		}
		kept := strings.Split(git("ls-files", "-z", "--others", "--exclude-standard"), "\x00")
		f := filterOf(t, files)
		for _, path := range paths {
			if excluded, err := f.Excludes(path, false); err != nil || excluded == slices.Contains(kept, path) {
				t.Fatalf("with %q, %q is excluded: %v, %v", files, path, excluded, err)
			}
		}
	}
}
