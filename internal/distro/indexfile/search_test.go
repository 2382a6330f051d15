package indexfile

import (
	"io"
	"strings"
	"testing"
)

func TestAFileOfUnknownFormatNamesNothingByChance(t *testing.T) {
	var lost Lost
	lost.Add("d/6", true)
	lost.Add("d/pkg-1", true)
	for content, names := range map[string]bool{"a pkg-1 b": true, "a 6 b": false, "\xff\xfe pkg-1": false} {
		open := func(string) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(content)), nil }
		if err := lost.Check([]string{"d/file"}, open, ""); (err != nil) != names {
			t.Errorf("%q: got %v", content, err)
		}
	}
}
