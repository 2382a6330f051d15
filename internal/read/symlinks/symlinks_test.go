package symlinks

import "testing"

func TestASymlinkPassesItsTimeToAllThatItLeadsTo(t *testing.T) {
	for name, c := range map[string]struct {
		links Set
		want  map[string]int64
	}{
		"a folder":        {Set{"current": {"r2", 5}}, map[string]int64{"r2/a/b": 5, "r1/a": 0, "r22/a": 0}},
		"a file":          {Set{"iso/new": {"./b.iso", 5}}, map[string]int64{"iso/b.iso": 5, "iso/a.iso": 0}},
		"the latest":      {Set{"a": {"d", 5}, "b": {"d/", 7}, "c": {"d/e", 6}}, map[string]int64{"d/e/f": 7}},
		"a chain":         {Set{"a": {"b", 9}, "b": {"d", 2}}, map[string]int64{"d/f": 9}},
		"up from another": {Set{"a": {"b/../f", 2}, "b": {"d/e", 9}}, map[string]int64{"d/f": 9, "f": 0}},
		"one beneath":     {Set{"a": {"d", 9}, "d/e/l": {"../../pool/x", 2}, "dd/l": {"../y", 3}}, map[string]int64{"pool/x": 9, "pool/z": 0, "y": 3}},
		"the root":        {Set{"self": {".", 4}}, map[string]int64{"d/f": 4}},
		"nowhere":         {Set{"loop": {"loop", 4}, "out": {"../d", 4}, "absolute": {"/d", 4}}, map[string]int64{"d/f": 0}},
	} {
		times := c.links.Times()
		for path, want := range c.want {
			if got := times.At(path); got != want {
				t.Errorf("%s: %s has time %d, want %d", name, path, got, want)
			}
		}
	}
}
