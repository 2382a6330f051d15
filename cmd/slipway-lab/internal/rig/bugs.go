package rig

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// bugs are mistakes that the fault runner must catch.
var bugs = map[string][]edit{
	// The leader alone is a quorum for a commit.
	"acknowledge-early": {},
}

// Bugs lists the bugs that can be planted.
func Bugs() []string { return slices.Sorted(maps.Keys(bugs)) }

func plant(checkout, bug string) (edits []edit, _ error) {
	if bugs[bug] == nil {
		return nil, fmt.Errorf("there is no bug %q; there are %q", bug, Bugs())
	}
	checkout, err := filepath.Abs(checkout)
	for _, e := range bugs[bug] {
		edits = append(edits, edit{filepath.Join(checkout, "internal", e.file), e.old, e.new})
	}
	return edits, err
}
