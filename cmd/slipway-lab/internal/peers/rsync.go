package peers

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/fleet"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

// Rsync pushes the changed paths to a daemon on each mirror.
type Rsync struct {
	Logs  string
	Flags []string // for each push
}

func serverAddr(n *Node) string { return fmt.Sprintf("%s:%d", n.Addr, fleet.MirrorPort) }

// Start runs a mirror's daemon, and waits until it listens.
func (r Rsync) Start(ctx context.Context, n *Node) error {
	settings := fmt.Sprintf("use chroot = no\nreverse lookup = no\nlog file = /dev/stderr\n"+
		"[tree]\npath = %s\nread only = no\nmunge symlinks = no\nuid = root\ngid = root\n", n.Dir)
	if err := cmp.Or(os.MkdirAll(n.Dir, 0o755), os.WriteFile(n.Dir+".conf", []byte(settings), 0o644)); err != nil {
		return err
	}
	if n.Parent == nil {
		return nil
	}
	daemon := &process.Process{Log: filepath.Join(r.Logs, n.Name+".log"), Command: process.Command{Path: "rsync", Place: n.Do,
		Args: []string{"--daemon", "--no-detach", "--config", n.Dir + ".conf", "--port", fmt.Sprint(fleet.MirrorPort)}}}
	context.AfterFunc(ctx, daemon.Kill)
	return daemon.Serve(ctx, serverAddr(n))
}

// Commit renames each file into place.
func (Rsync) Commit(_ context.Context, n *Node, staged string, paths []string) error {
	for _, path := range paths {
		to := filepath.Join(n.Dir, path)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(to), 0o755), os.Rename(filepath.Join(staged, path), to)); err != nil {
			return err
		}
	}
	return nil
}

// Update pushes from the parent. It ignores times, since two changes may fall
// in one second and keep a file's size.
func (r Rsync) Update(ctx context.Context, n *Node, paths []string) error {
	args := append([]string{"--links", "--perms", "--ignore-times", "--files-from=-"}, r.Flags...)
	_, err := process.Command{Path: "rsync", Place: n.Parent.Do, Stdin: strings.NewReader(strings.Join(paths, "\n")),
		Args: append(args, n.Parent.Dir, "rsync://"+serverAddr(n)+"/tree")}.Output(ctx)
	return err
}

// Read reads the node's file.
func (Rsync) Read(_ context.Context, n *Node, path string, length int64) ([]byte, error) {
	f, err := os.Open(filepath.Join(n.Dir, path))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, length))
}

// Tidy has nothing to do: rsync keeps no old versions.
func (Rsync) Tidy(context.Context, *Node) error { return nil }
