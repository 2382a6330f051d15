package slow

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"syscall"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// server is an origin node or a mirror, watched from its own host so that the
// watching costs its link nothing.
type server struct {
	*cluster.Server
	stage *stage
	host  *network.Host
	http  *http.Client
}

func (s *stage) watch(watched *cluster.Server, host *network.Host) *server {
	dial := func(ctx context.Context, network, addr string) (conn net.Conn, err error) {
		err = host.Do(func() error {
			conn, err = new(net.Dialer).DialContext(ctx, network, addr)
			return err
		})
		return conn, err
	}
	return &server{watched, s, host, &http.Client{Transport: &http.Transport{DialContext: dial, DisableCompression: true}}}
}

func (s *stage) originNodes() (nodes []*server) {
	for _, node := range s.cluster.Origins {
		nodes = append(nodes, s.watch(node, s.origin))
	}
	return nodes
}

// addMirror returns a mirror on a new, unshaped host, ready to start.
func (s *stage) addMirror(name string, flags ...string) *server {
	host := s.addHost()
	mirror, err := s.cluster.AddMirror(s.ctx, name, host.Addr.String()+":8080", host.Do, flags...)
	s.must(err)
	return s.watch(mirror, host)
}

// sent returns the bytes that have left the origin's host, with their headers.
func (s *stage) sent() uint64 {
	sent, err := s.origin.Sent()
	s.must(err)
	return sent
}

// received is the same for those that have reached the server's.
func (m *server) received() uint64 {
	received, err := m.host.Received()
	m.stage.must(err)
	return received
}

func (m *server) shape(mbit units.Rate) units.Rate {
	m.stage.must(m.host.Shape(m.stage.ctx, mbit*roster.Mbit, mbit*roster.Mbit/2))
	return mbit * roster.Mbit
}

func (m *server) start() { m.stage.must(m.Start()) }

// status is zero while the server doesn't answer. Asking holds no version.
func (m *server) status() wire.Status {
	status, _ := wire.NewClient(m.URL, m.http).Status(m.stage.ctx)
	return status
}

// await returns the first status that offers at least the given version.
func (m *server) await(version uint64) (status wire.Status) {
	m.stage.until(fmt.Sprintf("version %d on %s", version, m.Name), func() bool {
		status = m.status()
		return status.Version >= version
	})
	return status
}

// open begins a plain GET of a file. The caller closes its body.
func (m *server) open(version uint64, path string) *http.Response {
	request, err := http.NewRequestWithContext(m.stage.ctx, http.MethodGet, fmt.Sprintf("%s/v/%d/%s", m.URL, version, path), nil)
	m.stage.must(err)
	response, err := m.http.Do(request)
	m.stage.must(err)
	return response
}

func (m *server) answer(version uint64) int {
	response := m.open(version, standin.SerialPath)
	defer response.Body.Close()
	return response.StatusCode
}

// checkWhole reads every file of a version from this server alone.
func (m *server) checkWhole(version uint64) {
	m.stage.checkFiles(version, func(path string) ([]byte, error) { return m.read(version, path) })
}

func (m *server) checkServed(version uint64, file standin.File) {
	content, err := m.read(version, file.Path)
	m.stage.checkFile(version, file, content, err)
}

func (m *server) read(version uint64, path string) ([]byte, error) {
	return cluster.Get(m.stage.ctx, m.http, fmt.Sprintf("%s/v/%d/%s", m.URL, version, path))
}

// checkFiles ends the scenario unless read gives every file of a version exactly.
func (s *stage) checkFiles(version uint64, read func(path string) ([]byte, error)) {
	for file := range s.state(version).Tree().All() {
		if file.Target == "" {
			content, err := read(file.Path)
			s.checkFile(version, file, content, err)
		}
	}
}

func (s *stage) checkFile(version uint64, file standin.File, content []byte, err error) {
	s.must(err)
	if !bytes.Equal(content, file.Bytes()) {
		s.must(fmt.Errorf("%s has wrong bytes for version %d", file.Path, version))
	}
}

// diskUse is the space that a folder under the server's data takes, as du counts it.
func (m *server) diskUse(dir string) (used uint64) {
	// Files come and go meanwhile.
	_ = filepath.WalkDir(filepath.Join(m.Data, dir), func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			used += uint64(stat.Blocks) * 512
		}
		return nil
	})
	return used
}

// storedTree is what a copy of version 1 must move: its files compressed, and its
// manifests. Ask before anything else is published.
func (s *stage) storedTree() uint64 { return s.originNodes()[0].diskUse("store/packs") }

func (s *stage) treeBytes(version uint64) (bytes uint64) {
	for file := range s.state(version).Tree().All() {
		bytes += uint64(file.Size)
	}
	return bytes
}

func timeFor(bytes uint64, rate units.Rate) time.Duration {
	return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
}
