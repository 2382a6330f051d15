package indexfile

import (
	"strings"
	"testing"
)

func TestAFileOfUnknownFormatNamesNothingByChance(t *testing.T) {
	paths := map[string]bool{"d/6": true, "d/pkg-1": true, "other": true}
	for content, want := range map[string]string{"a pkg-1 b": "d/pkg-1", "a 6 other": "", "\xff\xfe pkg-1": ""} {
		if got := Search("d/file", strings.NewReader(content), paths); got != want {
			t.Errorf("%q: got %q", content, got)
		}
	}
}
