package hook

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

const (
	// renewEvery is how long the version of the system's database is believed without another look.
	renewEvery    = time.Minute
	headerTimeout = 5 * time.Second
)

// libalpmServer is the only server of a source for programs that go round pacman's wrapper.
// It does the wrapper's work as their requests arrive, and sends only verified bytes.
type libalpmServer struct {
	sourcesDir, configFile string
	// dbPath has the system's databases and pins, which the server goes by.
	dbPath string
	idle   *time.Timer

	mu        sync.Mutex
	run       *Run
	sources   map[string]*libalpmSource
	refreshes map[string]*refreshes // by Source.RepoID

	counting sync.Mutex
	// active counts the requests under way, also those that wait for mu. There have been some since busySince.
	active    int
	busySince time.Time
}

type libalpmSource struct {
	setup.Source
	folder *pin.Folder
	// refreshed is the version of the database that was sent last.
	refreshed uint64
	// installed is the version of the system's database, as found for its hash at some time.
	installed struct {
		version uint64
		sum     object.ID
		at      time.Time
	}
}

// cameKey is that of [libalpmServer.begin]'s time in a request's context.
type cameKey struct{}

// sentKey is that of a connection's sent in its requests' contexts.
type sentKey struct{}

// sent has the version of each database that a connection was given, by source. Its signature must be of the same.
type sent map[string]uint64

func withSent(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, sentKey{}, sent{})
}

// Libalpm serves /SOURCE/ARCHITECTURE/FILE. If it is started on demand, it ends once it has been idle for a while.
func (r *Run) Libalpm(ctx context.Context, sourcesDir, configFile string, listener net.Listener, onDemand bool) error {
	config, err := setup.ReadPacmanConfig("/", configFile)
	if err != nil {
		return err
	}
	s := newLibalpmServer(r, sourcesDir, configFile, config.PinDir("", ""))
	server := &http.Server{Handler: s.routes(), ReadHeaderTimeout: headerTimeout, ConnContext: withSent}
	var idle <-chan time.Time
	if onDemand {
		idle = s.idle.C
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err = <-failed:
	case <-ctx.Done():
	case <-idle:
	}
	return errors.Join(err, server.Shutdown(ctx))
}

func newLibalpmServer(r *Run, sourcesDir, configFile, dbPath string) *libalpmServer {
	return &libalpmServer{
		sourcesDir: sourcesDir, configFile: configFile, dbPath: dbPath, idle: time.NewTimer(longestRefresh),
		run: r, sources: map[string]*libalpmSource{}, refreshes: map[string]*refreshes{},
	}
}

func (s *libalpmServer) routes() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{source}/{architecture}/{file}", s.answer)
	return routes
}

// begin counts a request, and returns when it came, or those that may have been sent with it.
func (s *libalpmServer) begin() time.Time {
	s.counting.Lock()
	defer s.counting.Unlock()
	s.idle.Stop()
	now := time.Now()
	if s.active++; s.active == 1 {
		s.busySince = now
	}
	return now.Add(-min(now.Sub(s.busySince), time.Second))
}

func (s *libalpmServer) end() {
	s.counting.Lock()
	defer s.counting.Unlock()
	if s.active--; s.active == 0 {
		s.idle.Reset(longestRefresh)
	}
}

func (s *libalpmServer) answer(w http.ResponseWriter, r *http.Request) {
	came := s.begin()
	defer s.end()
	err := s.send(w, r.WithContext(context.WithValue(r.Context(), cameKey{}, came)))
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
			return err
		}
	}
	if !strings.Contains(name, ".pkg.tar") {
		return err
	}
	// A program with a database folder of its own may have refreshed under an earlier pin.
	earlier, readErr := earlierPins(db.pinFile())
	for _, version := range earlier {
		if slices.Contains(versions, version) || trust.Epoch(version) != trust.Epoch(versions[0]) {
			continue
		}
		switch sendErr := sendFile(w, r, source.folder, version, db, name); {
		case errors.Is(sendErr, fail.ErrExpired):
			return err
		case !isAbsent(sendErr):
			return sendErr
		}
	}
	return cmp.Or(readErr, err)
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
	given := ctx.Value(sentKey{}).(sent)
	switch {
	case name == source.Name+packagesDB:
		list, err := s.refresh(ctx, source, db)
		if err != nil {
			return nil, err
		}
		source.refreshed, given[source.Name] = list.Version, list.Version
		return []uint64{list.Version}, movePin(source.Source, source.folder, db.pinFile(), list)
	case name == source.Name+packagesDB+signature && source.refreshed != 0:
		return []uint64{cmp.Or(given[source.Name], source.refreshed)}, nil
	}
	installed := &source.installed
	sum, _ := sumOf(db.file(packagesDB)) // renew reports why it can't be read
	if sum != installed.sum || time.Since(installed.at) > renewEvery {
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

// refresh lists a source in the version for a request for its database.
func (s *libalpmServer) refresh(ctx context.Context, source *libalpmSource, db pacmanDB) (pin.List, error) {
	repo := source.RepoID()
	var names []string
	var wants []want
	for _, other := range loadSources(s.sourcesDir) {
		if other.RepoID() == repo {
			names = append(names, other.Name)
			wants = append(wants, pacmanDB{other, db.dir, db.architecture}.want())
		}
	}
	saved := filepath.Join(s.dbPath, refreshesFile(repo))
	if s.refreshes[repo] == nil {
		s.refreshes[repo] = loadRefreshes(saved)
		if version := s.refreshes[repo].Version; version != 0 {
			s.run.chosen[repo] = version
		}
	}
	if pinned, _ := source.folder.Read(db.pinFile()); pinned.Version > s.run.chosen[repo] { // by the wrapper
		s.refreshes[repo].supersede()
	}
	beside := s.refreshes[repo].Met.After(ctx.Value(cameKey{}).(time.Time)) // also if a later request has overtaken this one
	if s.refreshes[repo].ask(source.Name, s.laterSources(source.Name, names), beside, time.Now()) {
		delete(s.run.chosen, repo)
	}
	list, err := s.run.newest(ctx, source.Source, source.folder, wants)
	if err != nil {
		return list, err
	}
	s.refreshes[repo].Version = list.Version
	return list, s.refreshes[repo].save(saved)
}

// laterSources returns those of a repository's sources that pacman's config has after one.
// If it lacks that one, the program has a config of its own, in which any may follow.
func (s *libalpmServer) laterSources(source string, all []string) []string {
	var order []string
	if config, err := setup.ReadPacmanConfig("/", s.configFile); err == nil {
		for _, included := range config.Pins {
			order = append(order, filepath.Base(included.SourceDir))
		}
	}
	at := slices.Index(order, source)
	return slices.DeleteFunc(all, func(name string) bool { return name == source || at >= 0 && slices.Index(order, name) < at })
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
