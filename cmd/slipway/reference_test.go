package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

var update = flag.Bool("update", false, "write docs/reference/commands.md")

const howToUpdate = "go test ./cmd/slipway -run TestTheCommandReference -update"

func TestTheCommandReferenceIsTheProgramsHelp(t *testing.T) {
	const path = "../../docs/reference/commands.md"
	var page strings.Builder
	fmt.Fprintf(&page, "# Commands and flags\n\nThis is what `--help` prints. The flags of `slipway` itself apply to every command. To generate the page, run `%s`.\n", howToUpdate)
	writeHelp(&page, newRoot())
	if *update {
		testrepo.Must(path, os.WriteFile(path, []byte(page.String()), 0o644))
	}
	if string(testrepo.Must(os.ReadFile(path))) != page.String() {
		t.Errorf("%s is out of date: run %s", path, howToUpdate)
	}
}

// writeHelp writes the help of a command, and then of each command beneath it.
func writeHelp(page *strings.Builder, cmd *cobra.Command) {
	parts := []string{cmd.UseLine(), cmp.Or(cmd.Long, cmd.Short), cmd.Example, cmd.LocalFlags().FlagUsages()}
	fmt.Fprintf(page, "\n## %s\n\n```text", cmd.CommandPath())
	for _, part := range parts {
		if part != "" {
			fmt.Fprintf(page, "\n%s\n", strings.TrimRight(part, "\n"))
		}
	}
	page.WriteString("```\n")
	for _, sub := range cmd.Commands() {
		if !sub.Hidden {
			writeHelp(page, sub)
		}
	}
}
