package hook

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// libalpmIdleLimit is how long the service waits for another request. systemd starts it again.
	libalpmIdleLimit = time.Minute
	// commandPause is the longest pause between two requests of one refresh.
	commandPause = 5 * time.Second
)

// libalpmServer is the only server of a source for programs that go round pacman's wrapper.
// It does the wrapper's work as their requests arrive, and sends only verified bytes.
type libalpmServer struct {
	sourcesDir string
	// dbPath has the system's databases and pins, which the server goes by.
	dbPath string
	idle   *time.Timer

	mu      sync.Mutex
	run     *Run
	sources map[string]*libalpmSource
	active  int
	lastEnd time.Time
}

type libalpmSource struct {
	setup.Source
	folder *pin.Folder
	// refreshed is the version of the database that was sent last, and inRun says that the present refresh has had it.
	refreshed uint64
	inRun     bool
	// installed is the version of the system's database, as found for its hash at some time.
	installed struct {
		version uint64
		sum     object.ID
		at      time.Time
	}
}

// Libalpm serves /SOURCE/ARCHITECTURE/FILE until it has been idle for a while.
func (r *Run) Libalpm(ctx context.Context, sourcesDir, configFile string, listener net.Listener) error {
	config, err := setup.ReadPacmanConfig("/", configFile)
	if err != nil {
		return err
	}
	s := newLibalpmServer(r, sourcesDir, config.PinDir("", ""))
	server := &http.Server{Handler: s.routes(), ReadHeaderTimeout: commandPause}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err = <-failed:
	case <-ctx.Done():
	case <-s.idle.C:
	}
	return errors.Join(err, server.Shutdown(ctx))
}

func newLibalpmServer(r *Run, sourcesDir, dbPath string) *libalpmServer {
	return &libalpmServer{sourcesDir: sourcesDir, dbPath: dbPath, idle: time.NewTimer(libalpmIdleLimit), run: r, sources: map[string]*libalpmSource{}}
}

func (s *libalpmServer) routes() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{source}/{architecture}/{file}", s.answer)
	return routes
}

func (s *libalpmServer) answer(w http.ResponseWriter, r *http.Request) {
	defer s.begin()()
	err := s.send(w, r)
	switch {
	case err == nil:
		return
	case isAbsent(err) || errors.Is(err, fail.ErrNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	case errors.Is(err, fail.ErrTakenDown):
		http.Error(w, err.Error(), http.StatusUnavailableForLegalReasons)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
	s.run.warn(r.PathValue("source"), err) // pacman shows only the status
}

// begin counts a request as under way until end is called.
func (s *libalpmServer) begin() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.active == 0 && time.Since(s.lastEnd) > commandPause {
		s.newRefresh()
	}
	s.active++
	s.idle.Stop()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lastEnd = time.Now()
		if s.active--; s.active == 0 {
			s.idle.Reset(libalpmIdleLimit)
		}
	}
}

// newRefresh lets the next database be of a newer version than the last.
func (s *libalpmServer) newRefresh() {
	clear(s.run.chosen)
	for _, source := range s.sources {
		source.inRun = false
	}
}

func (s *libalpmServer) send(w http.ResponseWriter, r *http.Request) error {
	name, architecture := r.PathValue("file"), r.PathValue("architecture")
	if setup.CheckName(r.PathValue("source")) != nil || strings.Contains(name+architecture, "/") || architecture == ".." {
		return fail.As(fail.ErrNotFound, "there is no such file")
	}
	source, err := s.source(r.PathValue("source"))
	if err != nil {
		return err
	}
	db := pacmanDB{source: source.Source, dir: s.dbPath, architecture: architecture}
	if err = s.sendFrom(w, r, source, db, name); errors.Is(err, fail.ErrExpired) { // since the pin was last renewed
		s.mu.Lock()
		source.installed.at = time.Time{}
		s.mu.Unlock()
		err = s.sendFrom(w, r, source, db, name)
	}
	return err
}

func (s *libalpmServer) sendFrom(w http.ResponseWriter, r *http.Request, source *libalpmSource, db pacmanDB, name string) error {
	versions, err := s.versionsFor(r.Context(), source, db, name)
	if err != nil {
		return err
	}
	for _, version := range versions {
		if err = sendFile(w, r, source.folder, version, db, name); !isAbsent(err) {
			break
		}
	}
	return err
}

func (s *libalpmServer) source(name string) (*libalpmSource, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sources[name] == nil {
		dir := filepath.Join(s.sourcesDir, name)
		if _, err := os.Stat(dir); err != nil {
			return nil, fail.As(fail.ErrNotFound, "there is no such source: %w", err)
		}
		source, err := setup.Load(dir)
		if err != nil {
			return nil, err
		}
		folder, err := s.run.open(source, pinlist.PacmanWrapper, pin.EnvironmentProxy)
		if err != nil {
			return nil, err
		}
		s.sources[name] = &libalpmSource{Source: source, folder: folder}
	}
	return s.sources[name], nil
}

// versionsFor returns the versions to look for a file in. A request for the database moves the pin.
// A package is of the system's database, or else of the pin's, which a check for updates keeps elsewhere.
func (s *libalpmServer) versionsFor(ctx context.Context, source *libalpmSource, db pacmanDB, name string) ([]uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case name == source.Name+packagesDB:
		if source.inRun {
			s.newRefresh()
		}
		list, err := s.run.newest(ctx, source.Source, source.folder)
		if err != nil {
			return nil, err
		}
		source.refreshed, source.inRun = list.Version, true
		return []uint64{list.Version}, movePin(source.Source, source.folder, db.pinFile(), list)
	case name == source.Name+packagesDB+signature && source.refreshed != 0:
		return []uint64{source.refreshed}, nil
	}
	installed := &source.installed
	sum, _ := sumOf(db.file(packagesDB)) // renew reports why it can't be read
	if sum != installed.sum || time.Since(installed.at) > libalpmIdleLimit {
		list, err := db.renew(ctx, source.folder, s.run.notices)
		if list.Version == 0 {
			return nil, err
		}
		if err != nil {
			s.run.warn(source.Name, err)
		}
		installed.version, installed.sum, installed.at = list.Version, sum, time.Now()
	}
	pinned, err := source.folder.Read(db.pinFile())
	return []uint64{installed.version, max(pinned.Version, installed.version)}, err
}

// sendFile gives no time, or pacman would keep a database that is dated later.
func sendFile(w http.ResponseWriter, r *http.Request, folder *pin.Folder, version uint64, db pacmanDB, name string) error {
	treePath := path.Join(db.treePath(), name)
	s, err := folder.Reader.At(r.Context(), version, treePath)
	if err != nil {
		return err
	}
	defer s.Close()
	file, err := openFile(r.Context(), s, treePath)
	if err != nil {
		return err
	}
	defer file.Close()
	var content io.ReaderAt = file
	if held, err := os.Open(filepath.Join(db.syncDir(), name)); err == nil { // an unchanged database needs no download
		defer held.Close()
		if sum, err := sumOfReader(held); err == nil && sum == file.Sum {
			content = held
		}
	}
	// Once the reply has begun, a failure can only cut it short.
	if _, err := content.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(content, 0, int64(file.Size)))
	return nil
}
