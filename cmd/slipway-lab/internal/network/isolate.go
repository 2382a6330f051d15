package network

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/units"
)

// scratchVariable tells the second process that it is the isolated one.
const scratchVariable = "SLIPWAY_LAB_SCRATCH"

// ErrReported is the failure of an isolated run, which has already said why.
var ErrReported = errors.New("the isolated run failed")

// Isolate runs the program again, with the same arguments, in new network, mount
// and process namespaces. When that process reaches Isolate, run gets the hub and
// a private tmpfs of at most the given size. Both end with it, as does every
// process that descends from it.
func Isolate(ctx context.Context, memory units.Bytes, run func(hub *Hub, scratch string) error) error {
	if scratch := os.Getenv(scratchVariable); scratch != "" {
		hub, err := NewHub(ctx)
		if err != nil {
			return err
		}
		if hub.PID, err = os.Readlink("/proc/self"); err != nil { // while /proc is still the machine's
			return err
		}
		if err := unix.Mount("proc", "/proc", "proc", 0, ""); err != nil {
			return fmt.Errorf("mount /proc: %w", err)
		}
		if err := unix.Mount("slipway-lab", scratch, "tmpfs", 0, fmt.Sprintf("size=%d,nr_inodes=0", uint64(memory))); err != nil {
			return fmt.Errorf("mount a tmpfs: %w", err)
		}
		return run(hub, scratch)
	}

	program, err := os.Executable()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "slipway-lab-")
	if err != nil {
		return err
	}
	defer os.Remove(scratch)
	cmd := exec.CommandContext(ctx, program, os.Args[1:]...)
	cmd.Env = append(os.Environ(), scratchVariable+"="+scratch)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("enter new namespaces, which takes root: %w", err)
	}
	err = cmd.Wait()
	if cmd.ProcessState.ExitCode() == 1 {
		return ErrReported
	}
	return err
}
