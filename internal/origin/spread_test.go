package origin_test

import (
	"net/http"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestASpreadDisclosesOnlyWhatWouldLand(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, n := c.Client(c.AdminKey), c.Nodes[0]
		c.Publish(files{"first": "version"})
		replace := func(path string) control.StageRevision {
			stageFiles(t, client, "s", files{path: "mistake in " + path})
			return *testrepo.Must(change{Request: request{Stage: "s", Overwrite: true}, Files: files{path: "mended " + path}}.Send(t.Context(), client)).Staged
		}
		early, late := replace("a"), replace("b")
		testrepo.Must(landStage(t, client, early))
		testrepo.Must(control.SpreadStage.Do(t.Context(), client, late))
		stageFiles(t, client, "s", files{"c": "added"})
		for _, content := range []string{"mended b", "added"} {
			awaitStatus(t, n.URL+"/objects/"+objectsOf(t, content)[0].String(), http.StatusOK)
		}
		wantPrivate(t, n, append(objectsOf(t, "mistake in a"), objectsOf(t, "mistake in b")...)...)
	})
}

func TestASpreadDisclosesNothingOutsideItsSpreadersGrant(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, client, narrow := t.Context(), c.Client(c.AdminKey), c.Client(c.Grant(credential.Publisher, "narrow", "contrib"))
		c.Publish(files{"first": "version"})
		at := stageFiles(t, narrow, "s", files{"contrib/a": "a"})
		testrepo.Must(control.SpreadStage.Do(ctx, narrow, at))
		at = stageFiles(t, client, "s", files{"contrib/b": "b"})
		release := change{Request: request{Stage: "s"}, Files: files{"release/iso": "secret"}}
		wantRefusal(t, errorOf(release.Send(ctx, client)), "would be public at once")
		wantPrivate(t, c.Nodes[0], objectsOf(t, "secret")...)
		testrepo.Must(control.SpreadStage.Do(ctx, client, at))
		check(t, errorOf(release.Send(ctx, client)))
	})
}
