package store

import (
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestAWalkLeavesAnotherItsFoldersAndFinishesWhatThatLeaves(t *testing.T) {
	t.Parallel()
	options, shared, fix := onePack(), noise(1, 3000), noise(2, 3000)
	options.TakesUploads = true
	s := open(t, options)
	defer kill(s)
	first, second := build(t, files{"pool/a": shared}), build(t, files{"pool/a": shared, "z": fix})
	check(t, putAll(s, first))
	slow := &walk{done: make(chan struct{})} // has listed its folders, and marked nothing
	s.walks = append(s.walks, slow)
	s.listFolders(slow, first.id)

	publish(t, s, 2, second)
	if !s.IsPublic(object.Sum(fix)) || !s.IsPublic(second.id) {
		t.Error("the new version's own objects are private")
	}
	if found, _ := s.index.Get(object.Sum(shared)); !found.Private {
		t.Error("two walks go through one folder")
	}

	s.markTrees(slow, nil) // it ends there, as if its tree had expired
	for _, o := range second.objects {
		if !s.IsPublic(o.ID) {
			t.Errorf("object %s is private", o.ID)
		}
	}
	audit(t, s)
	for id := range s.folders.Range {
		t.Errorf("folder %s is still listed", id)
	}
}
