package redirector

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/serve"
)

const (
	// self stands among the mirrors for the redirector, and otherFiles among the files for those that a day has no room for. No key or path has these names.
	self       = "(redirector)"
	otherFiles = "/other"
	// maxPathBytes bounds the paths that a day counts apart: about 300,000.
	maxPathBytes = 24 << 20
	saveEvery    = 5 * time.Minute
	keptDays     = 400
	reportFiles  = 1000
)

// downloads counts packages and lone files by path, mirror and day. Each day is a file in a folder.
type downloads struct {
	dir          string
	logger       *slog.Logger
	files, bytes *prometheus.CounterVec
	reporting    sync.Mutex // one report at a time, since each sorts a day

	mu sync.Mutex
	// unsaved is what has been counted since the last save, by day.
	unsaved map[int64]*unsaved
	// counters has each mirror's metrics, which are slow to find by their labels.
	counters map[string]counters
}

type counters struct{ files, bytes prometheus.Counter }

type unsaved struct {
	files   pathCounts
	mirrors map[string]tally
}

func (u *unsaved) addTo(d *day) {
	u.files.addTo(d)
	d.add(&day{Mirrors: u.mirrors})
}

type day struct {
	Files     map[string]uint64 `json:"files"`
	Mirrors   map[string]tally  `json:"mirrors"`
	pathBytes int
}

type tally struct {
	Downloads uint64 `json:"downloads"`
	Bytes     uint64 `json:"bytes"`
}

func newDay() *day { return &day{Files: map[string]uint64{}, Mirrors: map[string]tally{}} }

func (d *day) addFile(path string, count uint64) {
	if _, known := d.Files[path]; !known {
		if d.pathBytes += len(path); d.pathBytes > maxPathBytes {
			path = otherFiles
		}
	}
	d.Files[path] += count
}

func (t tally) plus(other tally) tally {
	return tally{t.Downloads + other.Downloads, t.Bytes + other.Bytes}
}

func (d *day) add(other *day) {
	for path, count := range other.Files {
		d.addFile(path, count)
	}
	for name, t := range other.Mirrors {
		d.Mirrors[name] = d.Mirrors[name].plus(t)
	}
}

func newDownloads(dir string, registry *prometheus.Registry, logger *slog.Logger) *downloads {
	counter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"mirror"})
	}
	return &downloads{
		dir: dir, logger: logger, unsaved: map[int64]*unsaved{}, counters: map[string]counters{},
		files: counter("slipway_redirector_downloads_total", "Packages and lone files, by the mirror that they were sent to."),
		bytes: counter("slipway_redirector_download_bytes_total", "Their sizes."),
	}
}

const secondsADay = 24 * 60 * 60

func (ds *downloads) count(r *request, mirror string, size uint64) {
	if r.isHead() || !r.isDownload() {
		return
	}
	today := time.Now().Unix() / secondsADay
	ds.mu.Lock()
	defer ds.mu.Unlock()
	metrics, known := ds.counters[mirror]
	if !known {
		metrics = counters{ds.files.WithLabelValues(mirror), ds.bytes.WithLabelValues(mirror)}
		ds.counters[mirror] = metrics
	}
	metrics.files.Inc()
	metrics.bytes.Add(float64(size))
	counted := ds.unsaved[today]
	if counted == nil {
		counted = &unsaved{newPathCounts(), map[string]tally{}}
		ds.unsaved[today] = counted
	}
	counted.files.add(r.path)
	counted.mirrors[mirror] = counted.mirrors[mirror].plus(tally{1, size})
}

func (ds *downloads) path(number int64) string {
	return filepath.Join(ds.dir, time.Unix(number*secondsADay, 0).UTC().Format(time.DateOnly)+".json")
}

// load returns what has been saved of a day. The caller holds reporting.
func (ds *downloads) load(number int64) (*day, error) {
	d := newDay()
	err := durable.ReadJSON(ds.path(number), d)
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	whole := newDay() // a damaged file gives what it can
	whole.add(d)
	return whole, nil
}

// run saves the counts now and then, and when ctx ends.
func (ds *downloads) run(ctx context.Context) {
	for running := true; running; {
		running = delay.For(ctx, saveEvery)
		if err := ds.save(); err != nil {
			ds.logger.Warn("some download counts could not be saved", "cause", err)
		}
	}
}

func (ds *downloads) save() (err error) {
	ds.reporting.Lock()
	defer ds.reporting.Unlock()
	ds.mu.Lock()
	days := ds.unsaved
	ds.unsaved = map[int64]*unsaved{}
	ds.mu.Unlock()
	for number, counted := range days {
		d, loadErr := ds.load(number)
		if loadErr != nil {
			return loadErr
		}
		counted.addTo(d)
		err = errors.Join(err, durable.MkdirAll(ds.dir, 0o700), durable.WriteJSON(ds.path(number), d), os.RemoveAll(ds.path(number-keptDays)))
	}
	return err
}

// report answers /-/downloads/DAY, with the most downloaded files that begin with any ?prefix.
func (ds *downloads) report(x serve.Exchange, date string) error {
	date = cmp.Or(date, time.Now().UTC().Format(time.DateOnly))
	at, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return serve.Refusal(http.StatusNotFound, "name a day in UTC, as in /-/downloads/2027-01-08")
	}
	d, err := ds.summary(at.Unix()/secondsADay, x.URL.Query().Get("prefix"))
	if err != nil {
		return serve.Unavailable(err)
	}
	x.Reply().Header().Set("Content-Type", "application/json")
	return json.NewEncoder(x.Reply()).Encode(struct {
		Day string `json:"day"`
		*day
	}{date, d})
}

func (ds *downloads) summary(number int64, prefix string) (*day, error) {
	if !ds.reporting.TryLock() {
		return nil, errors.New("another report is being made")
	}
	defer ds.reporting.Unlock()
	d, err := ds.load(number)
	if err != nil {
		return nil, err
	}
	ds.mu.Lock()
	if counted := ds.unsaved[number]; counted != nil {
		copied := unsaved{counted.files.snapshot(), maps.Clone(counted.mirrors)}
		ds.mu.Unlock()
		copied.addTo(d)
	} else {
		ds.mu.Unlock()
	}
	maps.DeleteFunc(d.Files, func(path string, _ uint64) bool { return !strings.HasPrefix(path, prefix) })
	ranked := slices.SortedFunc(maps.Keys(d.Files), func(a, b string) int { return cmp.Or(cmp.Compare(d.Files[b], d.Files[a]), cmp.Compare(a, b)) })
	for _, path := range ranked[min(len(ranked), reportFiles):] {
		delete(d.Files, path)
	}
	return d, nil
}
