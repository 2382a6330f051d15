package client_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// The linter sees only direct imports.
func TestAProgramThatReadsLinksNoServerCode(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"fleet", "bulletin", "store", "serve", "control"} {
		if slices.Contains(strings.Fields(string(out)), "github.com/harborline/slipway/internal/"+name) {
			t.Errorf("the client imports %s", name)
		}
	}
}
