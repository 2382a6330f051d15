// Package swarm is BitTorrent as a peer: libtorrent 2.0 with every advantage. Each
// mirror knows a change's torrent, and has connected to its neighbours, before the data
// exists. Nothing is replicated, signed or synced, no index is sent, and no client reads.
package swarm

import (
	"bufio"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

//go:embed session.py
var script string

// kept is how many earlier changes a node goes on sharing, for mirrors that are behind.
const kept = 4

// Node is where one member of the swarm runs.
type Node struct {
	Python string // one that can import libtorrent
	Place  process.Place
	Addr   netip.AddrPort // for BitTorrent
	Dir    string
}

// session is a running libtorrent.
type session struct {
	Node
	steps io.Writer
	lines *bufio.Scanner
}

// start returns a session that listens, and runs until ctx ends.
func (n Node) start(ctx context.Context) (*session, error) {
	if err := os.MkdirAll(n.Dir, 0o755); err != nil {
		return nil, err
	}
	stdin, steps, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	lines, stdout := io.Pipe()
	context.AfterFunc(ctx, func() { lines.Close() })
	command := process.Command{Path: n.Python, Args: []string{"-c", script, n.Addr.String()}, Place: n.Place, Stdin: stdin,
		Env: []string{"PYTHONPATH=" + os.Getenv("PYTHONPATH"), "LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH")}}
	go func() {
		defer stdin.Close()
		defer steps.Close()
		_, err := command.Meter(ctx, stdout)
		stdout.CloseWithError(errors.New(strings.Replace(fmt.Sprint("libtorrent ended: ", err), script, "session.py", 1)))
	}()
	s := &session{Node: n, steps: steps, lines: bufio.NewScanner(lines)}
	_, err = s.read("ready")
	return s, err
}

// read returns the rest of the session's next line, which must begin as given.
func (s *session) read(prefix string) (string, error) {
	if !s.lines.Scan() {
		return "", s.lines.Err()
	}
	rest, ok := strings.CutPrefix(s.lines.Text(), prefix)
	if !ok {
		return "", fmt.Errorf("libtorrent: %s", s.lines.Text())
	}
	return rest, nil
}

func (s *session) do(step string, p lag.Publish, args ...string) error {
	_, err := fmt.Fprintln(s.steps, strings.Join(append([]string{step, nameOf(p)}, args...), "\t"))
	return err
}

// add tells the session of a publish's torrent. The step is "add" or "seed".
func (s *session) add(step string, p lag.Publish, torrent []byte) error {
	path := filepath.Join(s.Dir, nameOf(p)+".torrent")
	if err := os.WriteFile(path, torrent, 0o644); err != nil {
		return err
	}
	return s.do(step, p, path, s.Dir)
}

func (s *session) connect(p lag.Publish, peers []netip.AddrPort) error {
	var args []string
	for _, peer := range peers {
		args = append(args, peer.String())
	}
	return s.do("connect", p, args...)
}

// removeOld forgets the publish that is too far behind this one to be kept.
func (s *session) removeOld(p lag.Publish) error {
	if p.Number < kept {
		return nil
	}
	return s.do("remove", lag.Publish{Number: p.Number - kept})
}
