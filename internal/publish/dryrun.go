package publish

import (
	"cmp"
	"context"
	"sync"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// dryRun has the origin judge a request, and shows what "slipway diff" would show if it landed.
func (p *Publisher) dryRun(ctx context.Context, ticket control.Ticket, d *draft) error {
	// The effects are all taken in first, so that a pager doesn't hold up the origin.
	effects := workcopy.NewEdits(p.StateDir)
	defer func() { effects.Close() }()
	d.request.Effects = func(_ control.Outcome, all changes) error {
		effects.Close()
		effects = workcopy.NewEdits(p.StateDir)
		return addAll(effects, "", all)
	}
	outcome, err := p.send(ctx, ticket, d)
	if err != nil {
		return err
	}
	if outcome.Repeated { // its id has landed, so it would change nothing
		err := p.Report(control.Outcome{Version: outcome.Version, Repeated: true, Rebuilt: outcome.Rebuilt, FetchBytes: new(uint64)})
		return cmp.Or(err, p.refuseRebuilt(*outcome))
	}
	if d.request.FromStage.Name != "" || p.reversal != nil || p.Copies != nil {
		if err := d.estimate.addUnread(ctx, effects.Changes("")); err != nil {
			return err
		}
	}
	outcome.FetchBytes = new(d.estimate.bytes.Load())
	if err := p.Preview(effects.Changes("")); err != nil {
		return err
	}
	return p.Report(*outcome)
}

// maxDates keeps the dates of each kind of file within 1 MB of a request.
const maxDates = 10_000

// A dryRunSink feeds an [estimate].
type dryRunSink struct {
	manifest.Sink
	// indexes uploads the files that the origin must read to judge the request. No version has them, so no reader gets them.
	indexes manifest.Sink
	dates   *indexDates
	// linked are the files that have an index's name elsewhere.
	linked map[string]bool
}

// forFile returns the sink for one file. A stage's indexes are judged only when it lands.
func (s dryRunSink) forFile(path, stage string) manifest.Sink {
	if stage != "" || (!indexfile.MayBeRead(path) && !s.linked[path]) {
		return s.Sink
	}
	return manifest.PutFunc(func(o object.Object) error { return cmp.Or(s.Put(o), s.indexes.Put(o)) })
}

// indexDates are those that the origin would read from a dry run's files, to which a symlink may give an index's name.
type indexDates struct {
	mu     sync.Mutex
	bySum  map[object.ID]control.IndexDate
	counts map[bool]int // by [control.IndexDate.Release], so that mail and patches crowd out no index
}

func newIndexDates() *indexDates {
	return &indexDates{bySum: map[object.ID]control.IndexDate{}, counts: map[bool]int{}}
}

// note builds one file, and keeps its date if it has one.
func (x *indexDates) note(build func(manifest.Sink) (manifest.Entry, error), into manifest.Sink) (manifest.Entry, error) {
	var first sync.Once
	var date *control.IndexDate
	file, err := build(manifest.PutFunc(func(o object.Object) error {
		first.Do(func() { date = control.ParseIndexDate(o.Plain) })
		return into.Put(o)
	}))
	if err != nil {
		return file, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if date != nil && x.counts[date.Release] < maxDates {
		x.counts[date.Release]++
		x.bySum[file.Sum] = *date
	}
	return file, nil
}
