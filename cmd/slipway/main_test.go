package main

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// promptExit spares each command the second that the race detector waits at its end.
const promptExit = "atexit_sleep_ms=0"

// TestMain lets scripts run this program as "slipway".
func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"slipway": main}) }

// TestScripts runs each script in testdata against an origin of its own.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir: "testdata",
		Setup: func(env *testscript.Env) error {
			cluster := testcluster.Start(env.T().(testing.TB), testcluster.Options{Nodes: 1})
			env.Setenv("SLIPWAY_REPO", cluster.RepoFile)
			env.Setenv("SLIPWAY_KEY", cluster.AdminKey)
			env.Setenv("SLIPWAY_PRUNE", "1") // so that the scripts reach the guards behind it; prune.txt has the default
			env.Setenv("SLIPWAY_STATE", filepath.Join(env.WorkDir, "state"))
			env.Setenv("ORIGIN", cluster.Repo.OriginURLs()[0])
			env.Setenv("GORACE", promptExit)
			manual, err := filepath.Abs("../../docs/publishing.md")
			env.Setenv("MANUAL", manual)
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exits": exits},
	})
}

// exits runs "exits CODE PROGRAM ARGS...", and checks the exit code.
func exits(ts *testscript.TestScript, _ bool, args []string) {
	code := 0
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code, err = exit.ExitCode(), nil
	}
	if ts.Check(err); strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit code %d, want %s", code, args[0])
	}
}
