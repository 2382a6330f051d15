package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newTagCommand) }

type tagRow struct {
	Name      string `json:"name"`
	Version   uint64 `json:"version"`
	Published string `json:"published_at,omitempty"`
	Deleted   bool   `json:"deleted,omitempty"`
}

func newTagCommand() *cobra.Command {
	var remove bool
	var flags readFlags
	cmd := &cobra.Command{
		Use:   "tag [NAME [N] | --delete NAME]",
		Short: "Keep a version under a name, or list the tags",
		Long: `Keep version N, or the head, until the tag is deleted, and print its number.
It can then be read with --version NAME, and at /v/NAME/. A name never means a
second version, even after it has been deleted. With no NAME, list the tags.`,
		Example: `  slipway tag release-43
  slipway get --version release-43 releases/43 -o copy`,
		Args: cobra.MaximumNArgs(2),
	}
	cmd.Flags().BoolVar(&remove, "delete", false, "delete the tag; its version expires one retention later")
	cmd.Flags().StringArrayVar(&flags.mirrors, "mirror", nil, "list the tags that the server at this `URL` knows, without asking the origin")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case remove && len(args) != 1:
			return fail.As(fail.ErrUsage, "--delete takes one NAME")
		case len(args) == 0:
			return flags.withReader(func(r *session.Reader) error { return listTags(cmd, r) })
		case len(flags.mirrors) > 0:
			return fail.As(fail.ErrUsage, "--mirror is only for listing")
		}
		return changeTag(cmd, control.Tagging{Name: args[0], Delete: remove}, args[1:])
	}
	return cmd
}

func listTags(cmd *cobra.Command, r *session.Reader) error {
	signed, err := r.Checkpoint(cmd.Context())
	if err != nil {
		return err
	}
	return list(cmd, false, func(l *lister) error {
		for _, t := range signed.Tags() {
			if t.Deleted {
				continue
			}
			row := tagRow{Name: t.Name, Version: t.Number, Published: stampText(t.Since)}
			if err := l.row(func() any { return row }, func() string { return fmt.Sprintf("%s  %d  %s", row.Name, row.Version, row.Published) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func changeTag(cmd *cobra.Command, t control.Tagging, version []string) (err error) {
	ctx := cmd.Context()
	if err := checkpoint.CheckTagName(t.Name); err != nil {
		return err
	}
	if len(version) == 1 {
		if t.Version, err = new(readFlags).resolve(ctx, "N", version[0]); err != nil {
			return err
		}
	}
	if t.Version, err = sendTag(ctx, t, len(version) == 0); err != nil {
		return err
	}
	text := fmt.Sprint(t.Version)
	if t.Delete {
		text = fmt.Sprintf("deleted %s, of version %d", t.Name, t.Version)
	}
	return printResult(cmd, tagRow{Name: t.Name, Version: t.Version, Deleted: t.Delete}, text)
}

func sendTag(ctx context.Context, t control.Tagging, ofHead bool) (version uint64, _ error) {
	p, closePublisher, err := openPublisher(control.Request{})
	if err != nil {
		return 0, err
	}
	defer closePublisher()
	seen, err := p.Reader.Floor()
	if err != nil {
		return 0, err
	}
	key, err := keyPath()
	if err != nil {
		return 0, err
	}
	origin, err := control.Open(p.Repo, key, timeout())
	if err != nil {
		return 0, err
	}
	defer origin.Close()
	ticket, err := origin.Begin(ctx)
	if err != nil {
		return 0, err
	}
	if ticket.Version < seen.Version {
		return 0, fail.As(fail.ErrUnavailable, "this machine has seen version %d, and the origin's head is %d, so it has lost data or been replaced", seen.Version, ticket.Version)
	}
	if ofHead {
		t.Version = ticket.Version
	}
	if t.Version, err = origin.Tag(ctx, t); err != nil {
		return 0, err
	}
	if err := admin.NoteTag(key, p.Repo.RootKey, func() (checkpoint.Tag, error) { return fetchTag(ctx, p.Reader, t) }); err != nil {
		slog.Warn("the tag can't be noted beside the admin's key, so a recovery would need a mirror or a later backup to know of it", "error", err)
	}
	return t.Version, nil
}

// fetchTag returns the signed form of a tag that has just been made or deleted.
func fetchTag(ctx context.Context, r *session.Reader, t control.Tagging) (checkpoint.Tag, error) {
	ctx, cancel := context.WithTimeout(ctx, mirroredWait)
	defer cancel()
	signed, err := r.Checkpoint(ctx)
	if err != nil {
		return checkpoint.Tag{}, err
	}
	tag, _ := signed.Tag(t.Name)
	if tag.Number != t.Version {
		return tag, errors.New("the origin's checkpoint lacks it")
	}
	tag.Deleted = tag.Deleted || t.Delete
	return tag, nil
}

// resolve returns the version that a number or a tag's name stands for.
func (f *readFlags) resolve(ctx context.Context, source, text string) (version uint64, err error) {
	if version, err := strconv.ParseUint(text, 10, 64); err == nil {
		return version, nil
	}
	if checkpoint.CheckTagName(text) != nil {
		return 0, fail.As(fail.ErrUsage, "%s: %q is not a version number or a tag's name", source, text)
	}
	err = f.withReader(func(r *session.Reader) (err error) {
		version, err = r.Tagged(ctx, text)
		return err
	})
	return version, err
}
