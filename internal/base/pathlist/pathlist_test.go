package pathlist

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

func collect(list string, nul bool) (paths []string, _ error) {
	for p, err := range Read(context.Background(), "-", iotest.OneByteReader(strings.NewReader(list)), nul) {
		if err != nil {
			return nil, err
		}
		paths = append(paths, p)
	}
	return paths, nil
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, list := range []string{
		"a/b\nc d\n",
		"a/b\nc d",
		"a/b\r\nc d\r\n",
		"a/b\rc d\r",
		"\xef\xbb\xbfa/b\nc d\n",
		"\n./a//b/\n \t\nc d\n\n",
		"\xff\xfea\x00/\x00b\x00\r\x00\n\x00c\x00 \x00d\x00",
	} {
		if got, err := collect(list, false); err != nil || !slices.Equal(got, []string{"a/b", "c d"}) {
			t.Errorf("%q read as %q, %v", list, got, err)
		}
	}
}

func TestAnyNameSurvives(t *testing.T) {
	want := []string{"\xff\xfe", "two\nlines\r", " ", "..."}
	if got, err := collect(strings.Join(want, "\x00")+"\x00", true); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	if got, err := collect("caf\xe9\n", false); err != nil || !slices.Equal(got, []string{"caf\xe9"}) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for _, c := range []struct {
		list string
		nul  bool
		want string
	}{
		{"a\r\n../b\r\n", false, `line 2: "../b" leaves the tree`},
		{"a/../b\n", false, "leaves the tree"},
		{"/etc/passwd\n", false, "leaves the tree"},
		{"a\x00b\x00", false, "give -0"},
		{"a\nb\n", true, "leave out -0"},
		{strings.Repeat("x", 256), false, "255"},
		{strings.Repeat("x", 1<<17), true, "too long"},
	} {
		if _, err := collect(c.list, c.nul); !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.20q: got %v, want %q", c.list, err, c.want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("./a\r\nb/../c\n", false)
	f.Add("a\x00.\x00", true)
	f.Fuzz(func(t *testing.T, list string, nul bool) {
		paths, _ := collect(list, nul)
		for _, p := range paths {
			if err := manifest.CheckPath(p); p != "" && err != nil {
				t.Fatal(err)
			}
		}
	})
}
