package store

import "testing"

func TestVersionsThatComeDuringALongWalkShareOne(t *testing.T) {
	t.Parallel()
	options := onePack()
	options.TakesUploads = true
	s := open(t, options)
	defer kill(s)
	var trees []*tree
	for i := range 20 {
		trees = append(trees, build(t, files{"f": noise(1, 3000+i)}))
		check(t, putAll(s, trees[i]))
	}
	s.changes.Lock() // holds the walks up
	walks := 0
	for _, tr := range trees {
		s.Disclose(tr.id)
		walks = len(s.startWalk())
	}
	s.changes.Unlock()
	if walks > 4 {
		t.Errorf("%d walks for %d versions", walks, len(trees))
	}
	for i, tr := range trees {
		if !s.IsPublic(tr.objects[0].ID) {
			t.Errorf("the file of tree %d is private", i)
		}
	}
}
