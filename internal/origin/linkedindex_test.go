package origin_test

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

const (
	datedMonday  = "Date: Mon, 01 Jan 2024 10:00:00 UTC\n"
	datedTuesday = "Date: Tue, 02 Jan 2024 10:00:00 UTC\n"
	indexSums    = "Suite: stable\nSHA256:\n"
)

func publishSymlink(t *testing.T, c *cluster, path, target string) error {
	client := c.Client(c.AdminKey)
	request := control.Request{ID: begin(t, client), Overwrite: true}
	_, err := client.Publish(t.Context(), request, testcluster.Sequence([]manifest.Change{{Path: path, New: manifest.Entry{Kind: manifest.Symlink, Target: target}}}))
	return err
}

func TestAnIndexBehindAnUnchangedSymlinkKeepsItsDate(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		c.Publish(files{"signed/new": datedTuesday, "signed/old": datedMonday, "letter": datedTuesday})
		check(t, publishSymlink(t, c, "current", "signed/new"))
		check(t, publishSymlink(t, c, "dists/stable/InRelease", "../../current"))

		edit := change{Request: control.Request{Overwrite: true}, Files: files{"signed/new": datedMonday}}
		_, err := edit.Send(t.Context(), client)
		wantRefusal(t, err, "dists/stable/InRelease")
		wantRefusal(t, publishSymlink(t, c, "current", "signed/old"), "dists/stable/InRelease")

		c.Publish(files{"letter": datedMonday}) // which no index leads to
		edit.AllowOlderIndex = true
		_, err = edit.Send(t.Context(), client)
		check(t, err)
	})
}

func TestAFileThatReadsAsAnIndexKeepsItsDate(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		client := c.Client(c.AdminKey)
		const changesFile = "Distribution: stable\nChecksums-Sha256:\n"
		c.Publish(files{"signed/new": datedTuesday + indexSums, "signed/old": datedMonday + indexSums, "letter": datedTuesday, "a.changes": datedTuesday + changesFile})
		check(t, publishSymlink(t, c, "current", "signed/new"))
		check(t, publishSymlink(t, c, "dists/stable/InRelease", "../../current"))

		edit := change{Request: control.Request{Overwrite: true}, Files: files{"signed/new": datedMonday + indexSums}}
		_, err := edit.Send(t.Context(), client)
		wantRefusal(t, err, `"dists/stable/InRelease" would go back`)
		wantRefusal(t, publishSymlink(t, c, "current", "signed/old"), `"dists/stable/InRelease" would go back`)

		c.Publish(files{"letter": datedMonday, "a.changes": datedMonday + changesFile}) // which are no indexes
		edit.AllowOlderIndex = true
		_, err = edit.Send(t.Context(), client)
		check(t, err)
	})
}

// relinkToOlder makes two snapshots, each with an index and a symlink to it, and moves
// "stable" from a folder of the newer one to that of the older.
func relinkToOlder(t *testing.T, c *cluster, index, link, target, folder string) error {
	for snapshot, text := range map[string]string{"1": datedMonday, "2": datedTuesday} {
		c.Publish(files{path.Join(snapshot, index): text})
		check(t, publishSymlink(t, c, path.Join(snapshot, link), target))
	}
	check(t, publishSymlink(t, c, "stable", path.Join("1", folder)))
	check(t, publishSymlink(t, c, "stable", path.Join("2", folder)))
	return publishSymlink(t, c, "stable", path.Join("1", folder))
}

func TestSymlinksSpelledAlikeInARelinkedFolderAreFollowed(t *testing.T) {
	for name, test := range map[string]struct{ index, link, target, folder, want string }{
		"beside it":          {"idx", "Release", "idx", "", "stable/Release"},
		"further down":       {"d/idx", "d/InRelease", "idx", "", "stable/d/InRelease"},
		"outside the folder": {"idx", "pub/Release", "../idx", "pub", "stable/Release"},
		"down and outside":   {"idx", "pub/d/Release", "../../idx", "pub", "stable/d/Release"},
		"to a folder":        {"dists/d/Release", "pub/dists", "../dists", "pub", "stable/dists/d/Release"},
		"to the parent":      {"Release", "pub/up", "..", "pub", "stable/up/Release"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				wantRefusal(t, relinkToOlder(t, c, test.index, test.link, test.target, test.folder), test.want)
			})
		})
	}
}

func TestASymlinkThatLeadsOutFromAWideFolderIsFollowed(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		crowd := files{}
		for i := range 1000 {
			crowd[fmt.Sprint("1/pub/", i)] = ""
			crowd[fmt.Sprint("2/pub/", i)] = ""
		}
		c.Publish(crowd)
		wantRefusal(t, relinkToOlder(t, c, "idx", "pub/d/Release", "../../idx", "pub"), "stable/d/Release")
	})
}

