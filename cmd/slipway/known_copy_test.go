package main

import (
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/testcluster"
)

func TestKnownCheckoutKeepsADeletionThatAnotherCopyMatches(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Files: []string{"testdata/known/matching_deletion.txt"},
		Setup: func(env *testscript.Env) error {
			cluster := testcluster.Start(env.T().(testing.TB), testcluster.Options{Nodes: 1})
			env.Setenv("SLIPWAY_REPO", cluster.RepoFile)
			env.Setenv("SLIPWAY_KEY", cluster.AdminKey)
			env.Setenv("SLIPWAY_STATE", filepath.Join(env.WorkDir, "state"))
			env.Values["test"] = env.T()
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"known": func(ts *testscript.TestScript, _ bool, args []string) {
				testbug.Known(ts.Value("test").(testing.TB), "new-other-copy-breaks-checkout", ts.Exec(args[0], args[1:]...))
			},
		},
	})
}
