package config

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "c.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func savedRepo(t *testing.T) (Repo, string) {
	secret, public, _ := trust.GenerateKey("root")
	_, online, _ := trust.GenerateKey("online")
	list := must(must(trust.NewSigner(secret)).SignKeyList(trust.FirstKeyList("caf\u00e9", online)))
	repo := Repo{
		Name: "caf\u00e9", Origins: []string{"a.example:7000", "[::1]:7002"}, RootKey: public, KeyList: string(list), Authority: "one\ntwo\n",
		PublicURLs: []string{"https://a.example/pub"}, Mirrors: []string{"https://m.example", "http://n.example:8080"},
	}
	path := write(t, "")
	if err := repo.Save(path); err != nil {
		t.Fatal(err)
	}
	return repo, string(must(os.ReadFile(path)))
}

func TestRepoReadsHoweverSaved(t *testing.T) {
	want, text := savedRepo(t)
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	for name, saved := range map[string]string{
		"clean":    text,
		"BOM":      "\ufeff" + text,
		"CRLF":     windows,
		"UTF-16LE": must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)),
		"UTF-16BE": must(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text)),
	} {
		if got, err := LoadRepo(write(t, saved)); err != nil || !cmp.Equal(got, want) {
			t.Errorf("%s: %v %s", name, err, cmp.Diff(want, got))
		}
	}
}

func TestBadRepoIsExplained(t *testing.T) {
	_, text := savedRepo(t)
	for want, saved := range map[string]string{
		"has format 2":       strings.Replace(text, "format = 1", "format = 2\nnovel = 1", 1),
		"is not a repo.toml": "",
		"non-breaking space": strings.Replace(text, "format = 1", "format =\u00a01", 1),
		"HOST:PORT":          strings.Replace(text, "a.example:7000", "http://a.example", 1),
		"65534":              strings.Replace(text, ":7000", ":65535", 1),
		"invalid signature":  strings.Replace(text, " 1 1000000000", " 2 1000000000", 1),
	} {
		if _, err := LoadRepo(write(t, saved)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestMistakesAreNamedByLine(t *testing.T) {
	for text, want := range map[string]string{
		"name = 'x'\n\ntitle = 'y'":    `c.toml:3: unknown setting "title"`,
		"\nname = 5":                   "c.toml:2: ",
		"\nname = /srv":                "c.toml:2: ",
		"name = 'x'\nname = 'y'":       "c.toml:2: ",
		"\nlimit = '10 furlongs'":      `c.toml:2: "10 furlongs" is not a rate`,
		"\nlimit = 10":                 `c.toml:2: "10" is not a rate`,
		"n\x00a\x00":                   "save it as UTF-8",
		strings.Repeat("#", MaxSize+1): "too large",
	} {
		var v struct {
			Name  string
			Limit units.Rate
		}
		if err := Decode(write(t, text), &v); !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", text, err, want)
		}
	}
}

func TestTextKeepsAnyBytes(t *testing.T) {
	for text, want := range map[string]string{"": "", "a": "a", "caf\xe9\x00\xff": "caf\xe9\x00\xff", "\ufeffcaf\xe9": "caf\xe9"} {
		if got := string(must(io.ReadAll(Text(strings.NewReader(text))))); got != want {
			t.Errorf("%q read as %q", text, got)
		}
	}
}

func TestControlAddr(t *testing.T) {
	if got := ControlAddr("[::1]:7000"); got != "[::1]:7001" {
		t.Error(got)
	}
}
