package mirror

import (
	"fmt"
	"strings"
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

func TestOnlyTimeSpentInVainLengthensTheWaitAfterAShortage(t *testing.T) {
	t.Parallel()
	// The mirror spends 80 s or more on a large file, and about 10 s on the tag that then doesn't fit.
	for _, large := range []string{"another tag", "a new version"} {
		t.Run(large, func(t *testing.T) {
			t.Parallel()
			testcluster.Simulate(t, testcluster.Options{Retention: time.Minute}, func(t *testing.T, origin *testcluster.Cluster) {
				f := &flotilla{Cluster: origin, t: t, repo: origin.RepoFile}
				tagged, admin := noise(1, 12e6), f.Client(f.AdminKey)
				publishLarge := func() uint64 { return f.Publish(map[string]string{"iso": string(noise(2, 8e6))}) }
				must(admin.Tag(t.Context(), control.Tagging{Name: "old", Version: f.Publish(map[string]string{"iso": string(tagged)})}))
				if large == "another tag" {
					must(admin.Tag(t.Context(), control.Tagging{Name: "large", Version: publishLarge()}))
				}
				head := f.Publish(map[string]string{"iso": "small"})

				m := f.keyed("mirror")
				m.settings.KeepTags, m.settings.DownloadLimit = true, 100e3
				m.start(t).await(head)
				if large == "a new version" {
					time.Sleep(5 * time.Second)
					publishLarge()
					time.Sleep(time.Minute) // it shares the link with the tag's requests in flight
				}
				time.Sleep(time.Minute)
				eventually(t, "the large file", func() bool { return m.store.Kept().Count == 2 })
				m.store.SetDiskLimit(1e6)
				eventually(t, "the tag not to fit", func() bool {
					return strings.Contains(fmt.Sprint(m.health.status().Problems), "tag old: the store has reached its disk limit")
				})
				m.store.SetDiskLimit(0)
				time.Sleep(5 * time.Minute)
				m.expect("/v/old/iso", 200, tagged)
			})
		})
	}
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
