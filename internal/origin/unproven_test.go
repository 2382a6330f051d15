package origin_test

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestADryRunReadsNoEmbargoedFileByItsHash(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		narrow := c.Client(c.Grant(credential.Publisher, "narrow", "contrib"))
		c.Publish(files{"contrib/Release": releaseOf("2024")})
		stageFiles(t, c.Client(c.AdminKey), "s", files{"security/Release": releaseOf("2018")})
		_, changes, err := change{Files: files{"contrib/Release": releaseOf("2018")}}.Build()
		check(t, err)
		check(t, errorOf(narrow.Publish(t.Context(), request{ID: begin(t, narrow), Overwrite: true, DryRun: true}, testcluster.Sequence(changes))))
	})
}

func TestAWaitForAnEmbargoedObjectLastsAsForAnAbsentOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		stageFiles(t, c.Client(c.AdminKey), "s", files{"fix": "secret"})
		const wait = 2 * time.Second
		began := time.Now()
		check(t, c.Nodes[0].Reader().Objects(t.Context(), objectsOf(t, "secret"), wait, func(object.Record) error { return nil }))
		if took := time.Since(began); took < wait {
			t.Errorf("it was answered after %v", took)
		}
	})
}

func TestAUsedIDTellsNothingOfStagedPaths(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		narrow := c.Client(c.Grant(credential.Publisher, "narrow", "contrib"))
		stageFiles(t, c.Client(c.AdminKey), "s", files{"security/fix": "secret"})
		used := request{Stage: "s", Name: "job"}
		testrepo.Must(change{Request: used, Files: files{"contrib/a": "a"}}.Send(t.Context(), narrow))
		for _, guess := range []string{"security/fix", "security/other"} {
			wantError(t, errorOf(change{Request: used, Files: files{guess: "a"}}.Send(t.Context(), narrow)), fail.ErrUsage)
		}
	})
}
