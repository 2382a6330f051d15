package rig

import (
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

// TestEditsStillApply says when the product or Go has moved from under an edit.
func TestEditsStillApply(t *testing.T) {
	const checkout = "../../../.."
	goroot, err := goTool(t.Context(), checkout, "env", "GOROOT")
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range Bugs() {
		edits, err := plant(checkout, bug)
		if err != nil {
			t.Fatal(err)
		}
		edited, err := apply(append(edits, clockEdits(strings.TrimSpace(goroot))...))
		if err != nil {
			t.Errorf("%s: %v", bug, err)
		}
		for file, text := range edited {
			if _, err := parser.ParseFile(token.NewFileSet(), file, text, 0); err != nil {
				t.Errorf("%s: %v", bug, err)
			}
		}
	}
}
