package main

import (
	"errors"
	"os/exec"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/harborline/slipway/internal/testcluster"
)

// Each script gets an origin of its own, and the admin's key.
func TestPublishingScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata/publishing",
		Setup: func(env *testscript.Env) error {
			cluster := testcluster.Start(t, testcluster.Options{})
			env.Setenv("SLIPWAY_REPO", cluster.RepoFile)
			env.Setenv("SLIPWAY_KEY", cluster.AdminKey)
			env.Setenv("SLIPWAY_STATE", t.TempDir())
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
	})
}

// exits is "exits CODE PROGRAM ARG...".
func exits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("got %v, want exit status %s", err, args[0])
	}
}
