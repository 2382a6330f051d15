package indexfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAFileOfUnknownFormatNamesNothingByChance(t *testing.T) {
	paths := map[string]bool{"d/6": true, "d/pkg-1": true, "other": true}
	for content, want := range map[string]string{"a pkg-1 b": "d/pkg-1", "a 6 other": "", "\xff\xfe pkg-1": ""} {
		if got := Search("d/file", strings.NewReader(content), paths); got != want {
			t.Errorf("%q: got %q", content, got)
		}
	}
}

func TestMentionsMissNothingThatASearchFinds(t *testing.T) {
	paths := map[string]bool{"d/pool/x": true}
	for content, want := range map[string]bool{"pool/x": true, "./pool//x/": true, "pool/x/y/..": true, "pool/y": false} {
		var m Mentions
		m.Add(strings.NewReader(content))
		if found := Search("d/file", strings.NewReader(content), paths) != ""; found != want || m.MayName(paths) != want {
			t.Errorf("%q: found is %v, and MayName is %v", content, found, m.MayName(paths))
		}
	}
	var m Mentions
	if m.Add(iotest.ErrReader(io.ErrUnexpectedEOF)); !m.MayName(paths) {
		t.Error("a text that couldn't be read is taken to name nothing")
	}
}
