package localcluster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// writeSample makes a tiny package collection: an index and the files it names.
func writeSample(dir string) error {
	files := map[string]string{"README": "A sample tree. Change something here, and publish it again.\n"}
	for _, name := range []string{"anchor-1.0", "bilge-2.4", "capstan-0.9"} {
		path := "packages/" + name + ".txt"
		content := "This stands for the package " + name + ".\n"
		files[path] = content
		files["index"] += fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte(content)), path)
	}
	err := os.MkdirAll(filepath.Join(dir, "packages"), 0o755)
	for path, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, path), []byte(content), 0o644))
	}
	return err
}

// Welcome says where the cluster is, and what to try.
func (c Cluster) Welcome() string {
	var text strings.Builder
	say := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	say("Slipway is up, at version %d. Open any of these in a browser:\n", c.Version)
	for _, nodes := range []struct {
		role string
		urls []string
	}{{"origin", c.Origins}, {"mirror", c.Mirrors}} {
		for i, url := range nodes.urls {
			name := fmt.Sprint(nodes.role, "-", i)
			say("  %s  %s  (process %d)", name, url, c.PIDs[name])
		}
	}
	say("\nThe one URL for apt, dnf, pacman and conda is %s  (process %d)", c.Redirector, c.PIDs["redirector"])
	say("\nIn another terminal:\n")
	say("export SLIPWAY_REPO=%s\nexport SLIPWAY_KEY=%s\nexport SLIPWAY_STATE=%s", quote(c.Repo), quote(c.Key), quote(c.State))
	if installed, _ := exec.LookPath("slipway"); installed != c.program { // as under "go run"
		say(`export PATH=%s:"$PATH"`, quote(filepath.Dir(c.program)))
	}
	say("\nslipway ls -R")
	if c.sample {
		say("slipway cat index\necho hello > %s", quote(filepath.Join(c.Tree, "hello.txt")))
	}
	say("slipway publish %s -m 'My first change'\nslipway status\nslipway log", quote(c.Tree))
	if c.sample {
		servers := slices.Concat(c.Mirrors, c.Origins)
		say("curl %s/v/%d/index\ncurl %s/index", servers[0], c.Version, c.Redirector)
	}
	say("\nThen kill any one process, and publish again. The logs are in %s.", c.Logs)
	return text.String() + "Ctrl-C stops the cluster; the same command resumes it."
}

var plainWord = regexp.MustCompile(`^[\w./:@%+,=-]+$`)

// quote makes a word safe to paste into a shell.
func quote(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
