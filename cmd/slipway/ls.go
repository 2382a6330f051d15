package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newLsCommand) }

func newLsCommand() *cobra.Command {
	var recursive, long, nul bool
	cmd := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List a folder of one version",
		Long: `List the names in a folder or, with -R, the paths of everything beneath it.
A name that holds a control character is quoted; -0 and --json keep any name exactly.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addReadFlags(cmd).orStage(cmd)
	cmd.Flags().BoolVarP(&recursive, "recursive", "R", false, "list everything beneath, by path from the tree's root")
	cmd.Flags().BoolVarP(&long, "long", "l", false, "add each entry's type, size and time")
	cmd.Flags().BoolVarP(&nul, "null", "0", false, "end each entry with NUL, and quote nothing")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			args = []string{"."}
		}
		paths, err := cleanArgs("PATH", args)
		if err != nil {
			return err
		}
		flags.expected = paths
		return flags.withSession(cmd, func(ctx context.Context, s *session.Session) error {
			return list(cmd, nul, func(l *lister) error {
				return eachListed(ctx, s, paths[0], recursive, func(item manifest.Item, shown string) error {
					return l.row(
						func() any { return entryRow{pathJSON{item.Path, exactBytes(item.Path)}, describe(item.Entry)} },
						func() string { return listLine(l, item.Entry, shown, long) })
				})
			})
		})
	}
	return cmd
}

// eachListed passes on what ls shows for path, with the name to show it by.
func eachListed(ctx context.Context, s *session.Session, path string, recursive bool, show func(manifest.Item, string) error) error {
	entry, err := s.Lstat(ctx, path)
	if err != nil {
		return err
	}
	if target, err := s.Resolve(ctx, path); err == nil && target.Kind == manifest.Dir {
		entry = target.Entry
	}
	if entry.Kind != manifest.Dir {
		return show(manifest.Item{Path: path, Entry: entry}, path)
	}
	if recursive {
		for item, err := range s.Walk(ctx, path) {
			if err == nil {
				err = show(item, item.Path)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	for child, err := range s.List(ctx, manifest.Item{Path: path, Entry: entry}) {
		if err == nil {
			err = show(manifest.Item{Path: manifest.Join(path, child.Name), Entry: child}, child.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func listLine(l *lister, e manifest.Entry, name string, long bool) string {
	line := l.quote(name)
	if !long {
		return line
	}
	kind := e.Kind.String()
	if e.Exec {
		kind = "exec"
	} else if e.Kind == manifest.Symlink {
		line += " -> " + l.quote(e.Target)
	}
	return fmt.Sprintf("%-7s %13d %s %s", kind, e.Size, stampText(e.Stamp), line)
}

func stampText(stamp int64) string { return time.Unix(stamp, 0).UTC().Format(time.RFC3339) }

// A field ending in _base64 appears beside a string that isn't UTF-8, and has its exact bytes.
type (
	pathJSON struct {
		Path  string `json:"path"`
		Exact []byte `json:"path_base64,omitempty"`
	}
	entryJSON struct {
		Type        string    `json:"type"`
		Size        uint64    `json:"size"`
		Modified    string    `json:"modified,omitempty"`
		Executable  bool      `json:"executable,omitempty"`
		SHA256      object.ID `json:"sha256,omitzero"`
		Target      string    `json:"target,omitempty"`
		ExactTarget []byte    `json:"target_base64,omitempty"`
	}
	entryRow struct {
		pathJSON
		*entryJSON
	}
)

func describe(e manifest.Entry) *entryJSON {
	if e.Kind == manifest.Absent {
		return nil
	}
	described := &entryJSON{e.Kind.String(), e.Size, "", e.Exec, e.Sum, e.Target, exactBytes(e.Target)}
	if e.Stamp != 0 { // a dry run's entries have none yet
		described.Modified = stampText(e.Stamp)
	}
	return described
}
