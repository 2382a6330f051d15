package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

var errnos = map[syscall.Errno]history.Outcome{
	syscall.ESTALE: history.Expired, syscall.EIO: history.Unavailable, syscall.EACCES: history.TakenDown, syscall.ENOENT: history.NotFound,
}

// A mountUser reads with plain system calls, and trusts whatever they don't call an error.
type mountUser struct {
	*actor
	dir        string
	restricted bool
}

// useMount mounts the repository and reads it, until ctx ends. Given a mirror, the mount
// has no other server and little patience, so that faults make its reads fail.
func (a *actor) useMount(ctx context.Context, mirror string) {
	u := mountUser{actor: a, dir: a.scratch("mount"), restricted: mirror != ""}
	args := []string{"mount", u.dir}
	if u.restricted {
		args = append(args, "--mirror", mirror, "--timeout", "500ms")
	}
	mount := &process.Process{Command: command(a.cli, args...), Log: u.dir + ".log"}
	if err := u.start(ctx, mount); err != nil {
		a.Recorder.Incident("%s never started: %v", a.name, err)
		mount.Kill()
		return
	}
	refusals := mount.Crashes()
	for mount.Running() && a.rest(ctx, 150*time.Millisecond) {
		u.visit(ctx)
	}
	if !mount.Stop(a.Settle) || mount.Crashes() > refusals {
		log, _ := os.ReadFile(mount.Log) // only a help with the incident
		a.Recorder.Incident("%s ended by itself, or not on SIGTERM: %s", a.name, log)
	}
}

// start runs the mount until it shows. It refuses to start while no server offers a version.
func (u mountUser) start(ctx context.Context, mount *process.Process) error {
	for u.rest(ctx, 100*time.Millisecond) {
		if _, err := os.Stat(filepath.Join(u.dir, "v")); err == nil {
			return nil
		}
		if err := errors.Join(os.MkdirAll(u.dir, 0o755), mount.Start()); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// visit reads the newest version: its index and what that names, and sometimes a large
// file, a whole folder or a file that is taken down.
func (u mountUser) visit(ctx context.Context) {
	var version uint64
	u.call(history.Read{Ask: history.Newest}, func(read *history.Read) error {
		line, err := os.ReadFile(filepath.Join(u.dir, "latest"))
		version = number(strings.TrimSpace(string(line)))
		read.Version = version
		return err
	})
	if version < u.first {
		return
	}
	names := parseIndex(u.file(version, indexPath))
	if len(names) == 0 || !u.rest(ctx, 200*time.Millisecond) {
		return
	}
	u.file(version, names[u.IntN(len(names))])
	u.file(version, editedPath(u.IntN(editedFiles)))
	if name := u.anyOrdered(); name != "" {
		u.file(version, name)
	}
	switch u.IntN(4) {
	case 0:
		u.file(version, u.bulkPath())
	case 1:
		u.folder(version, []string{poolDir, sharedDir}[u.IntN(2)])
	}
}

func (u mountUser) pathOf(version uint64, name string) string {
	return filepath.Join(u.dir, "v", fmt.Sprint(version), u.inFolder(name))
}

// file returns a file's bytes, or nil.
func (u mountUser) file(version uint64, name string) (content []byte) {
	u.call(history.Read{Ask: history.Named, Version: version}, func(read *history.Read) error {
		got, err := os.ReadFile(u.pathOf(version, name))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			read.Files = history.Files{name: ""}
		case err != nil:
			read.Refused = name
			return err
		default:
			content = got
			read.Files = history.Files{name: history.Digest(got)}
		}
		return nil
	})
	return content
}

func (u mountUser) folder(version uint64, name string) {
	u.call(history.Read{Ask: history.Named, Version: version}, func(read *history.Read) error {
		files, err := readTree(u.pathOf(version, name), name)
		if err == nil {
			read.Files = files
			read.All = name
		}
		return err
	})
}

// call records one use of the mount, which fills in what it got.
func (u mountUser) call(read history.Read, do func(*history.Read) error) {
	read.Client = u.name
	read.Mount = true
	read.Restricted = u.restricted
	read.Start = u.Recorder.Now()
	err := do(&read)
	read.End = u.Recorder.Now()
	read.Outcome = history.OK
	if err != nil {
		errno, _ := errors.AsType[syscall.Errno](err)
		read.Outcome = cmp.Or(errnos[errno], history.Other)
		read.Error = err.Error()
	}
	u.Recorder.Read(read)
}
