package origin_test

import (
	"testing"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestNoStageDisclosesAFileThatAnotherHadUnderEmbargoFirst(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		sound := stageFiles(t, client, "incoming", files{"hello": "hello"})
		security := stageFiles(t, client, "security", files{"fix": "secret"})
		mistaken := stageFiles(t, client, "incoming", files{"stray": "secret"})
		_, err := landStage(t, client, mistaken)
		wantRefusal(t, err, "under embargo in stage security")
		_, err = control.SpreadStage.Do(t.Context(), client, mistaken)
		wantRefusal(t, err, "under embargo in stage security")
		for _, at := range []control.StageRevision{sound, security, mistaken} {
			testrepo.Must(landStage(t, client, at))
		}
	})
}

func TestTheStageOfAnInterruptedWhenSpreadIsNoEmbargo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "when-spread-0123456789abcdef", files{"pkg": "release"})
		c.Publish(files{"pkg": "release"})
	})
}
