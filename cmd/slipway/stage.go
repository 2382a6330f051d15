package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish"
	"github.com/harborline/slipway/internal/read/session"
)

func init() { register(newStageCommand) }

func newStageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stage [show|spread|remove|drop|open|close|resume NAME]",
		Short: "List and manage stages",
		Long: `A stage is a saved set of changes that is no version yet. "publish --stage NAME"
adds to one, and "publish --from-stage NAME" lands it. With no argument, this
lists the stages.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withStages(func(s stages) error { return s.list(cmd) })
		},
	}
	cmd.AddCommand(newStageShowCommand(), newStageSpreadCommand(), newStageRemoveCommand(), newStageDropCommand(),
		newStageOpenCommand(), newStageCloseCommand(), newStageResumeCommand())
	return cmd
}

func newStageShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show NAME[@REVISION]",
		Short: "List a stage's changes",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			at, err := control.ParseStageRevision(args[0])
			if err != nil {
				return err
			}
			return withStages(func(s stages) error {
				begun := false
				return s.origin.ReadStage(cmd.Context(), at, func(_ control.Stage, changes iter.Seq2[manifest.Change, error]) error {
					if begun {
						return fail.As(fail.ErrUnavailable, "the list broke off; run this again")
					}
					begun = true
					return list(cmd, false, func(l *lister) error { return printChanges(l, changes) })
				})
			})
		},
	}
}

func newStageSpreadCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "spread NAME",
		Short: "Let mirrors fetch a stage, now and as it grows",
		Long: `Let mirrors fetch a stage, now and as it grows. No path or listing shows it until
it lands, but anyone can then fetch its files by hash: this ends an embargo.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withStages(func(s stages) error {
				stage, err := s.origin.FindStage(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				if _, err := control.SpreadStage.Do(cmd.Context(), s.origin, stage.StageRevision); err != nil {
					return err
				}
				stage.Spreading = true
				return printResult(cmd, stage, fmt.Sprintf("%s is spreading, which ends any embargo: whoever runs a mirror can read its files and their paths", stage.Name))
			})
		},
	}
}

func newStageRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME PATH...",
		Short: "Take files or folders out of a stage, and leave the head's alone",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			paths, err := cleanArgs("PATH", args[1:])
			if err := cmp.Or(control.CheckStageName(args[0]), err); err != nil {
				return err
			}
			if slices.Contains(paths, "") {
				return fail.As(fail.ErrUsage, `to take everything out, run "slipway stage drop %s"`, args[0])
			}
			o := requestOptions{request: control.Request{Stage: args[0]}}
			return o.publish(cmd, func(ctx context.Context, p *publish.Publisher) error { return p.TakeOut(ctx, paths) })
		},
	}
}

func newStageDropCommand() *cobra.Command {
	var onlyRevoked bool
	cmd := &cobra.Command{
		Use:   "drop NAME",
		Short: "Give a stage up",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withStages(func(s stages) error {
				stage, err := s.origin.FindStage(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				text := fmt.Sprintf("dropped %s, up to revision %d", stage.Name, stage.Revision)
				if onlyRevoked && len(stage.Revoked) == 0 {
					text = stage.Name + " has no changes by a revoked key"
				} else if onlyRevoked {
					text = fmt.Sprintf("dropped the changes of %q from %s", stage.Revoked, stage.Name)
				}
				drop := control.StageDrop{Name: stage.Name, From: stage.First, Through: stage.Revision, OnlyRevoked: onlyRevoked}
				if _, err := control.DropStage.Do(cmd.Context(), s.origin, drop); err != nil {
					return err
				}
				if rest, err := s.origin.FindStage(cmd.Context(), stage.Name); err == nil && stage.Spreading && !rest.Spreading {
					slog.Warn("the stage has stopped spreading, since the drop has brought back files that are still private; check it, and spread it again", "stage", stage.Name)
				}
				return printResult(cmd, drop, text)
			})
		},
	}
	cmd.Flags().BoolVar(&onlyRevoked, "revoked", false, "drop only the changes of keys that have been revoked")
	return cmd
}

func newStageOpenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "open NAME",
		Short: "Mark a stage's name as no embargo, as for a build farm",
		Long: `Mark a name as no embargo, for this stage and every later one. Such a stage refuses
a file that is under embargo in another, and its own files may be published from
anywhere. Nothing becomes public until it spreads or lands.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return markStage(cmd, control.StageMark{Name: args[0]}, "is open: it is no embargo, and takes no file from one")
		},
	}
}

func newStageCloseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "close NAME",
		Short: `Undo "stage open"`,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return markStage(cmd, control.StageMark{Name: args[0], Close: true}, "is an embargo whenever it isn't spreading")
		},
	}
}

func markStage(cmd *cobra.Command, mark control.StageMark, result string) error {
	if err := control.CheckStageName(mark.Name); err != nil {
		return err
	}
	return withStages(func(s stages) error {
		if err := s.origin.MarkStage(cmd.Context(), mark); err != nil {
			return err
		}
		return printResult(cmd, mark, mark.Name+" "+result)
	})
}

func newStageResumeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resume NAME",
		Short: "Let a stage spread and land again after a recovery",
		Long: `A recovery suspends the stages that it keeps, since it may have missed a drop or
