package slow

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/client"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/rig"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
)

// pin opens a session of a new client, which uses the given servers in order.
func (s *stage) pin(name string, version uint64, servers ...*server) *client.Session {
	o := client.Options{StateDir: filepath.Join(s.Scratch, name), Logger: slog.New(slog.DiscardHandler)}
	for _, server := range servers {
		o.Mirrors = append(o.Mirrors, server.URL)
	}
	c, err := client.Open(s.cluster.Repo, o)
	s.must(err)
	session, err := c.Pin(s.ctx)
	s.must(err)
	s.beside(func() { <-s.ctx.Done(); _ = errors.Join(session.Close(), c.Close()) })
	if session.Version() != version {
		s.must(errors.New("the session is not on the newest version"))
	}
	return session
}

func (s *stage) catalog(version uint64) standin.File {
	before := s.state(version)
	before.Routine--
	return before.Next(standin.Routine).Payload[0]
}

// awaitExpiry returns when a server's status no longer counts a version.
func (m *server) awaitExpiry(version uint64) {
	m.stage.until("expiry on "+m.Name, func() bool { return m.status().Oldest > version })
}

// straddle gives each kind of reader a version of its own, so that none lives
// on another's hold. Every version has its own catalog.
func straddle(s *stage) {
	const retention, long = 20 * time.Second, 30 * time.Second
	s.found(3, retention, s.tree(25e6))
	slow := s.addMirror("slow", "--no-relay")
	fast := s.addMirror("fast", "--no-relay")
	origin := s.originNodes()
	rate := units.Rate(float64(s.storedTree()) / long.Seconds())
	s.must(slow.host.Shape(s.ctx, rate, rate))
	slow.start()
	fast.start()
	s.until("the slow mirror's target", func() bool { return slow.status().Progress != nil })
	next := func() (version uint64) {
		version = s.publish(standin.Routine)
		fast.await(version)
		return version
	}
	fast.await(1)
	active := s.pin("active", next(), append([]*server{fast}, origin...)...)
	start := time.Now()
	idle := s.pin("idle", next(), append([]*server{fast}, origin...)...)
	begun := next()
	response := fast.open(begun, standin.CatalogPath)
	defer response.Body.Close()
	next()

	transfer := s.beside(func() {
		version := slow.await(1).Version
		s.expect(version == 1 && time.Since(start) > retention, "a transfer finished version %d, %.0f s after it was superseded under a retention of %v", version, time.Since(start).Seconds(), retention)
		slow.checkWhole(version)
	})
	download := s.beside(func() {
		var content []byte
		for piece := make([]byte, 16<<10); time.Since(start) < long; s.sleep(200 * time.Millisecond) {
			n, err := io.ReadFull(response.Body, piece)
			s.must(err)
			content = append(content, piece[:n]...)
		}
		gone := fast.answer(begun)
		rest, err := io.ReadAll(response.Body)
		s.checkFile(begun, s.catalog(begun), append(content, rest...), err)
		s.expect(gone == http.StatusGone, "a plain GET ended with the right bytes while new ones got %d", gone)
	})
	files := s.state(active.Version()).Files
	read := 0
	s.checkFiles(active.Version(), func(path string) ([]byte, error) {
		read++
		s.sleep(time.Until(start.Add(long * time.Duration(read) / time.Duration(files))))
		return active.ReadFile(path)
	})
	s.expect(time.Since(start) > retention, "a session read its whole version, ending %.0f s after it was superseded", time.Since(start).Seconds())
	transfer()
	download()

	for _, server := range append(origin, fast) {
		server.awaitExpiry(idle.Version())
		if code := server.answer(idle.Version()); code != http.StatusGone {
			s.expect(false, "%s answered %d for an expired version", server.Name, code)
		}
	}
	_, err := idle.ReadFile(standin.CatalogPath)
	s.expect(errors.Is(err, client.ErrExpired), "an idle session got: %v", err)
	_, err = s.cluster.Run(s.ctx, "cat", "--version", "3", standin.SerialPath)
	s.expect(cluster.ExitCode(err) == 5, "cat of that version exited with %d", cluster.ExitCode(err))
}

