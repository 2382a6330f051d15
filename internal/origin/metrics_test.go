package origin_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestMetricsTellOfPublishesAndStages(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		ctx, full := t.Context(), c.Client(c.AdminKey)
		ended := c.Client(c.GrantWith(credential.Publisher, "ci", lasting(time.Second)))
		base := c.Publish(dozens("d"))
		c.Publish(nil)
		for _, refused := range []change{
			{Files: files{"d/1": "other"}}, {Files: files{"d/1": "other"}, Request: request{DryRun: true}}, {Delete: []string{"d"}, Request: request{Base: base}},
		} {
			wantError(t, errorOf(refused.Send(ctx, full)), nil)
		}
		time.Sleep(100 * time.Second)
		wantError(t, errorOf(ended.Begin(ctx)), nil)
		stageFiles(t, full, "embargoed", files{"f": "1"})
		time.Sleep(50 * time.Second)

		_, page := get(c.Nodes[0].URL + "/metrics")
		for _, want := range []string{
			`publishes_total{made="version"} 1`, `publishes_total{made="nothing"} 1`, `publishes_total{made="revision"} 1`,
			`refusals_total{reason="conflict"} 1`, `refusals_total{reason="mass-delete"} 1`, `refusals_total{reason="denied"} 1`, `refusals_total{reason="other"} 0`,
			`last_publish_age_seconds 15\d[.\d]*`, `oldest_staged_seconds 5\d[.\d]*`, `stages 1`, `stages_spreading 0`,
		} {
			if !regexp.MustCompile("(?m)^slipway_origin_" + want + "$").MatchString(page) {
				t.Errorf("there is no %s", want)
			}
		}
		if strings.Contains(page, "embargoed") {
			t.Error("a stage's name is public")
		}
		alerts := string(testrepo.Must(os.ReadFile("../../packaging/prometheus/alerts.yml")))
		docs := string(testrepo.Must(os.ReadFile("../../docs/reference/monitoring.md")))
		names := regexp.MustCompile(`slipway_origin_\w+`)
		for _, name := range names.FindAllString(alerts+docs, -1) {
			if !strings.Contains(page, "# TYPE "+name+" ") {
				t.Errorf("there is no metric %s", name)
			}
		}
		for _, name := range names.FindAllString(page, -1) {
			if !strings.Contains(docs, name) {
				t.Errorf("docs/reference/monitoring.md lacks %s", name)
			}
		}
	})
}
