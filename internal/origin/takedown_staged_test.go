package origin_test

import (
	"testing"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/object"
)

func TestANodeThatLacksAnOrderGivesNoStagedFile(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		at := stageFiles(t, client, "s", files{"staged": "staged"})
		awaitProblem(t, startOnBackupWithoutAnOrder(t, c), "a mirror has a takedown order")
		if client.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, "staged"), func(object.Object) error { return nil }) == nil {
			t.Error("the file was given")
		}
	})
}
