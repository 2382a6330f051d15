// Package publish turns a tree or a tar stream into a set of changes, uploads
// the objects that the origin lacks, and sees the request through to a known
// outcome.
//
// Invariants:
//
//   - Nothing is asked of the origin's log until the whole source has been read
//     without fault, so bad input publishes nothing.
//   - A request's id is on disk before the request is sent, and stays there
//     until its outcome has been reported. The next run settles it first, so a
//     change applies once however often it is retried.
//   - The origin judges. A request says all that the user meant, and a source reads nothing of the repository.
//   - One id only ever carries one set of changes.
//   - The client's floor has reached a version before that version is reported.
package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
	"github.com/harborline/slipway/internal/read/session"
)

// A publish goes through these steps, in [Publisher.attempt]:
//
//  1. Begin: the origin issues a request id. This overlaps the next step.
//  2. Read the source: a working copy (copy.go), a tar (tar.go) or a revert
//     (revert.go). Its objects are uploaded as they are found (upload.go).
//     The request also gets the user's exclusions and dependencies (intent.go).
//  3. Save the request on disk, with the working copy or as a receipt (receipt.go).
//  4. Send the changes. If a new leader lacks the objects, start again at step 1.
//  5. Raise the floor, report the version, and delete the saved request.

// maxAttempts bounds how often the uploads are redone for a new leader.
const maxAttempts = 10

// Origin is the part of [control.Client] that a publisher uses.
type Origin interface {
	Receiver
	BeginNamed(ctx context.Context, name string) (control.Ticket, error)
	BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error)
	KeepOpen(ctx context.Context, request string)
	Unpublished(ctx context.Context, ids []object.ID) ([]object.ID, error)
	Publish(ctx context.Context, request control.Request, changes iter.Seq2[manifest.Change, error]) (control.Outcome, error)
	Settle(ctx context.Context, request string) (outcome control.Outcome, landed bool, err error)
	ReadStage(ctx context.Context, at control.StageRevision, take control.StageReader) error
}

// A Receiver is the part of an [Origin] that takes content. A dry run has an [estimate] in its place.
type Receiver interface {
	ExpectUpload(request string, bytes int)
	Missing(ctx context.Context, request string, ids []object.ID) ([]object.ID, error)
	Upload(ctx context.Context, request string, records []object.Record) error
	UploadInAnyOrder(ctx context.Context, request string, records []object.Record) error
	Rebuild(ctx context.Context, order control.RebuildOrder) error
	HintLeaves(ctx context.Context, request string, leaves []control.Leaf) error
}

// A Publisher makes one publish.
type Publisher struct {
	Origin   Origin
	Reader   *session.Reader // keeps the floor
	Repo     config.Repo
	StateDir string
	// Patience is how long to wait for another process that holds the same state.
	Patience time.Duration
	Logger   *slog.Logger

	// Request gives the message, name and flags. The Publisher fills in the rest.
	Request control.Request
	// Prefix is the folder that the source's paths are relative to. Nil is the
	// root, or the prefix that a working copy was used with before.
	Prefix *string
	// Delete names paths to delete, in a publish with no working copy.
	Delete []string
	// Prune says that a working copy is as its user means it, so that what it lacks is deleted.
	Prune bool
	// Copies, unless nil, are made at the origin, likewise.
	Copies *control.Copies
	// Depends names paths that must still have all that the request's base has.
	Depends []Dependency
	// Exclude, unless nil, leaves paths out, and so do the source's ignore files.
	Exclude *pathlist.Rules
	// AllowKeys names files of the source that may hold a Slipway key.
	AllowKeys []string
	// AllowPrivate names paths of the source that may be published though they are closed to others.
	AllowPrivate workcopy.PrivatePaths
	// AllowStaged names paths of the source at and beneath which changes may be published though the tree has staged some.
	AllowStaged []string
	// AllowRebuilt lets a job succeed whose name has landed with other content.
	AllowRebuilt bool
	// Check, if set, must pass once the source has been read.
	Check Command

	// Preview gets the changes of a dry run that would succeed.
	Preview func(iter.Seq2[manifest.Change, error]) error
	// Report gets the outcome as soon as it is certain, before any tidying up.
	Report func(control.Outcome) error

	Progress Progress

	// revertKey, if set, is how a retry recognises this request. Other requests are
	// known by their changes, but a revert's differ once it has landed.
	revertKey string
	reversal  *Reversal // nil unless this is a revert
	treeName  string    // the real path of the source, if that is a folder
	// overwritesStaged keeps the overwrite for a stage that lands, while [Publisher.overwriteSafely] withholds it.
	overwritesStaged bool
	// obeyed has the text of Exclude, and of the ignore files that have been read.
	obeyed *pathlist.Transcript
	// Of the attempt under way.
	resender    resender
	bases       *baseCache
	opaque      *opaqueIndexes
	unconfirmed bool // a source is comparing, and its ticket's version may be behind
}

