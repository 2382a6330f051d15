package standin

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachChangeRebuildsThreePackages(t *testing.T) {
	var original []byte
	for i := range 1000 {
		original = fmt.Appendf(original, "Package: p%d\nVersion: 1\nSize: 5\nSHA256: %064x\n\n", i, i)
	}
	before := strings.Split(string(original), "\n")
	for small := 1; small <= 2; small++ {
		edited, err := State{Seed: 1, Small: small}.Tree().EditPackages(original)
		after := strings.Split(string(edited), "\n")
		if err != nil || len(after) != len(before) {
			t.Fatalf("%d lines became %d: %v", len(before), len(after), err)
		}
		differing := 0
		for i := range after {
			if after[i] != before[i] {
				differing++
			}
		}
		if differing != 3*packagesPerChange {
			t.Errorf("change %d edited %d lines", small, differing)
		}
		before = after
	}
	if _, err := new(State).Tree().EditPackages([]byte("\x1f\x8b")); err == nil {
		t.Error("a compressed file was taken for text")
	}
}
