package workload

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

// An exportUser holds an export's tree as the manual says, and trusts whatever it finds there.
type exportUser struct {
	*actor
	dir string
}

// UseExport runs an export and reads it. The export is killed now and then. It has few trees and no grace,
// so that only a hold keeps one from being reused. Once ending is closed, it must reach the last acknowledged version.
func (w *Workload) UseExport(ctx context.Context, ending <-chan struct{}) {
	a := w.actor("export")
	u := exportUser{actor: a, dir: a.scratch("export")}
	args := []string{"export", u.dir, "--follow", "--prefix", a.Recorder.Folder, "--trees", "3", "--grace", "0s", "--timeout", "2s"}
	export := &process.Process{Command: command(a.cli, args...), Log: u.dir + ".log"}
	for giveUp := history.Never; export.Crashes() == 0 && a.rest(ctx, 150*time.Millisecond); {
		if err := export.Start(); err != nil {
			a.Recorder.Incident("%s never started: %v", a.name, err)
			return
		}
		version := u.visit(ctx)
		select {
		case <-ending:
			giveUp = min(giveUp, a.Recorder.Now()+a.Settle)
		default:
			if a.IntN(6) == 0 {
				export.Kill()
			}
			continue
		}
		if version >= a.Acked() {
			break
		} else if a.Recorder.Now() > giveUp {
			log, _ := os.ReadFile(export.Log) // only a help with the incident
			a.Recorder.Incident("%s has version %d, not %d, %v after the end: %s", a.name, version, a.Acked(), a.Settle, log)
			break
		}
	}
	if !export.Stop(a.Settle) || export.Crashes() > 0 {
		log, _ := os.ReadFile(export.Log) // only a help with the incident
		a.Recorder.Incident("%s ended by itself, or not on SIGTERM: %s", a.name, log)
	}
}

// visit reads the index of the tree in service, and after some switches a whole folder and a file that is taken down.
// It returns that tree's version, or 0.
func (u exportUser) visit(ctx context.Context) uint64 {
	pin := u.begin(history.Newest, 0)
	tree, held, err := u.hold()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EAGAIN) { // there is none yet, or it has just been reused
		return 0
	} else if err == nil {
		defer held.Close()
		_, err = fmt.Sscanf(filepath.Base(tree), "v%d", &pin.Version)
	}
	if u.end(pin, err); err != nil {
		return 0
	}

	read := u.begin(history.Named, pin.Version)
	index, err := os.ReadFile(filepath.Join(tree, indexPath))
	read.Files = history.Files{indexPath: history.Digest(index)}
	u.end(read, err)
	if !u.rest(ctx, 400*time.Millisecond) {
		return pin.Version
	}

	read = u.begin(history.Named, pin.Version)
	read.All = []string{poolDir, sharedDir, restoredDir}[u.IntN(3)]
	read.Files, err = readTree(filepath.Join(tree, read.All), read.All)
	u.end(read, err)

	if name := u.anyOrdered(); name != "" {
		read = u.begin(history.Named, pin.Version)
		if content, err := os.ReadFile(filepath.Join(tree, name)); err == nil {
			read.Files = history.Files{name: history.Digest(content)}
			u.end(read, nil)
		}
	}
	return pin.Version
}

func (u exportUser) hold() (tree string, held *os.File, err error) {
	if tree, err = filepath.EvalSymlinks(filepath.Join(u.dir, "current")); err != nil {
		return "", nil, err
	}
	if held, err = os.Open(tree); err != nil {
		return "", nil, err
	}
	if err = unix.Flock(int(held.Fd()), unix.LOCK_SH|unix.LOCK_NB); err == nil {
		_, err = os.Stat(tree)
	}
	if err != nil {
		return "", nil, errors.Join(err, held.Close())
	}
	return tree, held, nil
}

// begin starts a read. It is restricted, since the export may be down or behind.
func (u exportUser) begin(ask history.Ask, version uint64) history.Read {
	return history.Read{Span: history.Span{Start: u.Recorder.Now()}, Client: u.name, Ask: ask, Version: version, Mount: true, Restricted: true}
}

func (u exportUser) end(read history.Read, err error) {
	read.End = u.Recorder.Now()
	read.Outcome = history.OK
	if err != nil {
		read.Outcome, read.Error = history.Other, err.Error()
	}
	u.Recorder.Read(read)
}
