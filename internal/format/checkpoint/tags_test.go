package checkpoint

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func (k keys) tagged(count int) *Checkpoint {
	return k.next(nil, func(d *Draft) {
		for i := range count {
			d.SetTag(Tag{Name: fmt.Sprint("t", i), Version: version(uint64(i + 1)), Since: 5, Until: 9})
		}
	})
}

func TestAProofShowsOneTagAndNothingElse(t *testing.T) {
	k := newKeys()
	c := k.tagged(5000)
	want, _ := c.Tag("t7")
	proof := c.ProveTag("t7")
	if got := must(OpenTag(k.chain, "t7", proof)); got != want || got.Number != 8 || len(proof) > 3000 {
		t.Errorf("a proof of %d bytes gave %+v, not %+v", len(proof), got, want)
	}
	if got, err := OpenTag(k.chain, "t8", proof); err == nil {
		t.Errorf("another name gave %+v", got)
	}
	for i := range proof {
		spoilt := slices.Clone(proof)
		spoilt[i] ^= 0x10
		if _, err := OpenTag(k.chain, "t7", spoilt); err == nil {
			t.Errorf("a change to byte %d passed", i)
		}
		if _, err := OpenTag(k.chain, "t7", proof[:i]); err == nil {
			t.Errorf("the first %d bytes passed", i)
		}
	}
	if _, err := OpenTag(k.rotated().chain, "t7", proof); !errors.Is(err, fail.ErrUnavailable) {
		t.Errorf("a retired key's proof gave %v", err)
	}
}

func TestTagsFollowTheChanges(t *testing.T) {
	k := newKeys()
	first := k.tagged(3)
	second := k.next(first, func(d *Draft) {
		d.SetTag(Tag{Name: "t1", Version: version(2), Deleted: true})
		d.SetTag(Tag{Name: "a", Version: version(3)})
	})
	copied := must(Open(k.chain, first, k.next(second, publish).Encode(first.Position().Seq)))
	if !slices.Equal(copied.Tags(), must(Open(k.chain, nil, second.Encode(0))).Tags()) {
		t.Errorf("the changes gave %+v", copied.Tags())
	}
	if !copied.Keeps(1) || copied.Keeps(2) || len(copied.TagsOf(3)) != 2 || !first.Keeps(2) {
		t.Errorf("the tags are %+v, and were %+v", copied.Tags(), first.Tags())
	}
}

func FuzzOpenTag(f *testing.F) {
	k := newKeys()
	c := k.tagged(100)
	want, _ := c.Tag("t7")
	f.Add(c.ProveTag("t7"))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if got, err := OpenTag(k.chain, "t7", proof); err == nil && got != want {
			t.Errorf("it gave %+v", got)
		}
	})
}
