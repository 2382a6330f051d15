package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// Choices are the operator's answers to what the evidence can't settle.
type Choices struct {
	// Without names what the recovery may do without: an origin node's address, a
	// mirror's URL, or one of the words below.
	Without []string
	// UpTo, unless 0, gives up the versions above it.
	UpTo uint64
	// Adopt names a version that the log lacks as the origin's own: N, or N:ID if N has two contents.
	Adopt string
	// Stolen says that the online key is in other hands, so that nothing is believed on its word alone.
	Stolen bool
	// TrustCheckpoints says that the origin signed every checkpoint that was found, whatever speaks against it.
	TrustCheckpoints bool
	// KeepOrders and DropOrders name, by the file's SHA-256 or as [OtherOrders], the
	// takedowns that a stolen key may have signed or lifted.
	KeepOrders, DropOrders []string
	// AbandonList, unless 0, is the key list of an earlier recovery whose node was never started.
	AbandonList uint64
	// DryRun rehearses, and so allows the origin to be working.
	DryRun bool
}

// What a recovery can be told to do without, besides single servers.
const (
	// SilentMirrors are the listed mirrors that gave no answer, and those whose addresses are unknown.
	SilentMirrors = "silent-mirrors"
	// AcknowledgedVersions are those that are known to have existed, and that nobody has.
	AcknowledgedVersions = "acknowledged-versions"
	// DamagedFiles are the objects of which nobody gave a sound copy.
	DamagedFiles = "damaged-files"
	// TaggedVersions are those that have a tag, and that can't be kept under it.
	TaggedVersions = "tagged-versions"
	// StageHistory is the knowledge of which revisions of a saved stage have since landed or been dropped.
	StageHistory = "stage-history"
	// ExcessStages are those beyond an origin's limits, when several histories have stages.
	ExcessStages = "excess-stages"
	// LaterKeys are those of rotations and recoveries that nothing in reach can tell of.
	LaterKeys = "later-keys"
	// DoubtedCheckpoints are those that a stolen key may have signed, with their revocations and tags.
	DoubtedCheckpoints = "doubted-checkpoints"
)

// OtherOrders stands for the doubtful takedowns that are not named one by one.
const OtherOrders = "others"

// Limit returns the last version that is wanted.
func (c Choices) Limit() uint64 {
	if c.UpTo == 0 {
		return math.MaxUint64
	}
	return c.UpTo
}

func (c Choices) gaveUp(name string) bool { return slices.Contains(c.Without, name) }

// A Question is a choice that only the operator can make.
type Question struct {
	Why string
	// Any one of the Answers settles it.
	Answers []Answer
}

// An Answer is one of recover's flags.
type Answer struct{ Flag, Value string }

// The flags that answer questions.
const (
	flagWithout = "--without"
	flagUpTo    = "--up-to"
	flagAdopt   = "--adopt"
	flagKeep    = "--keep-takedown"
	flagDrop    = "--drop-takedown"
	flagAbandon = "--abandon-list"
	flagTrust   = "--trust-checkpoints"
)

// Questions is the error of a decision that needs answers. They are all of one kind.
type Questions []Question

func (all Questions) Error() string {
	var reasons string
	var flags []string
	for _, q := range all {
		reasons += "\n  " + q.Why
		if flag := q.Answers[0].Flag + " " + q.Answers[0].Value; !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	switch all[0].Answers[0].Flag {
	case flagWithout:
		return fmt.Sprintf("nothing has changed, because going on may lose what can still be saved:%s\n"+
			"bring back what you can and run this again; to give the rest up for good, add %s", reasons, strings.Join(flags, " "))
	case flagKeep:
		return fmt.Sprintf("nothing has changed, because a server has takedowns or lifts that the log lacks, and that a stolen key may have signed:%s\n"+
			"for each, add either --keep-takedown SHA256, which erases the file, or --drop-takedown SHA256, which serves it again; %q stands for all the rest",
			reasons, OtherOrders)
	}
	return "nothing has changed, because " + all[0].Why
}

// Unwrap tells what a server's return could settle from what needs a decision in any case.
func (all Questions) Unwrap() error {
	if flag := all[0].Answers[0].Flag; flag == flagWithout || flag == flagUpTo {
		return fail.ErrUnavailable
	}
	return fail.ErrUsage
}

// missing is the question whether to do without something.
func missing(name, format string, args ...any) Question {
	return Question{fmt.Sprintf(format, args...), []Answer{{flagWithout, name}}}
}

// ask returns the questions that no --without has answered, once each, or nil.
func (c Choices) ask(questions ...Question) error {
	var open Questions
	for _, q := range questions {
		answered := q.Answers[0].Flag == flagWithout && c.gaveUp(q.Answers[0].Value)
		if !answered && !slices.ContainsFunc(open, func(asked Question) bool { return asked.Why == q.Why }) {
			open = append(open, q)
		}
	}
	if len(open) == 0 {
		return nil
	}
	return open
}

// CheckServers refuses to go on beside a working origin, or without a server that hasn't been given up.
func (c Choices) CheckServers(servers []Server) error {
	var questions, silent []Question
	for _, s := range servers {
		switch {
		case s.Working && !c.DryRun && (!s.Stranger || !c.Stolen):
			return fail.As(fail.ErrUsage, "%s still has a quorum, so nothing needs recovering; to go on anyway, stop a majority of the origin's nodes", s.Name)
		case s.Stranger:
			questions = append(questions, missing(s.Name, "origin node %s may be a thief's, since neither repo.toml nor a known node's log names it: "+
				"if it is yours, give --repo a repo.toml that does", s.Name))
		case s.Err == nil:
		case s.Origin:
			questions = append(questions, missing(s.Name, "origin node %s may have later versions: %v", s.Name, s.Err))
		case s.Answered || s.Named:
			questions = append(questions, missing(s.Name, "mirror %s may have later versions or takedowns: %v", s.Name, s.Err))
		case !c.gaveUp(s.Name):
			silent = append(silent, missing(SilentMirrors, "mirror %s may have later versions or takedowns: %v", s.Name, s.Err))
		}
	}
	if len(silent) > 0 {
		heard, all := countMirrors(servers)
		silent = append(silent, missing(SilentMirrors, "%d of %d mirrors answered in full; --without also takes one's name or URL, as given above", heard, all))
	}
	return c.ask(append(questions, silent...)...)
}

// CheckWatched asks about mirrors that weren't heard to the end of the watch, and that are enough for an old majority to go on with.
func (c Choices) CheckWatched(unwatched []string, fleet int) error {
	open := slices.DeleteFunc(slices.Clone(unwatched), c.gaveUp)
	if len(open) == 0 {
		return nil
	}
	return c.ask(missing(SilentMirrors, "%d of %d listed mirrors, such as %s, didn't answer to the end of the watch, and the nodes that you gave up may go on publishing with them",
		len(unwatched), fleet, open[0]))
}

func countMirrors(servers []Server) (heard, all int) {
	for _, s := range servers {
		if s.Origin {
			continue
		}
		all++
		if s.Err == nil {
			heard++
		}
	}
	return heard, all
}
