package origin_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAStoreThatLacksAStageOfItsLogFailsTheCheck(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node, older := c.Nodes[0], t.TempDir()
		c.Publish(files{"f": "one"})
		node.Shutdown()
		check(t, os.CopyFS(older, os.DirFS(node.Dir)))
		node.Start()
		testrepo.Must(change{Request: request{Stage: "s"}, Files: files{"g": "two"}}.Send(t.Context(), c.Client(c.AdminKey)))
		node.Shutdown()
		for dir, want := range map[string][]string{node.Dir: nil, older: {"stage s"}} {
			objects := testrepo.Must(store.Open(filepath.Join(dir, store.DirName), store.Options{}))
			var lacked []string
			for _, problem := range testrepo.Must(origin.VerifyLog(node.Dir, objects)) {
				lacked = append(lacked, problem.Ref)
			}
			check(t, objects.Close())
			if !slices.Equal(lacked, want) {
				t.Errorf("it lacks %q, want %q", lacked, want)
			}
		}
	})
}
