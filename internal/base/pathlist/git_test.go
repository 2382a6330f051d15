package pathlist

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

var ignoreFiles = flag.Uint64("ignore-files", 10, "how many batches of random ignore files to compare with git")

// starsAfterText is where git 2.39 departs from its own manual, and lets the stars match slashes.
var starsAfterText = regexp.MustCompile(`^!?[^*?\[\\]*[^*?\[\\/!]\*\*`)

func TestOddPatternsMeanWhatTheyDoInGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		testhost.Lacks(t, "needs git")
	}
	known := []string{"***/a", "caf?", "caf??", "Icon\r\r", "Icon[\r]", `a\\ `, "d/d[+-9]a", "d/d[[:punct:]]a", "[[:space:]]", "[é]?", "[a-b-d]"}
	tokens := []string{
		"a", "b", "d", "d/", "/", "*", "*", "**", "***", "?", "[", "[", "[!", "[^", "]", "]", "-", `\`, " ", "!", "#", "é", ":",
		"[:alpha:]", "[:punct:]", "[:space:]", "[a-d]", "[!a]", "caf",
	}
	names := []string{"a", "b", "c", "ab", "a ", " ", "\v", "-", "]", "[", "!", "#", ":", `\`, `a\`, "*", "é", "café", "\xff", "Icon", "Icon\r"}
	var paths []string
	for _, dir := range []string{"", "d/", "d/d/"} {
		for _, name := range names {
			paths = append(paths, dir+name)
		}
	}

	repo := t.TempDir()
	git := func(input string, args ...string) string {
		command := exec.Command("git", append([]string{"-c", "core.excludesFile=" + os.DevNull}, args...)...)
		command.Dir, command.Env, command.Stdin = repo, []string{"GIT_CONFIG_NOSYSTEM=1"}, strings.NewReader(input)
		out, err := command.Output()
		if err != nil && command.ProcessState.ExitCode() != 1 { // which says that nothing is ignored
			t.Fatal(err)
		}
		return string(out)
	}
	git("", "init")
	for seed := range *ignoreFiles {
		random := rand.New(rand.NewPCG(seed, 0))
		line := func() (text string) {
			for text == "" || starsAfterText.MatchString(text) {
				text = ""
				for range 1 + random.IntN(5) {
					text += tokens[random.IntN(len(tokens))]
				}
			}
			return text
		}
		// Each folder of the repository is one trial.
		files := map[string]string{}
		var asked []string
		for i := range 50 {
			dir, text := "t"+strings.Repeat("x", i), line()+"\n"
			if i%2 == 0 {
				text += "!" + strings.TrimLeft(line(), "!") + "\r\n"
			}
			if seed == 0 && i < len(known) {
				text = known[i] + "\n"
			} else if _, err := new(Rules).With("", strings.NewReader(text)); errors.Is(err, fail.ErrUsage) {
				continue
			}
			files[dir] = text
			if err := errors.Join(os.MkdirAll(filepath.Join(repo, dir, "d/d"), 0o755), os.WriteFile(filepath.Join(repo, dir, ".gitignore"), []byte(text), 0o644)); err != nil {
				t.Fatal(err)
			}
			for _, path := range paths {
				asked = append(asked, dir+"/"+path)
			}
		}
		ignored := strings.Split(git(strings.Join(asked, "\x00"), "check-ignore", "-z", "--stdin"), "\x00")
		slices.Sort(ignored)
		f := filterOf(t, files)
		for _, path := range asked {
			_, want := slices.BinarySearch(ignored, path)
			if got, err := f.Excludes(path, false); err != nil || got != want {
				dir, name, _ := strings.Cut(path, "/")
				t.Fatalf("with %q, %q is excluded: %v, %v", files[dir], name, got, err)
			}
		}
	}
}

func TestLineEndsOfAnIgnoreFile(t *testing.T) {
	for text, refused := range map[string]bool{"a\nb": false, "a\r\nb\r": false, "a\rb\r": false, "a\rb\n": true, "a\r\r\nb\r\r\n": true, "# a\rb\n": true} {
		excluded, err := filterOf(t, map[string]string{"": text}).Excludes("b", false)
		if (err != nil) != refused || excluded == refused {
			t.Errorf("%q: got %v, %v", text, excluded, err)
		}
	}
}