// A Dependency is a path that a change was worked out from.
type Dependency struct {
	Path     string
	FromRoot bool // or else it is relative to the prefix
}

// A Command is something that the user wants run in a directory.
type Command func(ctx context.Context, dir string) error

type changes = iter.Seq2[manifest.Change, error]

// A source fills a draft, in two steps, of which either may be nil. It does so again when the leader changes.
type source struct {
	// read finds the changes, and never looks at the repository.
	read func(ctx context.Context, d *draft) error
	// compare holds what only this machine has, such as a working copy's record, against the
	// ticket's version. If a later version could undo what it concludes, it sets a condition for the origin to check.
	// It is skipped if the request's name has landed, since it would meet that request's own changes.
	compare func(ctx context.Context, d *draft, ticket control.Ticket) error
}

// A draft is one attempt's request.
type draft struct {
	request control.Request
	edits   *workcopy.Edits
	// newSink makes a place for the objects that one goroutine reads.
	newSink  func() manifest.Sink
	estimate *estimate // in a dry run
	// deletesListed says that the edits delete listed paths of which no record knows.
	deletesListed bool
	// forRecord says that the tree has a record or is about to, and must remember its landed stages until that has taken them.
	forRecord bool
	// exclusionsChanged is for [control.Exclusions], if the source knows those of its last publish.
	exclusionsChanged   []control.Path
	knowsLastExclusions bool
}

func discard() manifest.Sink { return manifest.Discard }

// An outbox keeps a request on disk for as long as its outcome is unknown, so that
// the run after a crash can ask the origin what became of it.
type outbox interface {
	// save saves a request. It returns the outcome of an earlier run
	// instead, if that run has already made these changes.
	save(ctx context.Context, ticket control.Ticket, d *draft) (*control.Outcome, error)
	// remove drops the saved request, which has or hasn't had its effect.
	remove(edits *workcopy.Edits, applied bool) error
	// repeated is remove for a request whose name an earlier one has used, in making a version.
	repeated(ctx context.Context, edits *workcopy.Edits, version uint64) error
}

// DeleteOnly publishes a change that brings no files.
func (p *Publisher) DeleteOnly(ctx context.Context) error {
	return p.runOnce(ctx, source{read: func(ctx context.Context, _ *draft) error { return p.check(ctx, ".") }})
}

// run publishes what a source reads, and starts again if a new leader lacks the upload.
func (p *Publisher) run(ctx context.Context, from source, box outbox) error {
	if p.Prefix != nil {
		p.Request.Scope = control.Path(*p.Prefix)
	}
	seen, err := p.Reader.Floor()
	if err != nil {
		return err
	}
	p.Request.Seen = seen.Note
	if p.obeyed == nil {
		p.Exclude, p.obeyed = p.Exclude.Transcribed()
	}
	renewed := false
	for range maxAttempts {
		err = p.attempt(ctx, from, box)
		if errors.Is(err, control.ErrHeadMoved) {
			err = fail.As(workcopy.ErrRefused, "conflict: nothing was published, because %v", err)
			if p.reversal == nil { // the next comparison names all the paths, or finds an ignore file that excludes them
				continue
			}
		}
		// A request that others' decisions overtook while it was uploaded has not landed, and needs a new id.
		// A name that is too old gets the same error under every id, so one with a name is sent only once more.
		forgotten := errors.Is(err, control.ErrForgotten)
		if forgotten && p.Request.Name != "" {
			forgotten = !renewed
			renewed = true
		}
		if !forgotten && !errors.Is(err, control.ErrIncomplete) {
			return err
		}
	}
	if errors.Is(err, fail.ErrConflict) {
		return err
	}
	return fail.As(fail.ErrUnavailable, "nothing was published: the origin lost the upload %d times: %v", maxAttempts, err)
}

