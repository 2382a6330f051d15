package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
)

// readFlags are the flags of every command that reads a version.
type readFlags struct {
	version   string
	mirrors   []string
	httpsOnly bool
	// expected are paths that the command will read, to be asked for along with the version.
	expected []string

	stage string
	// staged is the revision that is being read, if a stage is.
	staged control.StageRevision
}

func addReadFlags(cmd *cobra.Command) *readFlags {
	f := new(readFlags)
	cmd.Flags().StringVar(&f.version, "version", "", "read this `version` or tag (or $SLIPWAY_VERSION; default: the newest on offer)")
	cmd.Flags().StringArrayVar(&f.mirrors, "mirror", nil, "use only the server at this `URL`; repeat it for more, in order")
	return f
}

// orStage lets the command read a stage in place of a version.
func (f *readFlags) orStage(cmd *cobra.Command) *readFlags {
	cmd.Flags().StringVar(&f.stage, "stage", "", "read the files of this `stage`, given as NAME or NAME@REVISION, with a publisher's key")
	cmd.MarkFlagsMutuallyExclusive("stage", "version")
	cmd.MarkFlagsMutuallyExclusive("stage", "mirror")
	return f
}

func (f *readFlags) withStage(ctx context.Context, use func(context.Context, *session.Session) error) (err error) {
	if f.staged, err = control.ParseStageRevision(f.stage); err != nil {
		return err
	}
	return withStages(func(all stages) error {
		return f.withReader(func(r *session.Reader) error {
			s, revision, err := all.open(ctx, r, f.staged)
			if err != nil {
				return err
			}
			defer s.Close()
			f.staged.Revision = revision
			return use(ctx, s)
		})
	})
}

// chosen returns the version that the user named, if any.
func (f *readFlags) chosen(cmd *cobra.Command) (version uint64, named bool, err error) {
	source, text, named := f.given(cmd)
	switch {
	case !named:
		return 0, false, nil
	case text == "":
		return 0, true, fail.As(fail.ErrUsage, `%s is set but empty: did "slipway pin" fail?`, source)
	}
	version, err = f.resolve(cmd.Context(), source, text)
	return version, true, err
}

// given returns what the user has named as the version, and where.
func (f *readFlags) given(cmd *cobra.Command) (source, text string, named bool) {
	if cmd.Flags().Changed("version") {
		return "--version", f.version, true
	}
	text, named = os.LookupEnv("SLIPWAY_VERSION")
	return "SLIPWAY_VERSION", text, named
}

func parseVersion(source, text string) (uint64, error) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fail.As(fail.ErrUsage, "%s: %q is not a version number", source, text)
	}
	return version, nil
}

func (f *readFlags) options() (session.Options, error) {
	path, err := repoPath()
	if err != nil {
		return session.Options{}, err
	}
	repo, err := config.LoadRepo(path)
	return session.Options{Repo: repo, StateDir: stateDir(), Mirrors: f.mirrors, HTTPSOnly: f.httpsOnly, Timeout: timeout(), Logger: newCommandLogger()}, err
}

// newCommandLogger returns the log of a command that a person runs: it leaves out the time.
func newCommandLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}))
}

func (f *readFlags) withReader(use func(*session.Reader) error) error {
	options, err := f.options()
	if err != nil {
		return err
	}
	reader, err := session.Open(options)
	if err != nil {
		return err
	}
	defer reader.Close()
	return use(reader)
}

// withSession runs use on the version that the user named, or else on the newest on offer.
func (f *readFlags) withSession(cmd *cobra.Command, use func(context.Context, *session.Session) error) error {
	if cmd.Flags().Changed("stage") {
		return f.withStage(cmd.Context(), use)
	}
	version, named, err := f.chosen(cmd)
	if err != nil {
		return err
	}
	return f.withReader(func(r *session.Reader) (err error) {
		var s *session.Session
		if named {
			s, err = r.At(cmd.Context(), version, f.expected...)
		} else {
			s, err = r.Pin(cmd.Context(), f.expected...)
		}
		if err != nil {
			return err
		}
		defer s.Close()
		return use(cmd.Context(), s)
	})
}

// restoreDefaultSignals lets SIGINT and SIGTERM end the process at once. It is for a command
// that has nothing to clean up, and that may be blocked writing its output, which cancelling a
// context would not interrupt.
func restoreDefaultSignals() { signal.Reset(os.Interrupt, syscall.SIGTERM) }

// lister prints a long result, a line for each row.
type lister struct {
	out      *bufio.Writer
	json     *json.Encoder
	terminal bool
	nul      bool // rows end in NUL, and names are never quoted
}

// list runs produce with a lister on the command's output.
func list(cmd *cobra.Command, nul bool, produce func(*lister) error) error {
	restoreDefaultSignals()
	l := &lister{out: bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10), terminal: isTerminal(cmd.OutOrStdout()), nul: nul}
	if shared.json {
		l.json = json.NewEncoder(l.out)
	}
	return errors.Join(produce(l), l.out.Flush())
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// row prints value() under --json, and otherwise text().
func (l *lister) row(value func() any, text func() string) error {
	if l.json != nil {
		return l.json.Encode(value())
	}
	end := "\n"
	if l.nul {
		end = "\x00"
	}
	_, err := fmt.Fprint(l.out, text(), end)
	return err
}

// quote puts a name in double quotes, with escapes, if it could pass for
// another line or drive a terminal.
func (l *lister) quote(name string) string {
	unsafe := strings.HasPrefix(name, `"`) || strings.ContainsFunc(name, unicode.IsControl)
	if l.terminal {
		unsafe = unsafe || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsGraphic(r) })
	}
	if unsafe && (l.terminal || !l.nul) {
		return strconv.Quote(name)
	}
	return name
}

// exactBytes returns text's bytes if a JSON string would change them.
func exactBytes(text string) []byte {
	if utf8.ValidString(text) {
		return nil
	}
	return []byte(text)
}

// versionResult is the JSON form of a command that prints a version.
type versionResult struct {
	Version uint64   `json:"version"`
	URLs    []string `json:"urls,omitempty"`
}
