package origin_test

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownNoLandingDisclosesAFileThatAnotherStageHasUnderEmbargo(t *testing.T) {
	var fault error
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		stageFiles(t, client, "security", files{"fix": "secret"})
		if _, err := landStage(t, client, stageFiles(t, client, "incoming", files{"stray": "secret"})); err == nil {
			fault = errors.New("the file is public")
		}
	})
	testbug.Known(t, "other-stages-landing-ends-an-embargo", fault)
}

func TestTheStageOfAnInterruptedWhenSpreadIsNoEmbargo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "when-spread-0123456789abcdef", files{"pkg": "release"})
		c.Publish(files{"pkg": "release"})
	})
}