// attempt fails with [control.ErrIncomplete] only once its request cannot land.
func (p *Publisher) attempt(ctx context.Context, from source, box outbox) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := p.newDraft()
	defer d.edits.Close()
	p.bases = openBaseCache(p.StateDir)
	defer p.bases.close()
	p.opaque = newOpaqueIndexes()
	p.resender = resender{}
	ticket, outcome, err := p.prepare(ctx, from, box, d)
	if err == nil && outcome == nil {
		if p.Request.DryRun {
			return p.dryRun(ctx, ticket, d)
		}
		outcome, err = p.send(ctx, ticket, d)
	}
	if errors.Is(err, fail.ErrUnknownOutcome) {
		return err
	}
	if err != nil {
		return errors.Join(err, box.remove(d.edits, false))
	}
	if err := p.report(ctx, *outcome, ticket); err != nil {
		return err
	}
	p.noteOpaque(*outcome)
	if outcome.Repeated {
		err = box.repeated(ctx, d.edits, outcome.Version)
	} else {
		err = box.remove(d.edits, true)
	}
	if err != nil {
		p.Logger.Warn("the publish is saved, but the state folder could not be updated; the next run will try again", "error", err)
	}
	return p.refuseRebuilt(*outcome)
}

// refuseRebuilt fails a run whose outcome, though reported, lacks its changes.
func (p *Publisher) refuseRebuilt(outcome control.Outcome) error {
	if !outcome.Rebuilt || p.AllowRebuilt {
		return nil
	}
	return control.Rebuilt(p.Request.Name, outcome)
}

// prepare reads the source, uploads it and saves the request, each step
// overlapping the next. An outcome means that there is nothing left to send.
func (p *Publisher) prepare(attempt context.Context, from source, box outbox, d *draft) (ticket control.Ticket, earlier *control.Outcome, _ error) {
	p.Progress.restart()
	work, ctx := errgroup.WithContext(attempt)
	begin := p.begin(attempt, ctx)
	work.Go(func() (err error) {
		ticket, err = begin()
		return err
	})
	work.Go(func() error {
		if p.Request.DryRun {
			dates := newIndexDates()
			d.request.Intent.Dates = dates.bySum
			indexes := p.newUploader(ctx, attempt, work, begin)
			var counting *uploader
			d.estimate, counting = p.newEstimate(ctx, work, begin)
			d.newSink = func() manifest.Sink {
				return dryRunSink{Sink: counting.newBatcher(), indexes: indexes.newBatcher(), dates: dates}
			}
			if err := p.fill(ctx, from, d, begin); err != nil {
				return err
			}
			return cmp.Or(counting.flush(), indexes.flush())
		}
		save := func() error {
			ticket, err := begin()
			if err != nil {
				return err
			}
			earlier, err = box.save(ctx, ticket, d)
			return err
		}
		// Most requests are recognised by their changes, and so are saved once those have
		// been read. A revert must learn that it is a retry before it reads.
		saveFirst := p.reversal != nil
		if saveFirst {
			if err := save(); err != nil {
				return err
			}
			if earlier != nil {
				return nil
			}
		}
		uploads := p.newUploader(ctx, attempt, work, begin)
		d.newSink = uploads.newBatcher
		if err := p.fill(ctx, from, d, begin); err != nil {
			return err
		}
		if err := uploads.flush(); err != nil {
			return err
		}
		if saveFirst {
			return nil
		}
		return save()
	})
	err := work.Wait()
	return ticket, earlier, err
}

