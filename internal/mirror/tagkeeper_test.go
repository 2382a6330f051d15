package mirror

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestATagIsFetchedSoonAfterAPassingShortage(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Retention: time.Minute}, func(t *testing.T, origin *testcluster.Cluster) {
		f := &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}
		tagged, admin := noise(1, 15e6), f.Client(f.AdminKey)
		f.Publish(map[string]string{"iso": string(tagged)})
		must(admin.Tag(t.Context(), control.Tagging{Name: "old", Version: 1}))
		f.Publish(map[string]string{"iso": string(noise(2, 30e6))})

		m := f.keyed("mirror")
		m.settings.KeepTags, m.settings.DiskLimit = true, 40e6
		m.start(t).await(2)
		eventually(t, "the tag not to fit", func() bool { return len(m.health.status().Problems) > 0 })
		m.await(f.Publish(map[string]string{"iso": "small"}))
		time.Sleep(10 * time.Minute)
		m.expect("/v/old/iso", 200, tagged)
	})
}

func TestATagIsFetchedSoonAfterTheOriginIsBack(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 3, Retention: time.Minute}, func(t *testing.T, origin *testcluster.Cluster) {
		f := &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}
		admin := f.Client(f.AdminKey)
		f.Publish(map[string]string{"iso": "tagged"})
		must(admin.Tag(t.Context(), control.Tagging{Name: "old", Version: 1}))
		f.Publish(map[string]string{"iso": "newer"})
		m := &volunteer{settings: Config{Repo: f.repo, Data: t.TempDir()}}
		m.start(t).await(2)
		time.Sleep(5 * time.Second) // for the checkpoint
		m.stop()

		for _, n := range origin.Nodes {
			n.Stop()
		}
		m.settings.KeepTags = true
		m.start(t)
		time.Sleep(2 * time.Minute)
		for _, n := range origin.Nodes {
			n.Start()
		}
		origin.Nodes[0].AwaitVersion(2)
		time.Sleep(15 * time.Second)
		m.expect("/v/old/iso", 200, []byte("tagged"))
	})
}
