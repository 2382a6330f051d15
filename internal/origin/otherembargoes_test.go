package origin_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestNoLandingDisclosesAFileThatAnotherStageHasUnderEmbargo(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		security := stageFiles(t, client, "security", files{"fix": "secret"})
		incoming := stageFiles(t, client, "incoming", files{"stray": "secret"})
		stageFiles(t, client, "security", files{"fix": "secret"})
		for _, n := range c.Nodes {
			n.Stop()
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		wantError(t, errorOf(landStage(t, client, incoming)), fail.ErrConflict)
		wantError(t, errorOf(control.SpreadStage.Do(t.Context(), client, incoming)), fail.ErrConflict)
		security.Revision = 0
		testrepo.Must(landStage(t, client, security))
		testrepo.Must(landStage(t, client, incoming))
	})
}

func TestASpreadThatRacesAnAdditionDisclosesNoEmbargoedFile(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		client, builder := c.Client(c.AdminKey), c.Client(c.AdminKey)
		c.Publish(files{"f": "one"})
		stageFiles(t, client, "security", files{"fix": "secret"})
		for _, n := range c.Nodes {
			n.Distance(5 * time.Millisecond)
		}
		for lag := range 40 {
			name := fmt.Sprint("s", lag)
			at := stageFiles(t, client, name, files{name: name})
			var racing sync.WaitGroup
			var spreadErr error
			racing.Go(func() {
				time.Sleep(time.Duration(lag) * 3 * time.Millisecond)
				_, spreadErr = control.SpreadStage.Do(t.Context(), client, at)
			})
			time.Sleep(50 * time.Millisecond)
			_, addErr := change{Request: request{Stage: name}, Files: files{"stray": "secret"}}.Send(t.Context(), builder)
			racing.Wait()
			if (addErr == nil) == (spreadErr == nil) {
				t.Fatalf("with a lag of %d, the addition gave %v and the spread %v; want one refusal", lag, addErr, spreadErr)
			}
		}
		awaitStatus(t, c.Leader().URL+"/objects/"+objectsOf(t, "secret")[0].String(), http.StatusNotFound)
	})
}

func TestTheStageOfAnInterruptedWhenSpreadIsNoEmbargo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "when-spread-0123456789abcdef", files{"pkg": "release"})
		c.Publish(files{"pkg": "release"})
	})
}
