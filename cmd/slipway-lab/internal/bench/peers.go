package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

const peerPort = 8000

func (b *bench) peerAddr() string { return fmt.Sprintf("%s:%d", b.origin.Addr, peerPort) }

// withServer runs work while a peer's server, given these settings in the file
// that its last argument names, listens at addr.
func (b *bench) withServer(ctx context.Context, c process.Command, settings, addr string, work func() error) error {
	config := filepath.Join(b.dir, "server.conf")
	c.Args = append(c.Args, config)
	server := &process.Process{Command: c, Log: filepath.Join(b.dir, "server.log")}
	if err := os.WriteFile(config, []byte(settings), 0o644); err != nil {
		return err
	}
	defer server.Stop(stopGrace)
	if err := server.Serve(ctx, addr); err != nil {
		return err
	}
	return work()
}

// rsync pulls from a daemon that serves the source tree itself.
type rsync struct{ *bench }

func (b *bench) runRsync(ctx context.Context) error { return b.withRsyncDaemon(ctx, &rsync{b}) }

func (b *bench) withRsyncDaemon(ctx context.Context, r replicator) error {
	if !b.wants(compared...) {
		return nil
	}
	daemon := command("rsync", "--daemon", "--no-detach", "--port", fmt.Sprint(peerPort), "--config")
	daemon.Place = b.origin.Do
	settings := "use chroot = no\nreverse lookup = no\n[tree]\nmunge symlinks = no\nuid = root\ngid = root\npath = " + b.source.dir
	return b.withServer(ctx, daemon, settings, b.peerAddr(), func() error { return b.compare(ctx, r) })
}

func (r *rsync) pull(ctx context.Context, stdin io.Reader, flags ...string) (cost, error) {
	c := command("rsync", append(flags, "--links", "--perms", "--times", "rsync://"+r.peerAddr()+"/tree/", r.storeDir())...)
	c.Stdin = stdin
	return measure(ctx, c, io.Discard)
}

func (r *rsync) copyTree(ctx context.Context) (cost, error) {
	return r.pull(ctx, nil, "--recursive", "--whole-file", "--inplace")
}

// update is told the paths. It ignores times, since two changes may fall in one second.
func (r *rsync) update(ctx context.Context, c change) (cost, error) {
	return r.pull(ctx, strings.NewReader(c.paths()), "--files-from=-", "--ignore-times", "--compress", "--compress-choice=zstd")
}

// scan makes the listing that a publisher would compare with its last one.
func (r *rsync) scan(ctx context.Context) (cost, error) {
	return measure(ctx, command("sh", "-c", `find "$0" -printf '%P %s %C@\n' | sort --buffer-size=1G`, r.source.dir), io.Discard)
}

// free has no old version to drop, but must keep the copy current.
func (r *rsync) free(ctx context.Context, c change) (cost, error) {
	_, err := r.update(ctx, c)
	return cost{}, err
}

func (*rsync) importTree(context.Context) (cost, error)      { return cost{}, nil }
func (*rsync) publish(context.Context, change) (cost, error) { return cost{}, nil }
func (r *rsync) storeDir() string                            { return filepath.Join(r.dir, "copy") }

func (r *rsync) sum(_ context.Context, path string) (string, error) {
	content, err := os.ReadFile(filepath.Join(r.storeDir(), path))
	return sumOf(content), err
}

// casync keeps a chunk store at the origin. It has no mirror of its own, and
// reads the whole tree for any publish.
type casync struct{ *bench }

func (b *bench) runCasync(ctx context.Context) error {
	if !b.wants(compared...) {
		return nil
	}
	return b.compare(ctx, &casync{b})
}

func (c *casync) command(verb string, args ...string) process.Command {
	return command("casync", append([]string{verb, "--digest=sha256", "--store=" + c.storeDir(), filepath.Join(c.dir, "tree.caidx")}, args...)...)
}

func (c *casync) importTree(ctx context.Context) (cost, error) {
	return measure(ctx, c.command("make", "--compression=zstd", "--with=permissions", "--with=symlinks", c.source.dir), io.Discard)
}

func (c *casync) free(ctx context.Context, _ change) (cost, error) {
	return measure(ctx, c.command("gc"), io.Discard)
}

func (c *casync) sum(ctx context.Context, path string) (string, error) {
	sum, err := c.command("digest", path).Output(ctx)
	return strings.TrimSpace(sum), err
}

func (c *casync) publish(ctx context.Context, _ change) (cost, error) { return c.importTree(ctx) }
func (c *casync) scan(ctx context.Context) (cost, error)              { return c.importTree(ctx) }
func (*casync) copyTree(context.Context) (cost, error)                { return cost{}, nil }
func (*casync) update(context.Context, change) (cost, error)          { return cost{}, nil }
func (c *casync) storeDir() string                                    { return filepath.Join(c.dir, "store") }