the last changes. Check one with "slipway stage show", and then resume it. It stays
under embargo until it is spread again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withStages(func(s stages) error {
				stage, err := s.origin.FindStage(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				if _, err := control.ResumeStage.Do(cmd.Context(), s.origin, stage.StageRevision); err != nil {
					return err
				}
				stage.Suspended = false
				return printResult(cmd, stage, stage.Name+" may be spread and landed")
			})
		},
	}
}

// stages are a repository's, as the user's key may see them.
type stages struct {
	repo   config.Repo
	origin *control.Client
}

func withStages(use func(stages) error) error {
	repo, _, err := repoAndState()
	if err != nil {
		return err
	}
	key, err := keyPath()
	if err != nil {
		return err
	}
	origin, err := control.Open(repo, key, timeout())
	if err != nil {
		return err
	}
	defer origin.Close()
	return use(stages{repo, origin})
}

type stageRow struct {
	control.Stage
	Spread *fleet.StageView `json:"spread,omitempty"`
}

func (s stages) list(cmd *cobra.Command) error {
	all, err := control.ListStages.Do(cmd.Context(), s.origin, control.None{})
	if err != nil {
		return err
	}
	var status admin.Status
	if slices.ContainsFunc(all, func(stage control.Stage) bool { return stage.Spreading }) {
		status, _ = admin.ReadStatus(cmd.Context(), s.repo, timeout()) // without it, the list says only that they are spreading
	}
	return list(cmd, false, func(l *lister) error {
		table := tabwriter.NewWriter(l.out, 0, 0, 2, ' ', 0)
		if l.json == nil && len(all) > 0 {
			fmt.Fprintln(table, "STAGE\tREVISION\tSIZE\tAGE\tSPREAD")
		}
		for _, stage := range all {
			row := stageRow{Stage: stage}
			if view, known := status.Stage(stage.Name); known {
				row.Spread = &view
			}
			if l.json == nil {
				fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", stage.Name, stage.Revision, units.Bytes(stage.Size), max(0, time.Since(stage.Since)).Round(time.Second), row.state())
			} else if err := l.json.Encode(row); err != nil {
				return err
			}
		}
		return table.Flush()
	})
}

func (r stageRow) state() string {
	text := "no"
	if r.Spread != nil {
		text = r.Spread.String()
	} else if r.Spreading {
		text = "yes"
	}
	if r.Open {
		text += "; open"
	}
	if r.Suspended {
		text += "; suspended since a recovery"
	}
	if len(r.Revoked) > 0 {
		text += fmt.Sprintf("; can't land, as the keys of %q are revoked", r.Revoked)
	}
	return text
}

// open returns a session on a stage's files, and the revision that it reads.
func (s stages) open(ctx context.Context, r *session.Reader, at control.StageRevision) (opened *session.Session, revision uint64, _ error) {
	err := s.origin.ReadStage(ctx, at, func(stage control.Stage, changes iter.Seq2[manifest.Change, error]) (err error) {
		revision = stage.Revision
		opened, err = r.OpenStaged(ctx, changes, manifest.StampOf(stage.Updated.Unix()), func(ctx context.Context, ids []object.ID, each func(object.Object) error) error {
			return s.origin.StagedObjects(ctx, stage, ids, each)
		})
		return err
	})
	return opened, revision, err
}

// A spreader is the [publish.Stages] of --when-spread.
type spreader struct {
	stages
	fraction float64
	progress *publish.Progress
}

func (s spreader) Spread(ctx context.Context, at control.StageRevision) error {
	if err := s.start(ctx, at); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	goal := admin.Goal{Stage: at, Fraction: s.fraction, Observe: func(status admin.Status) {
		if view, known := status.Stage(at.Name); known {
			s.progress.Spreading(view.String())
			return
		}
		switch stage, err := s.origin.FindStage(ctx, at.Name); {
		case errors.Is(err, fail.ErrNotFound):
			stop(publish.ErrStageEnded)
		case err == nil && !stage.Spreading:
			stop(fail.As(fail.ErrUnavailable, "a recovery of the origin has stopped it from spreading"))
		}
	}}
	_, err := admin.AwaitFleet(ctx, s.repo, goal, timeout())
	return cmp.Or(context.Cause(ctx), err)
}

// start resumes the stage if need be. It has only the changes that this run has just sent.
func (s spreader) start(ctx context.Context, at control.StageRevision) error {
	if _, err := control.SpreadStage.Do(ctx, s.origin, at); !errors.Is(err, control.ErrDenied) {
		return err
	}
	if _, err := control.ResumeStage.Do(ctx, s.origin, at); err != nil {
		return err
	}
	_, err := control.SpreadStage.Do(ctx, s.origin, at)
	return err
}

func (s spreader) Find(ctx context.Context, name string) (control.StageRevision, error) {
	stage, err := s.origin.FindStage(ctx, name)
	return stage.StageRevision, err
}

func (s spreader) Drop(ctx context.Context, at control.StageRevision) error {
	_, err := control.DropStage.Do(ctx, s.origin, control.StageDrop{Name: at.Name, Through: at.Revision})
	return err
}
