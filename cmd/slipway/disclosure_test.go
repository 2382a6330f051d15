package main

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// commandProbes has, for each command that prints or saves files, ways to ask it for pool/NAME. Version 2 has added that, or the stage "s".
var commandProbes = map[string][]string{
	"backup":   {"out"},
	"cat":      {"--version 2 pool/NAME", "--stage s pool/staged-NAME"},
	"checkout": {"--version 2 out"},
	"export":   {"--version 2 out"},
	"get":      {"--version 2 -o out pool/NAME", "--stage s -o out pool/staged-NAME"},
	"mirror":   {"--once --data out --key="},
	"revert":   {"3 --run 'cat pool/NAME; false'"},
}

var (
	// commandsThatServe give files by the routes that packages serve and origin probe, or as tested in package mount.
	commandsThatServe   = []string{"cache", "mount", "origin", "redirector", "up"}
	commandsWithNoFiles = strings.Split("check-indexes,cmp,cp,diff,found,grant,grants,immutable,immutable add,init,log,ls,mv,pin,publish,recover,revoke,rotate,"+
		"health,relist,unlist,status,tag,takedown,verify,version,watch,grant resume,hook,hook apt,hook dnf,hook pacman,list-ahead,setup,repo,repo refresh,"+
		"member,member add,member remove,member vouch,stage,stage close,stage drop,stage open,stage remove,stage resume,stage show,stage spread", ",")
)

func TestEveryCommandIsClassified(t *testing.T) {
	var visit func(cmd *cobra.Command)
	visit = func(cmd *cobra.Command) {
		name := cmd.CommandPath()
		if probed := commandProbes[name] != nil; probed == slices.Contains(slices.Concat(commandsThatServe, commandsWithNoFiles), name) {
			t.Errorf("%q must be in one of commandProbes, commandsThatServe and commandsWithNoFiles", name)
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	for _, command := range commands {
		visit(command())
	}
}

// gives reports whether a command prints some bytes that don't compress, or saves them in its folder.
func gives(t *testing.T, env []string, command, content string) bool {
	shell := exec.CommandContext(t.Context(), "sh", "-c", "slipway "+command)
	shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), env...)
	output, _ := shell.CombinedOutput() // it may refuse
	testrepo.Must(0, filepath.WalkDir(shell.Dir, func(path string, _ fs.DirEntry, err error) error {
		saved, _ := os.ReadFile(path) // a folder has none
		output = append(output, saved...)
		return err
	}))
	return bytes.Contains(output, []byte(content))
}

func TestNoCommandGivesAnEmbargoedOrTakenDownFile(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	bad, secret := testrepo.Binary(1, 200), testrepo.Binary(2, 200)
	c.Publish(map[string]string{"first": "version", "pool/sound": "sound"})
	c.Publish(map[string]string{"pool/bad": bad, "pool/copy": bad})
	c.Publish(nil, "pool/bad")
	staging := testcluster.Change{Request: control.Request{Stage: "s"}, Files: map[string]string{"pool/staged-bad": bad, "pool/staged-secret": secret}}
	testrepo.Must(staging.Send(t.Context(), c.Client(c.AdminKey)))
	states := t.TempDir()
	want := func(given bool, key, name, content string) {
		t.Helper()
		env := []string{"SLIPWAY_REPO=" + c.RepoFile, "SLIPWAY_KEY=" + key, "SLIPWAY_STATE=" + filepath.Join(states, filepath.Base(key)), "SLIPWAY_MARK_DIR=" + states, "GORACE=" + promptExit}
		for command, probes := range commandProbes {
			for _, arguments := range probes {
				if line := command + " " + strings.ReplaceAll(arguments, "NAME", name); gives(t, env, line, content) != given {
					t.Errorf("slipway %s gives the file: %v", line, !given)
				}
			}
		}
	}
	want(true, c.AdminKey, "bad", bad) // which also fills the client's cache
	want(false, c.Grant(credential.Publisher, "other", "elsewhere"), "secret", secret)
	testrepo.Must(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "pool/copy", Reason: "bad"}))
	testrepo.Must(c.Admin.Compliance(t.Context(), time.Minute))
	want(false, c.AdminKey, "bad", bad)
}
