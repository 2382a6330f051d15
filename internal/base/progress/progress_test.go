package progress

import (
	"os"
	"path/filepath"
	"testing"
)

func TestFit(t *testing.T) {
	for _, c := range []struct {
		text  string
		width int
		want  string
	}{
		{"12 files", 80, "12 files"},
		{"12 files", 0, "12 files"},
		{"größer als", 6, "größe"},
		{"a\x1b[2Jb\nc", 80, "a?[2Jb?c"},
	} {
		if got := fit(c.text, c.width); got != c.want {
			t.Errorf("fit(%q, %d) = %q, want %q", c.text, c.width, got, c.want)
		}
	}
}

func TestNothingIsDrawnIntoAFile(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	Show(log, func() string { return "working" })()
	if data, _ := os.ReadFile(log.Name()); len(data) > 0 {
		t.Errorf("drew %q", data)
	}
}
