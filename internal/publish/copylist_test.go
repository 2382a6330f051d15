package publish

import (
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

func TestParseCopy(t *testing.T) {
	for text, want := range map[string]control.Copy{
		"a=b":        {Source: "p/a", Dest: "p/b"},
		"/a/=./b/":   {Source: "a", Dest: "p/b", Folder: true, Into: true},
		"a=1\tb=2":   {Source: "p/a=1", Dest: "p/b=2"},
		"a=.":        {Source: "p/a", Dest: "p", Into: true},
		"a=b=c":      {},
		"a\tb\tc":    {},
		"a b":        {},
		"a=":         {},
		"a=b ":       {},
		"/=b":        {},
		"a=../other": {},
	} {
		got, err := ParseCopy("p", text)
		if refused := want == (control.Copy{}); refused != (err != nil) || (!refused && got != want) {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func FuzzParseCopy(f *testing.F) {
	f.Add("a=/b/")
	f.Fuzz(func(t *testing.T, text string) {
		c, err := ParseCopy("p", text)
		if err == nil && (manifest.CheckPath(c.Source) != nil || (c.Dest != "" && manifest.CheckPath(c.Dest) != nil)) {
			t.Errorf("%q gave %+v", text, c)
		}
	})
}
