package filecheck

import "testing"

func TestAnEditedTextIsReadOnlyWhereItIsNew(t *testing.T) {
	r := newHashRig(t)
	publish := func(edited int) float64 {
		file := r.store(edited)
		cost := r.cost(file)
		check(t, r.objects.Seal(t.Context(), file.Tree))
		return cost
	}
	if publish(-1); r.text.chunks.Len() > 0 {
		t.Error("a new file was cached")
	}
	publish(0)
	if cost := publish(1); cost > 0.5 {
		t.Errorf("read %v of the file after a second early edit", cost)
	}

	r.text = newTextCache(100_000)
	if cost := publish(2); cost != 1 || r.text.room < 0 {
		t.Errorf("with a small cache, read %v of the file and had %d bytes of room", cost, r.text.room)
	}
}
