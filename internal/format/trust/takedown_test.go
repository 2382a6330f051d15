package trust

import "testing"

func TestAnOrderCoversThePatchesThatTheOriginCouldNotSearch(t *testing.T) {
	orders := Takedowns{Orders: []Order{{Versions: []uint64{5, 8}}}}
	for version, want := range map[uint64]bool{3: true, 5: true, 6: true, 8: true, 9: false} {
		if orders.CoversPatch(version) != want {
			t.Errorf("covering the patch to version %d should be %v", version, want)
		}
	}
}
