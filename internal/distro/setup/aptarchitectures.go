package setup

import (
	"context"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/read/session"
)

// leftOutField names the architectures that a suite's Release lists and the tree lacks. apt would fail on those.
const leftOutField = "Architectures-Remove"

// AptSourcesName is the name of a source's file in sources.list.d.
func AptSourcesName(source string) string { return "slipway-" + source + ".sources" }

// AptSuites returns the folder of each suite that a source's file names.
func AptSuites(source Source, file string) (folders []string) {
	text, _ := os.ReadFile(file) // a file that apt can't read names none
	for entry := range strings.SplitAfterSeq(string(text), "\n\n") {
		if ReleaseField([]byte(entry), "Enabled") == "no" {
			continue
		}
		for suite := range strings.FieldsSeq(ReleaseField([]byte(entry), "Suites")) {
			if !strings.HasSuffix(suite, "/") { // else it is a flat repository's own folder
				suite = "dists/" + suite
			}
			folders = append(folders, path.Join(source.Path, suite))
		}
	}
	return folders
}

// AdmitArchitectures makes a source's file stop leaving out those architectures that a version has, and returns them.
func AdmitArchitectures(ctx context.Context, s *session.Session, source Source, file string) (admitted []string, _ error) {
	text, _ := os.ReadFile(file) // a file that apt can't read leaves nothing out
	if !strings.Contains(string(text), marker) {
		return nil, nil
	}
	entries := strings.SplitAfter(string(text), "\n\n")
	for i, entry := range entries {
		words := func(field string) []string { return strings.Fields(ReleaseField([]byte(entry), field)) }
		leftOut := words(leftOutField)
		layout := suiteLayout{tree{s}.hasAny, path.Join(source.Path, "dists", ReleaseField([]byte(entry), "Suites"))}
		missing, err := layout.missing(ctx, words("Components"), leftOut)
		if err != nil {
			return nil, err
		}
		entries[i] = strings.Replace(entry, leftOutLine(leftOut), leftOutLine(missing), 1)
		if entries[i] != entry {
			admitted = append(admitted, slices.DeleteFunc(leftOut, func(name string) bool { return slices.Contains(missing, name) })...)
		}
	}
	if len(admitted) == 0 {
		return nil, nil
	}
	if err := durable.WriteFile(file, []byte(strings.Join(entries, "")), 0o644); err != nil {
		return nil, fmt.Errorf(`the repository now has %s; run "slipway setup apt" again to get that: %w`, strings.Join(admitted, ", "), err)
	}
	return admitted, nil
}

func leftOutLine(architectures []string) string {
	if len(architectures) == 0 {
		return ""
	}
	return leftOutField + ": " + strings.Join(architectures, " ") + "\n"
}
