package origin_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func problemsInStatus(t *testing.T, c *cluster) string {
	t.Helper()
	status, err := admin.ReadStatus(t.Context(), c.Repo, 10*time.Second)
	check(t, err)
	return fmt.Sprint(status.Problems)
}

func TestStatusSaysThatKeysAreSuspended(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Grant(credential.Publisher, "builder")
		c.Publish(files{"f": "one"})
		node.Stop()
		_, err := recoveryOf(c, node).Run(t.Context())
		check(t, err)
		node.Start()
		awaitProblem(t, node, "slipway grant resume")
		_, err = c.Admin.Resume(t.Context(), []string{"builder"})
		check(t, err)
		if problems := problemsInStatus(t, c); problems != "[]" {
			t.Error(problems)
		}
	})
}

func TestStatusShowsTheLeaderThatLacksAnOrder(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		startOnBackupWithoutAnOrder(t, c)
		if problems := problemsInStatus(t, c); !strings.Contains(problems, "a mirror has a takedown order") {
			t.Error(problems)
		}
	})
}
