package origin_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func TestARevocationCutsASlowReadOfAStage(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		reader, content := c.Client(c.Grant(credential.Publisher, "reader")), noise(1, 16<<20)
		at := stageFiles(t, reader, "s", files{"iso": content})
		revoke := sync.OnceFunc(func() {
			check(t, c.Admin.Revoke(t.Context(), "reader"))
			time.Sleep(2 * time.Second)
		})
		wantError(t, reader.StagedObjects(t.Context(), control.Stage{StageRevision: at}, objectsOf(t, content), func(object.Object) error {
			revoke()
			return nil
		}), control.ErrDenied)
	})
}

func TestACopyOutsideTheGrantIsDeniedBeforeItsSourceIsRead(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		intent := copying(0, control.Copy{Source: "absent", Dest: "pool/f"})
		wantError(t, errorOf(change{Request: request{Intent: intent}}.Send(t.Context(), c.Client(c.Grant(credential.Publisher, "narrow", "contrib")))), control.ErrDenied)
	})
}

func TestARefusalFitsInALogEntry(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		base := c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		for name, want := range map[string]error{"absent": fail.ErrNotFound, "f": fail.ErrConflict} {
			intent := &control.Intent{Depends: []control.Path{control.Path(strings.Repeat("./", 5<<19) + name)}}
			_, err := change{Request: request{Base: base, Intent: intent}, Files: files{"g": "new"}}.Send(t.Context(), c.Client(c.AdminKey))
			if !errors.Is(err, want) {
				t.Errorf("%s: %.200v", name, err)
			}
		}
	})
}

func TestABuilderCannotFillAStageWithFolders(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		builder := c.Client(c.Grant(credential.Publisher, "builder"))
		stageFiles(t, builder, "s", files{strings.Repeat("folder/", 200) + "f": "deep"})
		wantRefusal(t, errorOf(change{Request: request{Stage: "s"}, Files: files{strings.Repeat("d/", 2000) + "f": "deeper"}}.Send(t.Context(), builder)), "too many folders deep")
	})
}

func TestARegistrarHasOneCommandInTheLogAtATime(t *testing.T) {
	acrossRegions(t, func(t *testing.T, c *cluster) {
		registrar := c.Client(c.Grant(credential.Registrar, "registrar"))
		const grants = 30
		began := time.Now()
		var all sync.WaitGroup
		for i := range grants {
			all.Go(func() {
				name := fmt.Sprint("m", i)
				if _, err := control.AddGrant.Do(t.Context(), registrar, control.Grant{Name: name, Role: credential.Mirror, Key: object.Sum([]byte(name)).String()}); err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		if took := time.Since(began); took < grants*roundTrip/2 {
			t.Errorf("they took only %v, so they went side by side", took)
		}
	})
}
