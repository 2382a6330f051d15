package main

import (
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
)

// recordFlags are those of "log --all".
type recordFlags struct {
	all       bool
	path      string
	publisher string
}

func addRecordFlags(cmd *cobra.Command) *recordFlags {
	f := new(recordFlags)
	cmd.Flags().BoolVar(&f.all, "all", false, "read the origin's audit log of publishes and admin commands (needs admin.key or an auditor's)")
	cmd.Flags().StringVar(&f.path, "path", "", "with --all: only what touched this file or `folder`")
	cmd.Flags().StringVar(&f.publisher, "publisher", "", "with --all: only the events of the key with this `name`, and its grants")
	refuseRepeats(cmd, "path", "publisher")
	return f
}

// actRow is an act with its text as it was given, where the protocol escapes it.
type actRow struct {
	control.Act
	Message string   `json:"message,omitempty"`
	Paths   []string `json:"paths,omitempty"`
}

func (f *recordFlags) show(cmd *cobra.Command, a *admin.Admin, limit uint) error {
	query := control.RecordQuery{Path: control.Path(path.Clean("/" + f.path)[1:]), Name: f.publisher}
	return list(cmd, false, func(l *lister) error {
		shown := uint(0)
		for act, err := range a.Record(cmd.Context(), query) {
			if err != nil {
				return err
			}
			row := actRow{Act: act, Message: string(act.Message)}
			for _, path := range act.Paths {
				row.Paths = append(row.Paths, string(path))
			}
			err = l.row(func() any { return row }, func() string { return describeAct(l, row) })
			shown++
			if err != nil {
				return err
			}
			if shown == limit {
				return nil
			}
		}
		return nil
	})
}

func describeAct(l *lister, act actRow) string {
	const pathsInLine = 3
	when := "unknown" // release 0.3.0 put no time on admin acts
	if !act.Time.IsZero() {
		when = act.Time.UTC().Format(time.RFC3339)
	}
	words := []string{when, l.quote(act.By), string(act.Action)}
	if act.Version > 0 {
		words = append(words, fmt.Sprint("version ", act.Version))
	}
	if act.Subject != "" {
		words = append(words, l.quote(act.Subject))
	}
	for _, path := range act.Paths[:min(len(act.Paths), pathsInLine)] {
		words = append(words, l.quote(path))
	}
	if act.PathCount > pathsInLine {
		words = append(words, fmt.Sprintf("(and %d more)", act.PathCount-pathsInLine))
	}
	if act.PathsUnknown {
		words = append(words, "(paths unknown)")
	}
	if act.Message != "" {
		words = append(words, fmt.Sprintf("%q", act.Message))
	}
	return strings.Join(words, "  ")
}
