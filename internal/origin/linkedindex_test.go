package origin_test

import (
	"testing"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testcluster"
)

func TestAnIndexBehindAnUnchangedSymlinkKeepsItsDate(t *testing.T) {
	const monday, tuesday = "Date: Mon, 01 Jan 2024 10:00:00 UTC\n", "Date: Tue, 02 Jan 2024 10:00:00 UTC\n"
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client, force := c.Client(c.AdminKey), control.Request{Overwrite: true}
		link := func(path, target string) error {
			request := force
			request.ID = begin(t, client)
			_, err := client.Publish(t.Context(), request, testcluster.Sequence([]manifest.Change{{Path: path, New: manifest.Entry{Kind: manifest.Symlink, Target: target}}}))
			return err
		}
		c.Publish(files{"signed/new": tuesday, "signed/old": monday, "letter": tuesday})
		check(t, link("current", "signed/new"))
		check(t, link("dists/stable/InRelease", "../../current"))

		edit := change{Request: force, Files: files{"signed/new": monday}}
		_, err := edit.Send(t.Context(), client)
		wantRefusal(t, err, "dists/stable/InRelease")
		wantRefusal(t, link("current", "signed/old"), "dists/stable/InRelease")

		c.Publish(files{"letter": monday}) // which no index leads to
		edit.AllowOlderIndex = true
		_, err = edit.Send(t.Context(), client)
		check(t, err)
	})
}