// begin asks for a ticket, and returns a function that waits for it while ctx lasts. The call
// has the attempt's context, since the leader is still being confirmed when the upload ends.
func (p *Publisher) begin(attempt, ctx context.Context) func() (control.Ticket, error) {
	var ticket control.Ticket
	answered := make(chan error, 1)
	opening := control.Opening{Name: p.Request.Name, Quick: p.reversal == nil, Staged: p.Request.Stage != "", Uplink: p.bases.rate}
	go func() {
		var err error
		ticket, err = p.Origin.BeginWith(attempt, opening)
		answered <- err
		if err == nil {
			p.Origin.KeepOpen(attempt, ticket.ID)
		}
	}()
	return sync.OnceValues(func() (control.Ticket, error) {
		failure, _, err := receive(ctx, answered)
		if err := cmp.Or(err, failure); err != nil {
			return control.Ticket{}, err
		}
		if !ticket.KeepsEmbargo {
			return control.Ticket{}, control.ErrOlderLeader
		}
		return ticket, nil
	})
}

// fill takes a source through its steps.
func (p *Publisher) fill(ctx context.Context, from source, d *draft, begin func() (control.Ticket, error)) error {
	if from.read != nil {
		if err := from.read(ctx, d); err != nil {
			return err
		}
	}
	ticket, err := begin()
	if err != nil {
		return err
	}
	if err := p.compare(ctx, from, d, ticket); err != nil {
		return err
	}
	if d.request.Sync && d.request.Scope != "" { // which must name its folder
		if err := d.edits.Add(manifest.Change{New: manifest.Entry{Kind: manifest.Dir}}); err != nil {
			return err
		}
	}
	intent := d.request.Intent
	for _, allowed := range p.AllowStaged {
		intent.AllowStaged = append(intent.AllowStaged, d.inScope(allowed))
	}
	intent.OverwriteStaged = p.overwritesStaged
	return cmp.Or(p.noteEmptied(d), d.noteExclusions(p.obeyed))
}

// send asks the origin to apply the changes, whose objects have been uploaded.
func (p *Publisher) send(ctx context.Context, ticket control.Ticket, d *draft) (*control.Outcome, error) {
	p.Progress.committing.Store(true)
	if !p.Request.DryRun {
		p.Reader.Reserve()
	}
	request := d.request
	request.ID = ticket.ID
	request.TakesRebuilt = true
	request.OnNewLeader = func(ctx context.Context) { p.resender.resend(ctx, p.Origin, ticket.ID) }
	var body changes
	request.Folding, body = d.edits.Folded(string(request.Scope))
	if request.Folding == nil {
		body = p.changes(d.edits)
	}
	outcome, err := p.Origin.Publish(ctx, request, body)
	if errors.Is(err, control.ErrNoSuchCall) { // the leader has changed since the ticket
		return nil, control.ErrOlderLeader
	}
	if errors.Is(err, control.ErrIncomplete) {
		// The leader before this one may have taken the request.
		settled, landed, settleErr := p.Origin.Settle(ctx, ticket.ID)
		if settleErr != nil {
			return nil, unsettled(settleErr)
		}
		if landed {
			outcome = settled
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	if outcome.Repeated {
		p.Logger.Warn("this --id was used before, so nothing new was published", "version", outcome.Version)
	}
	p.showNotes(outcome.Notes)
	return &outcome, nil
}

func unsettled(err error) error {
	if errors.Is(err, control.ErrDenied) {
		return err
	}
	return fail.As(fail.ErrUnknownOutcome, "cannot learn whether the last publish was saved: %v", err)
}

// report raises the floor to a saved version, and then tells the user of it.
func (p *Publisher) report(ctx context.Context, outcome control.Outcome, ticket control.Ticket) error {
	note := outcome.Root
	if note == nil { // the version has expired, so the head is above it
		note = ticket.Root
	}
	if note != nil {
		if _, err := p.Reader.RaiseFloor(ctx, note); err != nil {
			return fail.As(fail.ErrUnknownOutcome, "the origin says that it saved version %d, but that cannot be confirmed: %v", outcome.Version, err)
		}
	}
	if err := p.notePrinted(outcome, ticket.Publisher); err != nil && !outcome.Made {
		return fmt.Errorf("there was nothing to change, but the state folder could not note that: %w", err)
	}
	if err := p.Report(outcome); err != nil {
		return fail.As(fail.ErrUnknownOutcome, "version %d is saved, but that could not be reported: %v", outcome.Version, err)
	}
	return nil
}