func failover(s *stage) {
	s.found(3, time.Minute, s.tree(25e6))
	first := s.addMirror("first", "--no-relay")
	skipper := s.addMirror("skipper", "--no-relay")
	pinned := s.publish(standin.Small)
	first.start()
	first.await(pinned)
	first.shape(20)
	session := s.pin("client", pinned, append([]*server{first, skipper}, s.originNodes()...)...)
	for range 5 {
		s.publish(standin.Small)
	}
	skipper.start()
	skipper.await(s.head())
	s.expect(skipper.answer(pinned) == http.StatusConflict, "the second mirror skipped version %d", pinned)

	file, err := session.Open(standin.CatalogPath)
	s.must(err)
	defer file.Close()
	begun := make([]byte, 1e6)
	_, err = io.ReadFull(file, begun)
	s.must(err)
	first.Kill()
	fromOrigin := s.sent()
	fromSkipper := skipper.status().SentBytes
	rest, err := io.ReadAll(file)
	s.checkFile(pinned, s.catalog(pinned), append(begun, rest...), err)
	s.checkFiles(pinned, session.ReadFile)
	fromOrigin = s.sent() - fromOrigin
	fromSkipper = skipper.status().SentBytes - fromSkipper
	replaced := s.replacedSince(pinned)
	s.expect(fromOrigin <= replaced*11/10+1e6, "with its mirror killed inside a file, the session read all of version %d: %v from the second mirror, and %v from the origin for %v since replaced",
		pinned, units.Bytes(fromSkipper), units.Bytes(fromOrigin), units.Bytes(replaced))
}

// replacedSince adds up the files of a version that later small changes have rewritten.
func (s *stage) replacedSince(version uint64) (bytes uint64) {
	rewritten := map[string]bool{}
	for before := version; before < s.head(); before++ {
		for _, file := range s.state(before).Next(standin.Small).Files() {
			rewritten[file.Path] = true
		}
	}
	for file := range s.state(version).Tree().All() {
		if rewritten[file.Path] {
			bytes += uint64(file.Size)
		}
	}
	return bytes
}

func downtime(s *stage) {
	const retention, away = 10 * time.Second, 25 * time.Second
	s.found(3, retention, s.tree(1e6))
	m := s.addMirror("mirror")
	m.start()
	m.await(1)
	servers := append(s.originNodes(), m)
	outages := []struct {
		name       string
		begin, end func(*server)
	}{
		{"killed", func(m *server) { m.Kill() }, (*server).start},
		{"frozen", func(m *server) { m.Pause() }, func(m *server) { m.Resume() }},
	}
	for _, outage := range outages {
		old := s.head()
		start := time.Now()
		m.await(s.publish(standin.Routine))
		s.sleep(retention / 2)
		for _, server := range servers {
			outage.begin(server)
		}
		s.sleep(away)
		for _, server := range servers {
			outage.end(server)
		}
		s.timeExpiry(fmt.Sprint(outage.name, " for ", away), old, start.Add(away), retention, servers[0], m)
	}
}

// timeExpiry checks that each server keeps a version for the retention after since.
func (s *stage) timeExpiry(trouble string, version uint64, since time.Time, retention time.Duration, servers ...*server) {
	var waits []func()
	for _, server := range servers {
		waits = append(waits, s.beside(func() {
			server.awaitExpiry(version)
			up := time.Since(since)
			s.expect(up >= retention && up < 3*retention, "%s, %s kept a version for %.1f s of running time, owing %v", trouble, server.Name, up.Seconds(), retention)
		}))
	}
	for _, wait := range waits {
		wait()
	}
}

func clock(s *stage) {
	s.skipped = !rig.HasClock(s.Binary)
	if s.skipped {
		return
	}
	const retention, day = 10 * time.Second, 24 * time.Hour
	s.found(3, retention, s.tree(1e6))
	m := s.addMirror("mirror")
	file := filepath.Join(s.Scratch, "clock")
	servers := append(s.originNodes(), m)
	s.must(rig.SetClock(file, 0))
	for _, server := range servers {
		server.Kill()
		server.Env = append(server.Env, rig.ClockVariable+"="+file)
		server.start()
	}
	m.await(1)
	for _, offset := range []time.Duration{10 * day, -10 * day} {
		old := s.head()
		start := time.Now()
		m.await(s.publish(standin.Routine))
		s.sleep(retention / 4)
		s.must(rig.SetClock(file, offset))
		s.sleep(retention / 4)
		m.Kill() // what it saved was by the old clock
		m.start()
		s.timeExpiry(fmt.Sprintf("with every clock set to %+d days", int(offset/day)), old, start, retention, servers[0], m)
	}
}
