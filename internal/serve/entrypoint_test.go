package serve

import "testing"

func TestEveryFormOfAnIndexIsAnEntryPoint(t *testing.T) {
	for path, want := range map[string]bool{
		"noarch/repodata.json": true, "noarch/repodata.json.zst": true, "noarch/repodata_shards.msgpack.zst": true,
		"x86_64/APKINDEX.tar.gz": true, "noarch/demo-1-0.tar.bz2": false,
	} {
		if got := isEntryPoint(path); got != want {
			t.Errorf("%s: got %v", path, got)
		}
	}
}
