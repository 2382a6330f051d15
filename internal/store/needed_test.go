package store

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/trust"
)

func TestNothingIsWithheldWhileAVersionLacksANode(t *testing.T) {
	t.Parallel()
	options, tr := onePack(), build(t, files{"kept": noise(2, 3000)})
	options.TakesUploads = true
	s := openWithNodesApart(t, options, tr)
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, noise(1, 3000))}), s.Erase(ctx), s.Close()))
	check(t, errors.Join(options.FS.Remove("/data/store/index/checkpoint"), options.FS.Remove("/data/store/packs/"+pack.Name(2))))

	s = open(t, options)
	defer kill(s)
	if kept := tr.objects[0].ID; !s.Holds(kept) || s.MayBeWithdrawn(kept) {
		t.Error("the file beneath it is not given")
	}
}

// The publish copied the file, and had been pinned when the order came.
func TestKnownTheChunksThatAnOvertakenPublishPinsAreWithheld(t *testing.T) {
	t.Parallel()
	options, file := onePack(), noise(7, 300_000)
	options.TakesUploads = true
	s, tr := open(t, options), build(t, files{"file": file})
	defer kill(s)
	publish(t, s, 1, tr)
	check(t, s.AddRefs(entryRef("publish", putLater(t, s, "copy", file))))
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, file)}), s.Erase(ctx)))
	var fault error
	if chunk := tr.objects[0].ID; s.Holds(chunk) && !s.MayBeWithdrawn(chunk) {
		fault = errors.New("its first chunk would be given by hash")
	}
	testbug.Known(t, "062-taken-down-bytes-by-hash", fault)
}
