package e2e

import (
	"testing"
	"time"

	"github.com/harborline/slipway/client"
)

func TestWhatDownloadHasFinishedOutlastsAPowerCut(t *testing.T) {
	need(t, "mkfs.ext4")
	s := newLoneSite(t, time.Hour)
	s.mountOrSkip("disk", smallExt4)
	s.sh("echo content >tree/a; slipway publish tree")
	c := must(client.Open(s.origin.RepoFile, client.Options{StateDir: t.TempDir()}))
	defer c.Close()
	pinned := must(c.Pin(t.Context()))
	defer pinned.Close()
	must(0, pinned.Download(s.dir+"/disk/got", "a"))
	s.sh("touch disk/other; sync disk/other; cp image cut")
	s.mountOrSkip("after", "mount -o loop cut")
	s.want("content", "cat after/got/a")
}