func TestAnIndexThatWasPulledKeepsItsDate(t *testing.T) {
	for name, pull := range map[string]func(*testing.T, *cluster){
		"deleted": func(t *testing.T, c *cluster) { deletePath(t, c, "Release") },
		"taken down": func(t *testing.T, c *cluster) {
			check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				c.Publish(files{"Release": datedMonday, "other": "1"})
				c.Publish(files{"Release": datedTuesday})
				pull(t, c)
				c.Publish(files{"other": "2"})
				back := change{Request: control.Request{Overwrite: true}, Files: files{"Release": datedMonday}}
				wantRefusal(t, errorOf(back.Send(t.Context(), c.Client(c.AdminKey))), "would go back")
				c.Publish(files{"Release": datedTuesday + indexSums, "new/Release": datedMonday})
			})
		})
	}
}

func TestAnIndexThatComesBackBehindANewSymlinkKeepsItsDate(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"old/Release": datedMonday, "new/Release": datedTuesday})
		check(t, publishSymlink(t, c, "stable", "new"))
		deletePath(t, c, "stable")
		wantRefusal(t, publishSymlink(t, c, "stable", "old"), `"stable/Release" would go back`)
	})
}

func TestAnIndexThatComesBackBehindAnOldSymlinkKeepsItsDate(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"current": datedTuesday + indexSums})
		check(t, publishSymlink(t, c, "Release", "current"))
		deletePath(t, c, "current")
		older := change{Request: control.Request{Overwrite: true}, Files: files{"current": datedMonday + indexSums}}
		wantRefusal(t, errorOf(older.Send(t.Context(), c.Client(c.AdminKey))), "would go back")
	})
}

func TestAnOlderInReleaseReplacesNoRelease(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"Release": datedTuesday})
		older := change{Request: control.Request{Overwrite: true}, Files: files{"InRelease": datedMonday}}
		wantRefusal(t, errorOf(older.Send(t.Context(), c.Client(c.AdminKey))), "would go back")
	})
}

func deletePath(t *testing.T, c *cluster, path string) {
	client := c.Client(c.AdminKey)
	request := control.Request{ID: begin(t, client), Overwrite: true}
	check(t, errorOf(client.Publish(t.Context(), request, testcluster.Sequence([]manifest.Change{{Path: path}}))))
}

func TestNoIndexFromBeforeAnErasedOneReplacesIt(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		snapshot := change{Request: control.Request{Overwrite: true}, Files: signedNow()}
		time.Sleep(time.Second)
		c.Publish(signedNow())
		check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		time.Sleep(time.Second)
		wantRefusal(t, errorOf(snapshot.Send(t.Context(), c.Client(c.AdminKey))), "would go back")
		c.Publish(signedNow())
	})
}

func TestAFreshIndexReplacesAnErasedOneWhoseStampIsAhead(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		for i := range 10 {
			c.Publish(files{"hot": fmt.Sprint(i)})
		}
		c.Publish(signedNow())
		check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		time.Sleep(time.Second)
		_, err := change{Request: control.Request{Overwrite: true}, Files: files{"Release": "Date: Fri, 01 Jan 1999 10:00:00 UTC\n"}}.Send(t.Context(), c.Client(c.AdminKey))
		wantRefusal(t, err, "would go back")
		c.Publish(signedNow())
	})
}

func TestARecentIndexReplacesNoErasedOneWhoseStampIsAhead(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		snapshot := change{Request: control.Request{Overwrite: true}, Files: signedNow()}
		time.Sleep(time.Second)
		for i := range 10 {
			c.Publish(files{"hot": fmt.Sprint(i)})
		}
		c.Publish(signedNow())
		check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		wantRefusal(t, errorOf(snapshot.Send(t.Context(), c.Client(c.AdminKey))), "would go back")
	})
}

func signedNow() files {
	return files{"Release": "Date: " + time.Now().UTC().Format(time.RFC1123) + "\n"}
}

func TestANewerIndexThatWasSignedEarlyReplacesAnErasedOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		bad := signedNow()
		time.Sleep(time.Second)
		newer := change{Request: control.Request{Overwrite: true}, Files: signedNow()}
		time.Sleep(time.Second)
		c.Publish(bad)
		check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		time.Sleep(time.Second)
		check(t, errorOf(newer.Send(t.Context(), c.Client(c.AdminKey))))
	})
}

func TestAnIndexThatWasPulledKeepsItsDateOnceItHasExpired(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"Release": datedTuesday, "other": "1"})
		deletePath(t, c, "Release")
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"Release": datedMonday}), "would go back")
		time.Sleep(time.Minute)
		wantRefusal(t, overwrite(t, c.Client(c.AdminKey), files{"Release": datedMonday}), "would go back")
	})
}

func TestAnIndexThatWasSignedWhileTheStampWasAheadReplacesAnErasedOne(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		for i := range byte(10) {
			c.Publish(files{"hot": noise(i, 10)})
		}
		c.Publish(signedNow())
		check(t, errorOf(c.Admin.TakeDown(t.Context(), control.Takedown{Path: "Release", Reason: "bad"})))
		time.Sleep(time.Second)
		fresh := signedNow()
		time.Sleep(time.Minute)
		check(t, overwrite(t, c.Client(c.AdminKey), fresh))
	})
}
