package main

import (
	"context"
	"fmt"
	"iter"
	"path"
	"runtime"
	"runtime/debug"
	"strconv"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/progress"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// publisherMemory keeps garbage from doubling the publisher's bounded buffers.
	publisherMemory = 768 << 20
	// ballast is never touched, so it takes no memory, but the collector counts
	// it and lets a small publish run without a pause.
	ballast = 48 << 20
)

// requestOptions are what the commands that make a version share.
type requestOptions struct {
	request      control.Request
	allowKeys    []string
	allowPrivate []string
	allowStaged  []string
	allowRebuilt bool
}

// addRequestFlags adds those that need no source.
func (o *requestOptions) addRequestFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	r := &o.request
	flags.StringVarP(&r.Message, "message", "m", "", "the `text` that the log shows for this version")
	flags.StringVar(&r.Name, "id", "", "a unique `name` for this change: the same one returns the same version")
	flags.BoolVar(&o.allowRebuilt, "allow-rebuilt", false, "exit 0, not 10, if --id has landed with other content than this run's")
	flags.BoolVar(&r.DryRun, "dry-run", false, "list the changes and check for conflicts, but publish nothing")
	flags.BoolVar(&r.Overwrite, "overwrite", false, "win conflicts, undoing other people's changes to those paths")
	flags.BoolVar(&r.AllowMassDelete, "allow-mass-delete", false, "allow deleting over half of what the publish covers")
	flags.BoolVar(&r.AllowUndo, "allow-undo", false, "allow undoing a publish or a revert where that looks like a mistake")
	flags.BoolVar(&r.AllowMissing, "allow-missing", false, "let an index name files that have been deleted or replaced since it was made")
	flags.BoolVar(&r.AllowOlderIndex, "allow-older-index", false, "let the date of an apt Release file go back, though apt will then ignore it")
}

func (o *requestOptions) addFlags(cmd *cobra.Command) {
	o.addRequestFlags(cmd)
	flags := cmd.Flags()
	flags.StringArrayVar(&o.allowKeys, "allow-key", nil, "publish the file at this `path` of the source even if it holds a Slipway key (repeatable)")
	flags.StringArrayVar(&o.allowPrivate, "allow-private", nil, "publish what is at and beneath this `path` of the source even if it is closed to others (repeatable)")
	flags.StringArrayVar(&o.allowStaged, "allow-staged", nil, "publish the changes at and beneath this `path` of the tree even if it has staged some there (repeatable)")
}

// publish runs work with a publisher that reports to the user.
func (o *requestOptions) publish(cmd *cobra.Command, work func(context.Context, *publish.Publisher) error) error {
	if name := o.request.Name; cmd.Flags().Changed("id") && (name == "" || len(name) > control.MaxName || !utf8.ValidString(name)) {
		return fail.As(fail.ErrUsage, "--id must be 1 to %d bytes of UTF-8", control.MaxName)
	}
	if message := o.request.Message; len(message) > trust.MaxMessage || !utf8.ValidString(message) {
		return fail.As(fail.ErrUsage, "the message must be at most %d bytes of UTF-8", trust.MaxMessage)
	}
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), publisherMemory))
	defer runtime.KeepAlive(make([]byte, ballast))
	p, closePublisher, err := openPublisher(o.request)
	if err != nil {
		return err
	}
	defer closePublisher()
	p.AllowRebuilt = o.allowRebuilt
	stop := progress.Show(cmd.ErrOrStderr(), p.Progress.String)
	defer stop()
	for _, name := range o.allowKeys {
		p.AllowKeys = append(p.AllowKeys, path.Clean(name))
	}
	if p.AllowPrivate, err = cleanArgs("--allow-private", o.allowPrivate); err != nil {
		return err
	}
	if p.AllowStaged, err = cleanArgs("--allow-staged", o.allowStaged); err != nil {
		return err
	}
	p.Preview = func(changes iter.Seq2[manifest.Change, error]) error {
		stop()
		return list(cmd, false, func(l *lister) error { return printChanges(l, changes) })
	}
	p.Report = func(outcome control.Outcome) error {
		stop()
		return printOutcome(cmd, outcome, o.request.DryRun)
	}
	return work(cmd.Context(), p)
}

func openPublisher(request control.Request) (_ *publish.Publisher, closeAll func(), err error) {
	p := &publish.Publisher{Request: request, Patience: timeout(), Logger: newCommandLogger()}
	if p.Repo, p.StateDir, err = repoAndState(); err != nil {
		return nil, nil, err
	}
	key, err := keyPath()
	if err != nil {
		return nil, nil, err
	}
	origin, err := control.Open(p.Repo, key, timeout())
	if err != nil {
		return nil, nil, err
	}
	reader, err := session.Open(session.Options{Repo: p.Repo, StateDir: p.StateDir, Timeout: timeout()})
	if err != nil {
		return nil, nil, err
	}
	if p.Request.Stage != "" {
		origin.InBackground()
	}
	chain := reader.Chain()
	origin.Learn(chain.Note(chain.Seq()))
	p.Origin = origin
	p.Reader = reader
	return p, func() { origin.Close(); reader.Close() }, nil
}

func repoAndState() (repo config.Repo, state string, _ error) {
	path, err := repoPath()
	if err != nil {
		return repo, "", err
	}
	if repo, err = config.LoadRepo(path); err != nil {
		return repo, "", err
	}
	state, err = session.StateDir(stateDir())
	return repo, state, err
}

func printOutcome(cmd *cobra.Command, o control.Outcome, dryRun bool) error {
	text := strconv.FormatUint(o.Version, 10)
	target := "version " + text
	if o.Staged != nil {
		text, target = strconv.FormatUint(o.Staged.Revision, 10), "stage "+o.Staged.Name
	}
	if dryRun {
		text = fmt.Sprintf("would add %d, change %d and delete %d paths of %s", o.Added, o.Changed, o.Deleted, target)
	}
	if o.FetchBytes != nil && *o.FetchBytes > 0 && !shared.json { // scripts read the last line of the output
		cmd.PrintErrln("each mirror would fetch up to", units.Bytes(*o.FetchBytes))
	}
	o.Root = nil
	result := struct {
		control.Outcome
		MadeRevision bool `json:"made_revision,omitempty"`
	}{Outcome: o}
	if o.Staged != nil { // its version is only the head, which a script must not take for its own
		result.Made, result.MadeRevision = false, o.Made
	}
	return printResult(cmd, result, text)
}
