package peers

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
)

// OSTree has each mirror pull an archive repository from its parent's static
// file server, which the lab provides.
type OSTree struct{}

const branch = "tree"

func ostree(ctx context.Context, n *Node, verb string, args ...string) (string, error) {
	return process.Command{Path: "ostree", Place: n.Do, Args: append([]string{verb, "--repo=" + n.Dir}, args...)}.Output(ctx)
}

// Start makes the node's repository, and serves it if it feeds others.
func (OSTree) Start(ctx context.Context, n *Node) error {
	if _, err := ostree(ctx, n, "init", "--mode=archive"); err != nil {
		return err
	}
	const settings = `[core]
repo_version=1
mode=archive-z2
min-free-space-percent=0
[archive]
zlib-level=1
[remote "parent"]
url=http://set.for.each.pull
gpg-verify=false
`
	if err := os.WriteFile(filepath.Join(n.Dir, "config"), []byte(settings), 0o644); err != nil {
		return err
	}
	if !n.Feeds {
		return nil
	}
	return n.Do(func() error {
		listener, err := net.Listen("tcp", serverAddr(n))
		if err != nil {
			return err
		}
		server := &http.Server{Handler: http.FileServer(http.Dir(n.Dir))}
		context.AfterFunc(ctx, func() { server.Close() })
		go server.Serve(listener) //nolint:errcheck // pulls fail if it stops early
		return nil
	})
}

// Commit lays the staged files over the last commit.
func (o OSTree) Commit(ctx context.Context, n *Node, staged string, _ []string) error {
	args := []string{"--branch=" + branch, "--no-xattrs"}
	if _, err := os.Stat(filepath.Join(n.Dir, "refs", "heads", branch)); err == nil {
		args = append(args, "--base="+branch) // --tree=ref would compress every file again
	}
	_, err := ostree(ctx, n, "commit", append(args, "--tree=dir="+staged)...)
	return err
}

// Update pulls the parent's newest commit. A parent that prunes while a slow
// child pulls makes it fail, so it tries again, keeping what it has.
func (OSTree) Update(ctx context.Context, n *Node, _ []string) (err error) {
	for range 20 {
		_, err = ostree(ctx, n, "pull", "--mirror", "--disable-static-deltas", "--url=http://"+serverAddr(n.Parent), "parent", branch)
		if err == nil || !delay.For(ctx, 50*time.Millisecond) {
			break
		}
	}
	return err
}

// Read reads a file of the node's newest commit.
func (OSTree) Read(ctx context.Context, n *Node, path string, length int64) ([]byte, error) {
	const script = `ostree cat --repo="$1" "$2" "$3" | head -c "$4"`
	content, err := process.Command{Path: "sh", Args: []string{"-c", script, "sh", n.Dir, branch, path, fmt.Sprint(length)}}.Output(ctx)
	return []byte(content), err
}

// Tidy keeps the newest three commits.
func (OSTree) Tidy(ctx context.Context, n *Node) error {
	_, err := ostree(ctx, n, "prune", "--refs-only", "--depth=2")
	return err
}
